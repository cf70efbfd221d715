# Late mounts erased frames that were sent again

**Found by** an independent tester (a model), in the [fix for old repeats](../archive/old-repeat-blocks-archived-reads.md). Nine discarded frames were
acknowledged again, and both receivers restarted on empty mount points. Reads omitted the frames, and all were dropped once the disks were back.

**Cause.** The empty inventories counted as proof that no repeat existed.

**Fix.** For unconfirmed repeats, a receiver that lacks a known disk counts as absent.

**Cost.** Reads of such a range wait until the disks are mounted, their replacement is accepted, or their receivers are retired.

**Test.** `test_repeat_on_unmounted_disks_does_not_count_as_discarded`.
