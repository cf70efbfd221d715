# After a restore, the finish of an archived run dropped the gap at its end

**Found by** an independent tester (a model). A run of 100 frames whose last 30 were reported gaps returned from the archive. `run finish` made it
"Complete" with 70 frames, and the archiver replaced the master file.

**Cause.** Only the master file still had the frame count, and the adoption took only its uncertainty.

**Fix.** Before a run job replaces a master file, it reports its generation and count. If the recovery has forgotten that generation, the registry stores the
count as a lower bound for a derived count, in the field that it has for forgotten senders. The reason of the gap does not return.

**Second restore.** Until the finish, the new master file shows the open run, so a second restore in that time lost the count. The master file of an
open run now takes over the highest count of the file that it replaces, in the optional attribute `minimum_frame_count`, and the run job reports that.
The cost is one more read of each master file of an open run.

**Test.** `test_restored_run_keeps_the_gap_at_its_end`.
