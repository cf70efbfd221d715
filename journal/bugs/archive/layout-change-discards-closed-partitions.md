# A sender of a new layout cancels the close of earlier ones

**Found by** an independent tester (a model). After 0/2 and 1/2 closed and 0/3 repeated a frame, a finish excluded no unsent frame.
After 0/4 filled the last gap, a finish waited although all expected frames were saved.

**Cause.** A partial overlap replaces a whole session.

**Fix.** If a caller has stated where the run ends, a sender that succeeded without a frame past the earlier ones cancels no close.
That is so if exactly the expected frames are saved.

**Left open then.** After a refill in another layout, `on_gap="exclude"` excludes nothing of that layout's unstarted partitions. `exclude_gaps` does.

**Failed attempt.** Keeping the closes also if a client that is not a sender gives the frame count. An independent tester (a model) showed
that this permanently excluded the share of a refilling partition that was about to start, which is worse than a wait. It was reverted.

**Rejected on paper.** The same rule for every finish. A sender that repeats frames may be the first of a layout that sends a longer
run again, so its own finish would cut the run short or exclude the frames of the others. Such a finish still waits.

**Tests.** `test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout` (xfail),
`test_given_frame_count_excludes_no_frame_of_an_unstarted_partition_of_a_refill`,
`test_finish_takes_effect_after_another_layout_fills_the_last_gap`,
`test_finish_of_a_sender_that_repeats_frames_leaves_the_rest_of_its_layout`,
`test_given_frame_count_excludes_no_frame_of_an_unstarted_partition_of_a_continued_run`.

**Later.** Fixed: `test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout` passes.
