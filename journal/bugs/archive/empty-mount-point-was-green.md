# Status was ok while frames were released into an empty mount point

**Found by** an independent tester (a model).

**Symptom.** The first archiver started before a mount that no configuration names. It released frames to the local disk, with the health ok.

**Cause.** Such a mount point cannot be told from a directory ([the proof](../../decisions/archive-limits.md)), and status took unknown for good.

**Fix.** The archiver that creates the marker records in `.wedgeline-unconfirmed` that it found an empty directory on a local disk, which is no mount
itself. Status warns until the operator removes that file. A warning for every new archive was rejected, because it would cover each healthy one.
Refusing to release was rejected too, because it would stop acquisition on a right directory.

**Cost.** One `rm` for an archive in a fresh local directory. A mount point with files gets no warning: it has the inputs of every healthy archive on a local disk, so a mark would cover all of those.
At first, one with empty subdirectories got none either, which a second reader (a model) noticed. A setup script's `mkdir -p` creates those without the mount, so they now count as empty.

**Tests.** `test_new_archive_in_a_local_directory_is_unconfirmed`, and `test_frames_that_were_released_to_an_empty_mount_point_are_reported_and_can_be_moved`.
