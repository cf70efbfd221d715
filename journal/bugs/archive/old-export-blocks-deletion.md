# `run delete` refused every run that 0.2.0 had exported

**Found by** an independent tester (a model).

**Symptom.** After the upgrade, status said `is_exported`, but `run delete` called the master file "absent, damaged or out of date".

**Cause.** The check required the attributes `data_name` and `has_start_message`, which only 0.3.0 writes.

**Fix.** Accepting such a file unread would have let damage through, because it has no checksum. `is_complete_master` compares its links with the names
of the wedge files, its metadata with theirs and its instrument with the start message, and reads one image of each wedge through it.

**Cost.** The deletion reads the metadata of each old wedge file again, and decompresses one image of it twice.

**Test.** tests/compatibility/test_legacy_files.py.
