# A restore awaits disks whose replacements were accepted before the dump

**Found by** an independent tester (a model). Two receivers moved to disks at new mount points, which were accepted. After a dump and its restore,
`run finish` failed until `accept-disks` was repeated, as status advises.

**Cause.** The old disks [stay known as abandoned ones](../receivers/accept-disks-forgets-failed-disk.md), and a restore awaits those, because they may have returned after the dump.

**Left open then.** Forgetting the old disks, as 0.3.1 does, lets their empty mount points take frames, which is worse.

**Failed attempt** (1d08cfb, reverted). A disk can return only at the start of a process, so each process reported the membership version of its last change
of known disks, and the dump's abandoned disks stayed abandoned if the dump included that version. That covered only receivers that had not restarted
since: otherwise the old disk may have run in place of the new one and taken frames, which leaves no trace. After an undetected rollback of the registry,
it could also ignore a returned disk, as its author found by reasoning. The wait loses nothing, so it stays.

**Test.** `test_restore_awaits_no_disk_whose_replacement_was_accepted_before_the_dump` is expected to fail.

**Later.** This case is gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
