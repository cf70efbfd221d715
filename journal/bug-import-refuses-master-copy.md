# `run import` refused a directory with a copy of its master file

**Found by** an independent tester (a model), in a test of [an earlier fix](bug-restore-skips-damaged-description.md).

**Cause.** Each master file without a description counted as a run.

**Fix.** It counts only if it has wedge files of its name.

**Test.** `test_import_ignores_a_copy_of_the_master_file`.
