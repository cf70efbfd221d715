# A `close` that timed out blocked the exclusion of unsent frames

**Found by** an independent tester (a model). With `on_gap="exclude"` and a stored finish, the plain `close` of a partition timed out
while the coordinators were paused. No plain finish then excluded its unsent frames.

**Cause.** A regression of [bug-failed-partition-excludes-retry.md](failed-partition-excludes-retry.md): the `CloseSender` of an
abort never had `has_sent_all`, so the registry awaited a retry.

**Fix.** An abort during a close sends the same value as that close.

**Test.** `test_abort_reports_has_sent_all_only_during_a_close`.
