# The restore of a dump from before two disk replacements prevents the next restore

**Found by** an independent tester (a model). The only disks of two receivers were replaced between two dumps. After the older dump was restored,
the restore of the newer one was refused, although both receivers held every frame.

**Cause.** The receivers store the older dump's known disks in place of their own list, so they report `has_only_refused_disks`.

**Left open then.** The [attempt](restore-awaits-moved-disks.md) to use the list of a process that has run since the replacement was reverted. After a restart,
the old disks may have run in between, and may be the only ones that know a later epoch. Trusting refused disks [can reuse ids](restore-trusts-refused-mount-points.md), which is worse.
The error says to run `accept-disks` first.

**Test.** `test_restore_of_a_dump_from_before_two_replacements_permits_another_restore` is expected to fail.

**Later.** This case is gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
