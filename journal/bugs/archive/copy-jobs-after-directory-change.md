# A run that 0.1.0 reprocessed was not archived after a change of `DIR`

**Found by** an independent tester (a model), in a test of [an earlier fix](reprocessed-run-of-0-1-not-archived.md).

**Cause.** Copy jobs skipped a run that was whole in an earlier archive, but `is_archived` needs its unreleased frames in the present one.

**Fix.** Copy jobs write those frames. Released ones stay in the earlier archive.

**Test.** `test_run_that_0_1_reprocessed_is_archived_again_after_a_change_of_directory`.
