# An empty disk made the other copy of a repeat count as stale

**Found by** an independent tester (a model). One receiver missed a release, and 99 discarded frames were acknowledged again. The sender
and both receivers died, and the other receiver returned first, with an empty disk. The 99 remaining copies were dropped.

**Cause.** A copy counted as stale if every other failure domain was present and listed none, even after a disk loss.

**Fix.** The loss of a disk id, or `drain --dead`, cancels the pending drops of possible repeats on every absent receiver.
So does the restart of a receiver, because a disk that is rolled back keeps its id. The first version missed that case, which a unit test reproduced.

**Cost.** Stale copies on those receivers can be restored, and their frames archived whole.

**Test.** `test_empty_disk_does_not_prove_that_another_copy_is_stale`.
