# A forced deletion just after a takeover removed a forgotten run's frames

**Found by** an independent tester (a model), in 2 of 4 trials. A restore had undone a reprocess and a deletion. The repeated deletion was pending while
the registry and one receiver restarted, and none of the 100 frames remained.

**Cause.** Lost results are [evidence of the first deletion](repeated-deletion-removes-shared-frames.md). The check read the assessed losses, which are empty
until every receiver has sent a second message.

**Fix.** It looks for each object in the inventories themselves.

**Test.** `test_repeated_deletion_keeps_the_frames_before_the_inventories_are_assessed`.
