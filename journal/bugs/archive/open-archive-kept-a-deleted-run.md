# An open archive returned a deleted run after its name was used again

**Found by** an independent tester (a model). `get_run` returned the earlier run, complete and without a warning.

**Cause.** The directories were scanned again only for an unknown name.

**Fix.** `get_run` lists the directory, and scans it if an entry of that name has come or gone. A stage or a parent is looked up by its id, and the directory is listed only if no known run has that.

**Rejected.** A whole scan at each call lists every run's directory, so a loop over 10,000 runs would take quadratic time.

**Tests.** `test_open_archive_sees_a_later_run_of_the_same_name` and `test_open_run_sees_its_stage_although_an_earlier_run_had_one_of_that_name`.
