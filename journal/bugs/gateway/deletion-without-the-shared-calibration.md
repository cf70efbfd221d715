# `run delete` accepted an export that lacked a short run's calibration

**Symptom.** A run that names a `calibration_run` was deleted without `--force`, although `jungfrau.calibration` was absent from its export. That directory could not be imported.

**Rule broken.** Success needs positive evidence. The audit read back the run's attachments, and this file is none.

**Fix.** A deletion that removes frames also reads that file back, and compares it with the run's `calibration_checksum`.

**Test.** `tests/faults/test_scan_calibration.py::test_each_directory_of_a_scan_has_the_calibration`.
