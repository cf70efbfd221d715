# After a move to a drive, frames were written below its late mount

**Found by** an independent tester (a model). Two receivers had moved from the root file system to a drive each. They later started before
mounts that no configuration named. Status was healthy, 100 frames were acknowledged, and the mounts hid them all.

**Cause.** If the files had been copied, the old ones had the known disk id, which was accepted at any mount point. If the old directory had been
removed from the cluster file, it stayed a known disk on `/`, so the empty mount point passed for its replacement.

**Fix.** Nothing on a file system above the mount point of an absent known disk replaces a disk without `accept-disks`. A known id there
counts as a new disk, and the known one as absent.

**Regression.** A second tester (a model) showed that the refusal outlasted the mount, and that the drive stayed abandoned while in use, so that a
later loss was final too early. The registry skipped the review of unchanged disk ids. It now reviews every refused receiver, and every abandoned disk that is present.

**Cost.** A deliberate move of the files to a file system further up needs `accept-disks`.

**Tests.** `test_outdated_copy_below_the_mount_point_does_not_stand_for_its_disk`, `test_removed_directory_does_not_make_an_empty_mount_point_its_replacement`,
`test_mount_over_an_outdated_copy_ends_the_refusal_and_the_abandonment`.
