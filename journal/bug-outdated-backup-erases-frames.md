# A backup that is older than the lost wedge file erased frames

**Found by** an independent tester (a model). A gap was filled after a backup. The file was lost, and its wedge was sent again and released.
Putting the backup back erased all 50 frames of the gap.

**Cause.** [The copy](bug-returned-file-erases-resent-wedge.md) was made only if the new file has more than the lost one. The registry does not store
that a file had smaller versions.

**Fix.** Every file that is written again after a loss is copied. A job writes `.*.h5.replaced` before it publishes such a file, so a job
after a crash still makes the copy. An export into a directory of the archive writes that marker too. The directory of a reprocessed run
gets a hard link to the copy. A file that the master file lists, and that is linked again from another directory, is copied first,
because `cp` would overwrite both names.

**Rejected.** Copying every file with a recorded loss. That would double a run that was only put back, and a reprocessed run whose
original's directory was removed.

**Cost.** Each wedge that is written again takes twice its space. A file that 0.3.2 or earlier wrote again gets no copy until it changes.

**Test.** `test_backup_older_than_the_lost_file_erases_no_frame`, `test_outdated_backup_erases_no_frame_after_an_indirect_loss`,
`test_outdated_backup_erases_no_frame_of_a_file_that_was_linked_again`,
`test_reprocessed_run_keeps_the_copy_of_a_rewritten_file` and `test_file_that_is_only_put_back_is_not_copied`.
