# The very first archiver can release frames to an empty mount point

**Found by** the developers (models), as a known issue without a test.

**Symptom.** If the archive is not mounted, no mount configuration names its path, and no other archiver reports a conflict, the first
archiver writes the marker to the local disk and releases frames to it. They stay readable on that host. A later mount hides them, which status names.

**Cause.** Such a directory has every property of a new, empty archive.

**Not fixed.** Only the operator knows the difference. Requiring a mount point of its own, or a marker made in advance, would refuse
`wedgeline archive DIR` on a local disk, which 0.2.0 documents, and the marker could be made on the wrong disk too.

Take two hosts with equal mount tables, mount configurations, directories and registries. On one the operator means the local directory, and on the
other will mount a file system over it tomorrow. The archiver has the same inputs on both, so it acts alike, and on the first it must release, or acquisition
stops. A delay does not help, since the mount can come after any delay. The test shows this: up to the rename, it does what the tests of a plain release do.

**Test.** `test_first_archiver_on_an_empty_mount_point_releases_nothing_to_it` in tests/faults/test_archive.py, which is expected to fail.

**Later.** This became [a stated limit](../../decisions/archive-limits.md), and status warns [until the operator confirms the disk](../../../docs/guarantees.md#files) (`test_frames_that_were_released_to_an_empty_mount_point_are_reported_and_can_be_moved`).
