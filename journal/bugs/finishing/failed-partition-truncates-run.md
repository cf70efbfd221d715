# A finish derived the frame count from a failed partition

**Found by** an independent tester (a model). `finish()` was stored, and an exception left the `with` block of the last partition.
The run was "Complete" with 25 of 40 frames, and the frames of the retry were refused.

**Cause.** `awaits_partitions` treated every close as final.

**Fix.** A derived count waits for such a partition as for a crashed one, and status reports "Partition missing".

**Failed attempt.** Waiting after every close without `has_sent_all` failed seven unit tests: the absence of that field does not prove
a failure. The sender now [reports one](later-finish-ignores-failed-partition.md), which is stored as `is_failed_partition`.

**Cost.** Without a retry, the run needs a finish with `frame_count` or `stopped_early`.

**Test.** `test_stored_finish_derives_no_frame_count_from_a_failed_partition`.
