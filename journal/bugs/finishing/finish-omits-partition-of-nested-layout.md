# A finish did not await a partition of a nested layout

**Found by** an independent tester (a model). With 4 partitions after 2, a finish took effect before 1/4 and 3/4 started.

**Cause.** The closed 1/2 overlaps neither 0/4 nor 2/4, so it still covered their frames.

**Fix.** A layout that overlaps a sender which succeeded, and accepts a higher frame than any before it (or none), continues the run.
It replaces all senders of other layouts that succeeded. The rule only adds waits.

**Regression.** An independent tester (a model) split 1/2 into 1/4 and 3/4 while 0/2 sent the whole run. The finish then waited for ever, as
it did after a refill with an empty partition. A sender that has sent its share of the continuation now stays, and an empty one counts like its layout.

**Second regression.** Another independent tester (a model) let 0/2 report its last frame as a gap. With `block_size` 100, the continuation then
seemed to start at that gap, so 1/2 seemed to have sent its share, and the finish took effect at 300 of 400 frames. After a split, the same gap made
the finish wait. The continuation now starts at its first saved frame, and reported gaps count as sent.

**Left open then.** If a split lies in the last block, the other partition has no share of the continuation, and a plain finish needs `frame_count`:
`test_finish_takes_effect_after_a_split_in_the_last_block` (xfail). A third tester (a model) showed the same wait if that partition reports its whole share as gaps,
or omits its last frame: `test_finish_takes_effect_after_a_split_although_the_last_frame_is_omitted` (xfail). Version 0.3.2 finished these runs. The rule stays,
because a wait that names its remedy is better than a short count.

**Failed attempt.** Keeping a sender with an empty share. The finish of a continued run then took effect before its last partition had started.

**Rejected on paper.** Adding reported gaps to `frame_extent`: a reported gap would then also confirm the count of a sender that is presumed dead.
Replacing the other layout in every case: 1/4 and 3/4 could not retry a crashed 1/2 beside a closed 0/2.

**Cost.** If 0/4 and 2/4 continue after 0/2 closed, and an earlier 1/2 omits its last frame, a plain finish can wait and need `frame_count`.

**Limit.** A second sender of the same partition counts as a retry, so a finish does not await a second pass of its own layout:
`test_finish_awaits_unstarted_partitions_of_a_second_pass_in_the_same_layout` (xfail).

**Tests.** `test_finish_awaits_unstarted_partitions_of_a_nested_layout`,
`test_finish_of_a_continued_run_takes_effect_when_the_nested_layout_is_complete`,
`test_refill_in_a_nested_layout_keeps_the_other_closed_partitions`,
`test_finish_after_a_split_awaits_only_a_partition_that_stopped_earlier`, `test_empty_partition_of_a_refill_keeps_the_other_closed_partitions`,
`test_finish_awaits_a_continuation_after_a_missing_last_frame`, `test_finish_after_a_split_counts_a_reported_gap_as_sent`.

**Later.** Fixed: [only a declared count is final](../../decisions/declared-counts.md) now, both tests of a split pass, and so does `test_finish_refuses_no_frame_of_an_unstarted_partition_of_a_second_pass`.
