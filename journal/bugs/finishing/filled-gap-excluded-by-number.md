# Status did not warn about a filled gap that was excluded by number

**Found by** an independent tester (a model). 40 gaps were excluded with `exclude_frames` and then filled. They had no result, and status
was green.

**Cause.** Only `exclude_gaps` and `on_gap` stored that the excluded frames were missing.

**Fix.** `exclude_frames` stores it for final gaps, and for [pending frames](reprocess-misses-pending-exclusion.md) once they become final.

**Second fix.** That missed a pending frame which the same sender then saved, and, as another independent tester (a model) found, the gaps of
[an unstarted partition](advance-exclusion-of-unstarted-partition.md). If a request names nothing but listed gaps, they are stored as
`overdue_frames`, an optional field of the `exclusion` record, and are late when they are saved.

**Rejected on paper.** Storing them as gaps: a reprocessed run would inherit the exclusion of frames that are still on their way.

**Cost.** A frame that is excluded for its content while it is listed as pending, with no saved frame in the request, is late too.

**Tests.** `test_gap_that_was_excluded_by_number_is_late_when_it_is_filled`,
`test_skipped_frame_that_its_sender_saves_after_its_exclusion_is_late`,
`test_missing_frames_of_an_unstarted_partition_are_late_when_it_saves_them`, `test_late_frame_that_was_pending_is_not_inherited`.
