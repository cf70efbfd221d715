# A restore ignores disks that were mounted after the dump (partly open)

**Found by** an independent tester (a model). A disk of each of two receivers took frames after the dump, and was unmounted at the restore.
`finish` did not wait. After an incomplete export, `run delete` without `--force` erased 32 of 120 frames.

**Cause.** The dump had those disks as abandoned, or did not know them.

**Fix.** A recovery ends the abandonments if they cover two failure domains. One domain cannot hold both copies.

**Cost.** Such disks need `accept-disks` after each restore or recovery.

**Open.** Disks that the dump does not know. Not tried: receivers would have to report their configured directories that are absent.

**Test.** `test_restore_awaits_disks_that_were_mounted_after_the_dump`. Its case `added` is expected to fail.
