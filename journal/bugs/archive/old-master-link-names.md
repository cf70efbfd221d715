# A master file of 0.2.0 with a damaged link name passed verification

**Found by** an independent tester (a model), as a lead, and reproduced by flipping one bit of the name `is_finished`.

**Symptom.** `run delete` accepted the file as the run's copy. The same held for the name and value of `wedge_size`, and for the links
through which dxtbx counts the images.

**Cause.** Such a file has no checksum, and the comparison with an outline omits `/entry/frames`.

**Fix.** `is_complete_master` checks the names in that group and in `sources`, and compares `wedge_size` with the wedge files.

**Cost.** None. The values of `is_finished`, `finish_reason` and `expected_frame_count` stay unverified, because no other file has them.

**Tests.** `test_master_file_with_a_damaged_link_name_fails_the_verification` and the next in tests/compatibility/test_legacy_files.py.
