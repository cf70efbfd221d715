# `calibrate` and the gateway misread or refused ordinary input

**Found by** independent testers (models).

**Symptom.** A `/pixel_mask` that linked to an absent file masked nothing. Gains in ADU per photon, and darks of another exposure time, were accepted. A refined geometry was refused, and darks with `readnrows` were refused for a wrong cause.
The manual said that modules follow the `hostname` list, and that `fliprows` flips a module.

**Cause.** h5py returns None for a broken link as for an absent name. The range of G0 went up to 1,000. `expLength` was not read. The axes had to be unit vectors to 0.1%, and those of CrystFEL's SwissFEL example are off by up to 0.35%.

**Fix.** Broken links and virtual datasets are refused, and G0 must be below 75 ADU/keV, or 190 for HG0. Frames and calibrations record `expLength`, and a difference of over 10% stops the conversion; no physical module's values have been seen.
A refined panel becomes the nearest rigid one with the same center. Partial readout is refused by name: such a calibration would irreversibly mask the other rows of full frames.
The order follows the headers' `column` and `row`, and the vendor's server implements `fliprows` as an inversion of the bottom half's stream.

**Tests.** `test_mask_whose_values_are_in_an_absent_file_is_refused`, `test_frames_of_another_exposure_time_are_not_converted_or_mixed_as_darks`, `test_refined_panel_becomes_a_rigid_one_with_the_same_center` and `test_darks_in_partial_readout_are_refused_with_that_cause`.
