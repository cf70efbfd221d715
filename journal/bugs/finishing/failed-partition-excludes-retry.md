# The failed sender of a partition excluded the frames of its retry

**Found by** an independent tester (a model). With `on_gap="exclude"`, `finish(40)` was called while the senders of two partitions
were open, and an exception left the `with` block of one. Its unsent frames were excluded, so those of its retry were saved but got no result.

**Cause.** The finish is stored until the last partition closes. It then excluded the unsent frames of every closed sender:
[bug-close-excludes-frames-of-successor.md](close-excludes-frames-of-successor.md) covers only a close after the count is fixed.

**Fix.** The final report of every close carries `has_sent_all`, because a sender does not know of a stored finish. A session that closes
without it while a finish is stored gets `may_have_successor` in its record. Neither that finish nor a repeated one, which each other
partition may call, excludes its unsent frames.

**Cost and limit.** Those gaps wait for a retry, `exclude_gaps` or `finish(stopped_early=True)`. A stored finish with `stopped_early` excludes them.
For a failure without a stored finish, see [bug-later-finish-ignores-failed-partition.md](later-finish-ignores-failed-partition.md).

**Tests.** `test_partition_sender_that_exits_by_an_exception_after_the_finish_excludes_no_frame` and
`test_stored_finish_excludes_no_frame_of_a_failed_partition`.
