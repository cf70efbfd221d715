# `run import` refused a directory with a copy of its master file

**Found by** an independent tester (a model), in a test of [an earlier fix](../restore/restore-skips-damaged-description.md).

**Cause.** Each master file without a description counted as a run.

**Fix.** It counts only if it has or names wedge files of its name. A first fix required the files, so with only `dark_master.h5` left of one run,
`--name dark` imported the other run of that export. Another tester found that.

**Tests.** `test_import_ignores_a_copy_of_the_master_file`, `test_import_of_a_run_that_has_only_its_master_file_takes_no_other_run`.
