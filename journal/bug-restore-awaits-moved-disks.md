# A restore awaits disks whose replacements were accepted before the dump

**Found by** an independent tester (a model). Two receivers moved to disks at new mount points, which were accepted. After a dump and its restore,
`run finish` failed until `accept-disks` was repeated, as status advises.

**Cause.** The old disks [stay known as abandoned ones](bug-accept-disks-forgets-failed-disk.md), and a restore awaits those, because they may have returned after the dump.

**Open.** No fix was tried. Forgetting the old disks, as 0.3.1 does, lets their empty mount points take frames, which is worse.

**Test.** `test_restore_awaits_no_disk_whose_replacement_was_accepted_before_the_dump` is expected to fail.
