# An empty disk made the other copy of a repeat count as stale

**Found by** an independent tester (a model). One receiver missed a release, and 99 discarded frames were acknowledged again. The sender
and both receivers died, and the other receiver returned first, with an empty disk. The 99 remaining copies were dropped.

**Cause.** A copy counted as stale if every other failure domain was present and listed none, even after a disk loss.

**Fix.** The loss of a disk id, or `drain --dead`, cancels the pending drops of possible repeats on every absent receiver.

**Cost.** Stale copies on those receivers can be restored, and their frames archived whole.

**Not covered.** A disk that loses the repeat but keeps its id, through a rollback or corruption. This case was not reproduced.

**Test.** `test_empty_disk_does_not_prove_that_another_copy_is_stale`.
