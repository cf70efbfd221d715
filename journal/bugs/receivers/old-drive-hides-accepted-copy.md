# An old drive hid its accepted copy

**Found by** an independent tester (a model). Two receivers' files were copied to the file system above their drives and accepted.
When the drives were mounted again, they hid 100 saved frames and took new ones.

**Cause.** The drive and its copy have one disk id, and a known id at a deeper mount point counted as a moved disk.

**Fix.** At a mount point that `accept-disks` has replaced, that id counts as a new disk, so the receiver is refused.

**Cost.** Moving the files back to a drive at that mount point needs `accept-disks` too.

**Test.** `test_disk_that_is_mounted_over_its_accepted_copy_is_refused`.
