# `open_archive` omitted some directories of runs without a warning

**Found by** an independent tester (a model). A merge had 20 of 40 crystals, and no warning, if the second run was a link to an unmounted path, was in `DIR/2027/day2/`, or was inside the directory of another run.

**Cause.** The scan dropped whatever was no directory, looked for omitted runs only one level down, and did not look inside a run's directory.

**Fix.** Each of the three gets a warning. The search stays bounded, and the manual states its depth: a beam time's directory can hold millions of files of processing, and `merge --follow` scans it repeatedly.

**Cost.** One more level of listings in directories without a run, and one in each run's directory outside an archive.

**Tests.** `test_run_that_is_nested_deeper_or_in_another_run_is_named` and `test_link_to_an_absent_directory_is_named`.
