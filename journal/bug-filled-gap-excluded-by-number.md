# Status did not warn about a filled gap that was excluded by number

**Found by** an independent tester (a model). 40 gaps were excluded with `exclude_frames` and then filled. They had no result, and status
was green.

**Cause.** Only `exclude_gaps` and `on_gap` stored that the excluded frames were missing.

**Fix.** `exclude_frames` stores it for final gaps, and for [pending frames](bug-reprocess-misses-pending-exclusion.md) once they become final.

**Limit.** A frame that is pending at its exclusion, and that the same sender then saves, is not late: it may have been in flight.

**Test.** `test_gap_that_was_excluded_by_number_is_late_when_it_is_filled`.
The limit: `test_skipped_frame_that_its_sender_saves_after_its_exclusion_is_late` (xfail).
