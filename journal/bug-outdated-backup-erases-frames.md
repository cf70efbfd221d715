# A backup that is older than the lost wedge file erases frames (open)

**Found by** an independent tester (a model). A gap was filled after a backup. The file was lost, and its wedge was sent again and released.
Putting the backup back erased all 50 frames of the gap.

**Cause.** [The copy](bug-returned-file-erases-resent-wedge.md) is made only if the new file has more than the lost one. The registry does not store
that a file had smaller versions.

**Not tried.** Copying every file that is written again would cover it, and double the space of each repaired wedge.

**Test.** `test_backup_older_than_the_lost_file_erases_no_frame`, expected to fail.
