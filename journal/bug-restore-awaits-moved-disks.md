# A restore awaits disks whose replacements were accepted before the dump

**Found by** an independent tester (a model). Two receivers moved to disks at new mount points, which were accepted. After a dump and its restore,
`run finish` failed until `accept-disks` was repeated, as status advises.

**Cause.** The old disks [stay known as abandoned ones](bug-accept-disks-forgets-failed-disk.md), and a restore awaits those, because they may have returned after the dump.

**Fix.** A disk can return only at the start of a process. Each process reports the membership version at which a directive last changed its known disks,
as `disk_change_version`. If the dump includes that version, the process has run since before the dump, and the dump's abandoned disks stay abandoned.

**Cost.** One optional field in `SyncReceiver`.

**Open** for a receiver that has restarted since the change, and if a takeover precedes its first report. The old disk may have run in place of the new one
and taken frames, which leaves no trace on the new one: `test_restore_awaits_old_disks_that_ran_in_place_of_their_replacements`.
So the version cannot be stored on disk. Nor does an unchanged list in a first directive count, because that registry may have been rolled back.
Forgetting the old disks, as 0.3.1 does, lets their empty mount points take frames.

**Test.** `test_restore_awaits_no_disk_whose_replacement_was_accepted_before_the_dump`, whose case `restarted` is expected to fail.
