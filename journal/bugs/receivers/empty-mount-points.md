# Receivers acknowledged frames into empty mount points

**Found by** an independent tester (a model).

**Symptom.** Three receivers that started before their mounts acknowledged 100 frames. None was readable after the mount.

**Cause.** An empty directory at a known path counted as a new disk, unless `/etc/fstab` listed it.

**Fix.** A new disk is accepted only on the old one's mount point, and while every other failure domain is up on known disks. The
options, and what a late manual mount can still hide, are in [host-identity.md](../../decisions/host-identity.md#the-disk).

**Cost.** Replacing several disks at once needs `receiver accept-disks`.

**Tests.**

- `tests/faults/test_host_identity.py::test_receivers_on_empty_mount_points_take_no_frame_until_their_disks_are_accepted`
- `tests/unit/registry/test_receiver_identity.py::test_new_disk_on_another_file_system_waits_for_the_old_one`
