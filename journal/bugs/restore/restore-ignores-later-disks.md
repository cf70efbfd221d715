# A restore ignores disks that were mounted after the dump

**Found by** an independent tester (a model). A disk of each of two receivers took frames after the dump, and was unmounted at the restore.
`finish` did not wait. After an incomplete export, `run delete` without `--force` erased 32 of 120 frames.

**Cause.** The dump had those disks as abandoned, or did not know them.

**Fix.** A recovery ends the abandonments if they cover two failure domains. One domain cannot hold both copies.

**Cost.** Such disks need `accept-disks` after each restore or recovery.

**Disks that the dump does not know.** Each directive lists the receiver's known and abandoned disks. The receiver stores that list in the `metadata` of
every directory before it takes a write, and reports it. If the list predates the recovery and one of its disks is absent, the registry merges it.
Reporting the configured directories that are absent was rejected: it misses an empty mount point, and a directory that was taken out of the cluster file.
The cost is one optional field in `metadata`, `SyncReceiver` and `ReceiverDirective`, and one synchronous save when the disks change.

**Two lists that were lost,** as a second tester (a model) showed. A refused mount point stored the restored registry's list, which then
superseded that of a disk mounted later. The receiver now merges the list of each known disk that predates the recovery. And a disk that was copied to a
drive after the dump counted as present in its old place. Of two nested mount points, the deeper one now prevails.
The tests are `test_late_directory_adds_the_disks_that_a_recovery_has_forgotten` and `test_restore_refuses_the_copy_of_a_disk_that_was_moved_after_the_dump`.

**A replaced disk stayed awaited,** as that tester also showed, because the merge made both it and its replacement known. Of two disks at one mount point,
only an absent one now stays known: `test_restore_awaits_no_disk_that_was_replaced_after_the_dump`.

**A receiver reports no list if each of its directories is an empty mount point.** That matters only if the dump lacks the receiver,
as with `--without-dump`, the replaced registry is lost, and no mount configuration reveals the missing mounts. It then looked like a new receiver, and took writes.
Such a restore now gives the known disk `unknown` to each receiver of the dump or its cluster file that has none. So that receiver's disks are refused and awaited,
until one of them is in its own stored list. The test is `test_restore_on_empty_disks_refuses_the_mount_point_of_a_configured_receiver`.

**That refused intact disks of 0.3.1,** which stores no list, as an independent tester (a model) showed. Letting any record end the refusal of a receiver
without a list (532e46b) was reverted: a second tester (a model) mounted one of two disks, whose list the empty mount point's hid, and `finish` then omitted
the other disk's frames. `test_restore_without_a_dump_accepts_disks_with_records_of_0_3_1` is expected to fail.

**Cost.** Such a receiver needs `accept-disks` if its disks are really new, or were last used by 0.3.1 or earlier. The same tester showed that
with two receivers, forgotten frames are unreadable until then, because their adoption needs a second copy. The refusal stays: a replaced disk and an empty
mount point send the same messages, status names the command, and frames that a mount hides are worse than a wait.

**Limit.** If the restore's cluster file lacks the receiver too, the restore has no record of it, and its messages equal those of a receiver that is added
after the restore. Refusing it would refuse every receiver that is ever added to a restored cluster. The members that other receivers store would reveal it only if one of those reports first.
A mount point that was refused before has the list. `test_restore_refuses_the_mount_point_of_a_receiver_that_the_dump_lacks` has both cases, and `never used` is expected to fail.

**Tests.** `test_restore_awaits_disks_that_were_mounted_after_the_dump`, `test_no_disk_replaces_an_absent_one_that_the_dump_lacks` and
`test_restore_awaits_disks_that_only_the_metadata_of_other_disks_names`.

**Later.** These cases are gone with their tests, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
