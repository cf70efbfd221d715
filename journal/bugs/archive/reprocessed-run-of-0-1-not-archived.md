# A run that 0.1.0 reprocessed was never archived

**Found by** an independent tester (a model). It got no wedge file while status was healthy, and its original could not be deleted after a release.

**Cause.** Wedge jobs covered only the runs with the file names of the oldest run. 0.1.0 stored no `original_run`, so such a run has names of its own.

**Fix.** Each other set of names gets copy jobs. They write what the archive already has, and decide no release or discard.

**Rejected.** Setting `original_run` in the migration. The run's results name its own files, whose wedge size can differ, and the original may be deleted.

**Cost.** Such a run's pixels are stored twice.

**Test.** `test_run_that_0_1_reprocessed_gets_the_wedge_files_that_its_results_name`.
