# Repeating the deletion of a partly archived run removed the frames that the archive lacked

**Found by** an independent tester (a model), who checked [the earlier fix](repeated-deletion-removes-shared-frames.md).

**Symptom.** A run with 5 of 1,000 frames archived was reprocessed and deleted after a dump. After the restore, `run delete --force`
removed the other 995 frames, which the forgotten reprocessed run needed.

**Cause.** Any archive directory of the run counted as a copy of all its frames, even one in a forgotten archive.

**Fix.** The frames go to a `recovered-*` run if the receivers hold any that the present archive lacks. The open cases of the earlier fix remain.

**Cost.** Such a run needs a second deletion to free its space.

**Test.** `test_repeated_deletion_keeps_the_frames_that_the_archive_lacks`.
