# High-gain frames were converted with G0

**Found by** independent testers (models).

**Symptom.** Ten photons were stored as 25, with the headers of slsDetectorPackage 6, and with a gain file whose HG0 plane is a copy of G0.

**Cause.** Version 6 names the DAQ info `debug` and the bunch id `bunchId`, and the absent newer names were read as 0. SwissFEL's converter fills HG0 with G0 if the vendor's file has three planes.

**Fix.** Both names are read. That version also prints `progress` with six decimals in place of six digits, which would have given a wrong armed count. A copied HG0 is refused for high-gain darks.

**Tests.** `test_header_of_version_6_has_other_names_and_six_decimals_of_progress` and `test_copied_high_gains_and_gains_per_photon_are_refused`.
