# The restore procedure omitted `receiver accept-disks`

An independent tester (a model) suspected this from the code. After the disks of all three receivers were replaced, the restore of an earlier dump
stopped ingest until `receiver accept-disks`. Status named that remedy, but the procedure did not.

**Cause.** The dump has the old disk ids, and the registry cannot tell replaced disks from mounts that are late everywhere. The refusal is intended.

**Fix.** The procedure has the step. `test_receivers_on_empty_mount_points_take_no_frame_until_their_disks_are_accepted` covers the refusal and its remedy.
