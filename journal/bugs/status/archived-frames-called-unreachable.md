# Archived frames were "unreachable" while their two receivers were down

**Found by** an independent tester (a model), in a browser. Status advised sending frames again that every reader could get.

**Cause.** Readers and the scheduler fall back on the archive for a frame that no receiver holds. Status counted only the receivers' copies of a frame that was not released.

**Fix.** Status subtracts the frames of the archive's directories, except those that the scrub cannot read. The cluster counts them as `archive_only_frame_count`.

**Test.** `test_archived_frames_are_not_lost_with_their_receivers`.
