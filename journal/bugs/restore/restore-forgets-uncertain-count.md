# A run that returned from the archive lost its uncertain frame count

**Found by** an independent tester (a model). A run was finished with an uncertain count and archived, and an earlier dump was restored.
The run returned, `run finish` exited with 0, and status no longer said "Last frames may be lost". The same held for a run that was open in the dump.

**Cause.** Only `run import` read `is_frame_count_uncertain` from the master file. The first run job after the restore overwrote it.

**Fix.** Before a run job replaces such a master file, it reports its generation. The registry sets the flag if that generation is from before
the recovery and newer than the one that it has recorded, so an outdated file undoes no confirmation. The open run writes the flag to its
new master file, which survives a further restore. Only a finish with a frame count clears it.

**Cost.** One more read of each master file that is replaced, and an optional field in `RenewArchiveJob`.

**Limit.** The flag is still lost if neither the dump nor an intact master file in the present archive has it.

**Tests.** `test_adopted_run_keeps_an_uncertain_frame_count`, `test_uncertain_frame_count_survives_repeated_restores_until_it_is_confirmed`.
`test_outdated_master_file_does_not_undo_a_confirmation_in_the_dump` passed before too.
