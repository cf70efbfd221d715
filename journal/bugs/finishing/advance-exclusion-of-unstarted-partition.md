# Excluded frames of an unstarted partition were reported as late

**Found by** an independent tester (a model). Frames were excluded before their partition opened, and the complete run warned about them.

**Cause.** `exclude_frames` stored every final gap as missing.

**Fix.** It omits the partitions that have no session.

**Test.** `test_excluded_frames_of_an_unstarted_partition_are_not_late`.
