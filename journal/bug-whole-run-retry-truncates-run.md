# A failed retry without a partition applies a stored finish (open)

**Found by** an independent tester (a model). A stored `finish()` awaited a failed partition. Its retry opened without a partition,
and failed or crashed too. The run was finished with 30 of 40 frames, and the next retry was refused. No acknowledged frame is lost.

**Cause.** `list_latest_sessions` omits the partitions before a session of the whole run, even if that session failed.

**Not tried.** The bug was found too late to test a fix. `has_unclosed_partition` would have to ignore such a session, whose record
would have to store `has_caller_failed`.

**Workaround.** Retry with the same partition, or give `expected_frame_count` or `frame_count`.

**Test.** `test_finish_awaits_a_failed_partition_after_a_failed_retry_of_the_whole_run`, expected to fail.
