# An outdated backup of a wedge file erased frames

**Found by** independent testers (models). A gap was filled after a backup. The file was lost, and its wedge was sent again and released.
Putting the backup back erased all 50 frames of the gap. So it did after a lost directory or link was linked again, after an export wrote the
file again, and on a replaced file system.

**Cause.** [The copy](returned-file-erases-resent-wedge.md) was made only if the new file has more than the lost one. But a backup
is dangerous whenever the file has had a smaller version, and the registry does not store that.

**Failed attempts.**

- Copying every file that grows, or that an export writes into the archive. An independent tester (a model) showed that files grow in plain use:
  a lagging partition, senders that close within a wedge, or `--keep all` after `--keep hits` doubled the archive. One of 1.5 times the
  run's size filled, releases stopped, and frames failed. It also missed a file that grew after a restore from a dump older than the file. Reverted.
- Counting every file of a forgotten archive as lost. That doubled each run that was still on the receivers.
- Copying a lost file before it is linked again. On a nearly full archive the copy failed, and the link was never made. Reverted.
- One copy for each run's directory. With three reprocessed runs, a wedge was stored five times.
- A fixed name for the copy. A backup of the directory contained an outdated copy, so `cp -r` overwrote both the file and its copy.

**Fix.** A file is copied when it is written again after a loss. A file of a forgotten archive with the same path counts as lost if
it has frames that are released or protected, as repeats are. A job writes `.*.h5.replaced` before it publishes such a file,
so a job after a crash still makes the copy. Each version of a copy has a random name in `*.h5.copies/`, and reprocessed runs get a hard link to it.
`run import` reads the copies too.

**Rejected.** Copying every file with a recorded loss. That would double a run that was only put back, and a reprocessed run whose
original's directory was removed.

**Cost.** Each such wedge takes twice its space. Readers of 0.3.2 do not find the new copies.

**Left open then.** An outdated backup still erases the released frames that it lacks if the file has no copy. These tests are expected to fail:

- The file grew and was never lost: `test_outdated_backup_erases_no_frame_of_a_file_that_was_never_lost`, `..._that_an_export_has_added`,
  `..._of_a_file_that_grew_after_a_restore` and `..._of_a_file_that_grew_before_the_upgrade`.
- It was lost, and only linked again from another run's directory: `..._of_a_file_that_was_linked_again`.
- An export wrote it again before its loss was reported: `..._after_an_export_hides_the_loss`.
- A restore forgot the lost file before an archiver wrote it again: `..._after_a_restore_hides_the_loss`.

**Tests.** `test_backup_older_than_the_lost_file_erases_no_frame`, the other `test_outdated_backup_*`,
`test_backup_of_a_whole_directory_with_an_outdated_copy_erases_no_frame`, `test_runs_that_share_a_wedge_file_share_its_copy`,
`test_file_that_grows_without_a_loss_is_not_copied`, `test_unreleased_file_is_not_copied_on_a_replaced_file_system`,
`test_lost_file_that_never_grew_is_linked_again_without_a_copy`, `test_reprocessed_run_keeps_the_copy_of_a_rewritten_file`,
`test_import_reads_the_copy_of_an_overwritten_file`, `test_copy_with_the_name_of_0_3_2_is_read_and_merged` and `test_file_that_is_only_put_back_is_not_copied`.

**Later.** Fixed: [archive files are now written once](../../decisions/write-once-archive.md), which replaced these copies and their tests (`test_earlier_backup_erases_no_frame`).
