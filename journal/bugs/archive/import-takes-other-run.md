# `run import --name` took the frames of another run

**Found by** an independent tester (a model). A shared export had only the wedge files of `dark`. `--name dark` exited with 0 and the frames of `light`.

**Cause.** With one description in the directory, `--name` counted as a new name.

**Fix.** The import is refused if the directory has wedge files of that name which are not those of the described run.

**Cost.** None.

**Test.** `test_import_of_a_run_that_has_only_its_wedge_files_takes_no_other_run`.
