# A failed retry without a partition applied a stored finish

**Found by** an independent tester (a model). A stored `finish()` awaited a failed partition. Its retry opened without a partition,
and failed or crashed too. The run was finished with 30 of 40 frames, and the next retry was refused. No acknowledged frame was lost.

**Cause.** `list_latest_sessions` omits the partitions before a session of the whole run, even if that session failed.

**Fix.** The record of a session of the whole run also stores `has_caller_failed`. If the last sender failed or is lost, the finish
looks past it to the partitions, and status advises the command that gives those up. A live sender of the whole run is not awaited,
because a program may call `finish` inside its `with` block. A run that never had partitions is unaffected.

A first version skipped such sessions only at the end of the list. A second tester (a model) retried the failed partition afterwards,
and the finish waited for partitions that had already closed.

**Cost.** Such a finish waits for another retry, or for `stopped_early`.

**Tests**, in `tests/integration/test_run_control.py`:

- `test_finish_awaits_a_failed_partition_after_a_failed_retry_of_the_whole_run`
- `test_finish_awaits_a_failed_partition_after_a_crashed_retry_of_the_whole_run`
- `test_failed_retry_of_the_whole_run_reopens_no_closed_partition`
