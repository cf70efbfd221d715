# A second restore refused a disk that its dump lists

**Found by** an independent tester (a model). A second disk of two receivers was replaced between two dumps. After the older dump and then
the newer one were restored, both receivers were refused.

**Cause.** Of two disks at one mount point, [only the absent one stayed known](restore-ignores-later-disks.md), even if the dump listed the present one.

**Fix.** If the registry already knows the present disk, both stay known.

**Cost.** The absent disk is awaited until it is abandoned, because it may be the newer one. That can need `accept-disks`.

**Test.** `test_second_restore_refuses_no_disk_that_its_dump_lists`.
