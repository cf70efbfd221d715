# A read-only disk was abandoned because of its own copies

**Found by** an independent tester (a model). Disks turned read-only, and were then unmounted for `fsck`. `iter_results` skipped 30 of 60 results
as lost, and a drain retired a receiver while 104 of 210 frames had one copy.

**Cause.** A failed disk is absent, but its readable records stay in the inventory. Every record so had two copies, and the registry stopped waiting for the disk.

**Fix.** A receiver reports whether a failed disk has segments. Its copies then do not count for an abandonment.

**Cost.** One optional field. A mounted read-only disk is awaited until its records have two copies on other receivers, or `accept-disks`.

**That disk then blocked every abandonment,** as a model found by reading, because all absent disks were abandoned together or not at all. With a removed disk
of another receiver, two failure domains stayed absent. The failed disk now stays awaited alone, and its copies count for the disks of receivers that list none.

**Tests.** `test_copies_on_a_read_only_disk_do_not_abandon_that_disk` and `test_read_only_disk_does_not_block_the_abandonment_of_another_disk`.
