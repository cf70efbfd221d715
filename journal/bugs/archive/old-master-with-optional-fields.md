# An intact master file of 0.1.0 counted as damaged

**Found by** an independent tester (a model), with the export of a gateway's run.

**Symptom.** `run import` exited with 1 and dropped the frame count.

**Cause.** A file without `excluded` is recognized as one of 0.1.0 by its link names. The list lacked `expected_frame_count` and
`finish_reason`, which the fixture's run does not have.

**Fix.** The list has every name that the writer of 0.1.0 uses.

**Cost.** None.

**Test.** `test_master_file_of_0_1_with_an_optional_field_is_verified` in tests/compatibility/test_legacy_files.py.
