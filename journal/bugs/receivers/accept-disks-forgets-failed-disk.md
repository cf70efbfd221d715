# `accept-disks` forgot a failed disk, whose empty mount point then took frames

**Found by** an independent tester (a model). The disk of each of two receivers turned read-only. A drive was added and accepted, and the old disks
were unmounted for `fsck`. Their mount points took frames, and the next mount hid half of 100.

**Cause.** Accepting a refused disk replaced all the known disks with the writable ones. The mount point then looked like an added disk.

**Fix.** Absent disks stay known, as abandoned ones, unless the accepted disk is mounted at or inside their mount point.
If the accepted disk is on a file system above, only the old mount point stays known, because the old disk could hide the accepted files.

**Cost.** As with any abandoned disk, a disk that is added later needs `accept-disks`, and so does a restore if two failure domains have one.

**Test.** `test_accepting_one_disk_lifts_no_later_refusal`.
