# A full queue at the detector splits a series (open)

**Found by** an independent tester (a model). One of two connections stalled until the PUSH socket skipped it, and the other then stalled
with the last images. The run was finished short without a warning, and those images went to `NAME-part2`.

**Cause.** A connection that is ahead of the one with the end message counts as having delivered its share, which needs a strict round robin.

**Not fixed.** No fix was tried.

**Test.** `test_last_images_join_their_series_after_a_full_queue_was_skipped`, which is expected to fail.
