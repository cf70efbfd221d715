# A later finish treated a failed partition as complete

**Found by** an independent tester (a model). With `on_gap="exclude"`, each partition called `finish(42)`. One opened after the first
finish and failed by an exception. The finish of another excluded its 13 unsent frames, so those of its retry got no result.
After a failure before the first finish, that finish did the same, or derived too low a frame count.

**Cause.** `may_have_successor` was recorded only while a finish was pending. `has_sent_all` cannot identify a failure after the finish,
because it is false for every sender that opens then.

**Fix.** A close reports `has_caller_failed`, which sets `may_have_successor` for a partition at any time.

**Cost.** An optional field in `ReportFrames` and `CloseSender`. Without a retry, such a partition needs `stopped_early`, like a crashed one.

**Limit.** A plain `close`, also in `finally`, is final. So is a failure of the sender of a whole run that precedes the finish.

**Tests.** `test_later_finish_excludes_no_frame_of_a_failed_partition`, `test_later_finish_derives_no_frame_count_from_a_failed_partition`.
