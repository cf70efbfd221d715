# After a restore, the finish of an archived run dropped the gap at its end

**Found by** an independent tester (a model). A run of 100 frames whose last 30 were reported gaps returned from the archive. `run finish` made it
"Complete" with 70 frames, and the archiver replaced the master file.

**Cause.** Only the master file still had the frame count, and the adoption took only its uncertainty.

**Fix.** Before a run job replaces a master file, it reports its generation and count. If the recovery has forgotten that generation, the registry stores the
count as a lower bound for a derived count, in the field that it has for forgotten senders. The reason of the gap does not return.

**Limit.** Until the finish, the new master file shows the open run. A second restore in that time, of a dump from before the adoption, loses the count.

**Test.** `test_restored_run_keeps_the_gap_at_its_end`.
