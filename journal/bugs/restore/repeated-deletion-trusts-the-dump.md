# A repeated deletion trusted the dump's record of a removed archive directory

**Found by** an independent tester (a model), who checked [the earlier fix](repeated-deletion-of-a-partly-archived-run.md).

**Symptom.** After a dump, a run was reprocessed and deleted, and its archive directory was removed. After the restore,
`run delete --force` directly after the archiver's start removed all frames of the forgotten reprocessed run.

**Cause.** The deletion waited for the scan job, but only the run job corrects the recorded frames of a directory.

**Fix.** While the frame set awaits adoption, no frame counts as archived, so the frames stay as a `recovered-*` run.

**Cost.** That run needs a second deletion, even if the directory was intact.

**Test.** `test_repeated_deletion_keeps_the_frames_that_the_archive_lacks[20-False]`.
