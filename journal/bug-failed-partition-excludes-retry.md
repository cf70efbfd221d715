# The failed sender of a partition excludes the frames of its retry

**Open.** Found by an independent tester (a model). With `on_gap="exclude"`, `finish(40)` is called while the senders of two partitions
are open, and an exception leaves the `with` block of one. Its unsent frames are excluded, so those of its retry are saved but get no result.

**Cause.** The finish is stored until the last partition closes. `_fix_frame_count` then excludes the unsent frames of every closed sender:
[bug-close-excludes-frames-of-successor.md](bug-close-excludes-frames-of-successor.md) covers only a close after the count is fixed.

**No fix was attempted.** The registry would have to store, for each session, whether an exception closed it.

**Test.** `test_partition_sender_that_exits_by_an_exception_after_the_finish_excludes_no_frame`, expected to fail.
