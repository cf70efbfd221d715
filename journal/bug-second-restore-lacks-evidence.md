# The restore of a dump from before two disk replacements prevents the next restore

**Found by** an independent tester (a model). The only disks of two receivers were replaced between two dumps. After the older dump was restored,
the restore of the newer one was refused, although both receivers held every frame.

**Cause.** The restored registry refused both new disks. The receivers store its known disks in place of their own list, so they report `has_only_refused_disks`.

**Fix.** A process whose [`disk_change_version`](bug-restore-awaits-moved-disks.md) is later than the dump, in the same recovery epoch, has the last list of the
replaced registry. The restored registry forgets the disks that this list no longer has, and so does not refuse their replacements.

**Open** for receivers that have restarted since the replacement. The old disks may have run in between, and may be the only ones that know a later epoch.
The error says to run `accept-disks` first.

**Rejected.** Trusting refused disks [can reuse ids](bug-restore-trusts-refused-mount-points.md), also if the dump lists them, because a dump can be outdated.
The epoch and the known disks of the replaced registry are no proof, because it may have been rolled back.

**Tests.** `test_restore_of_a_dump_from_before_two_replacements_permits_another_restore`, whose case `restarted` is expected to fail,
`test_restore_refuses_no_disk_that_a_running_receiver_has_used_since_the_dump` and `test_list_from_another_recovery_epoch_replaces_no_disk_of_the_dump`.
