# A read-only disk was abandoned because of its own copies

**Found by** an independent tester (a model). Disks turned read-only, and were then unmounted for `fsck`. `iter_results` skipped 30 of 60 results
as lost, and a drain retired a receiver while 104 of 210 frames had one copy.

**Cause.** A failed disk is absent, but its readable records stay in the inventory. Every record so had two copies, and the registry stopped waiting for the disk.

**Fix.** A receiver reports whether a failed disk has segments. Its copies then do not count for an abandonment.

**Cost.** One optional field. A mounted read-only disk is awaited until its records have two copies on other receivers, or `accept-disks`.

**Test.** `test_copies_on_a_read_only_disk_do_not_abandon_that_disk`.
