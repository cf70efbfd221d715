# An outdated backup of a wedge file erased frames

**Found by** independent testers (models). A gap was filled after a backup. The file was lost, and its wedge was sent again and released.
Putting the backup back erased all 50 frames of the gap. So it did after a lost directory or link was linked again, after an export wrote the
file again, and on a replaced file system.

**Cause.** [The copy](bug-returned-file-erases-resent-wedge.md) was made only if the new file has more than the lost one. But a backup
is dangerous whenever the file has had a smaller version, and the registry does not store that.

**Failed attempts.**

- Copying only after a loss. Each way to repair a loss needed its own evidence, and three had none.
- Copying a lost file before it is linked again. On a nearly full archive the copy failed, and the link was never made. Reverted.
- One copy for each run's directory. With three reprocessed runs, a wedge was stored five times.
- A fixed name for the copy. A backup of the directory contained an outdated copy, so `cp -r` overwrote both the file and its copy.

**Fix.** A file is copied when it grows, which is when earlier backups become outdated. So is one that is written again after a loss, or by an
export into the archive. The files of a forgotten archive with the same path count as lost. A job writes `.*.h5.replaced` before it publishes such a file,
so a job after a crash still makes the copy. Each version of a copy has a random name in `*.h5.copies/`, and reprocessed runs get a hard link to it.
`run import` reads the copies too.

**Rejected.** Copying every file with a recorded loss. That would double a run that was only put back, and a reprocessed run whose
original's directory was removed.

**Cost.** Each such wedge takes twice its space. That includes a wedge that was released while it was still filling. Readers of 0.3.2 do not find the new copies.

**Open.** Nothing shows that a file has grown under 0.3.2 or earlier, so it gets no copy until it changes. Only a copy of every file would cover that.
`test_outdated_backup_erases_no_frame_of_a_file_that_grew_before_the_upgrade` is expected to fail.

**Tests.** `test_backup_older_than_the_lost_file_erases_no_frame`, the other `test_outdated_backup_*`,
`test_backup_of_a_whole_directory_with_an_outdated_copy_erases_no_frame`, `test_runs_that_share_a_wedge_file_share_its_copy`,
`test_lost_file_that_never_grew_is_linked_again_without_a_copy`, `test_reprocessed_run_keeps_the_copy_of_a_rewritten_file`,
`test_import_reads_the_copy_of_an_overwritten_file`, `test_copy_with_the_name_of_0_3_2_is_read_and_merged` and `test_file_that_is_only_put_back_is_not_copied`.
