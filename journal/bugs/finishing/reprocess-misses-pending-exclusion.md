# A reprocessed run never inherited the exclusion of a pending frame

**Found by** an independent tester (a model). A skipped frame was excluded by number while its sender was open. The original completed,
and a run that reprocessed it stayed at watermark 0.

**Cause.** Only final gaps are inherited, and that was evaluated only at the exclusion and at the creation of the run.

**Fix.** Whenever the frame set changes, and after a takeover, an excluded frame that has become a final gap is inherited and stored
as a gap. The frames of an unstarted partition, and those that await adoption, are left undecided.

**Rejected on paper.** Treating every unsaved frame as a gap at once. Frames that are excluded in advance, or while they are in flight,
would then be missing from the reprocessed run too, and status would call them late.

**Format.** A run that reprocessed a reprocessed run at first got such an exclusion only from the original. The `run` record now has
an optional `source_run_id`, and every descendant inherits. A run that an earlier version created, or that returned from the archive, has none.
The deletion of a run passes its source on to the runs that reprocess it; an independent tester (a model) found that it had cut the chain.

**Limit.** The reprocessed run's wedge waits until the sender ends or reports the gap.

**Tests.** `test_exclusion_of_a_pending_frame_is_inherited_once_it_is_missing`,
`test_frames_that_are_excluded_in_advance_are_neither_late_nor_inherited`,
`test_exclusion_of_a_pending_frame_is_inherited_from_a_reprocessed_run`, `test_exclusion_of_a_pending_frame_is_inherited_past_a_deleted_run`.
