# After `accept-disks` without a replacement, a receiver wrote to the empty mount point

**Found by** an independent tester (a model). It was a regression of [an earlier fix](../finishing/absent-disk-counts-as-listed.md).

**Symptom.** Two receivers restarted before the mounts of disks that had been given up. The mounts then hid 45 of 120 acknowledged frames.

**Cause.** `accept-disks` removed the absent disk from `known_disks`, so its empty mount point passed for an added disk.

**Fix.** The disk stays known, and is marked as [abandoned](../receivers/old-absent-disk-blocks.md).

**Cost.** A disk that is later added on another mount needs `accept-disks`, as in 0.3.0.

**Test.** `test_empty_mount_point_of_an_abandoned_disk_is_refused`.
