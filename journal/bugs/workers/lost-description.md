# The loss of a run's description made its released frames unreadable

**Found by** an independent tester (a model).

**Symptom.** After `RUN_run.json` was removed, the archiver created an empty `RUN@ID/`, and status listed all 40 released
frames as lost. Putting the file back did not help. A corrupt byte had the same effect.

**Cause.** Only the description identified a directory. Without it, the run's own files looked like a deleted run's, so
the archiver chose the other name, and the registry recorded that. Under `RUN@ID/`, every job failed instead.

**Fix.** Before it chooses, the archiver writes the description again if the directory is the run's: its wedge files name
the run's frame set, or none, and the registry has recorded it for the run. For an original run the wedge files suffice,
so this also works after a restore. A readable description with another run id and another creation time is never
replaced. The scrub also corrects a description that is readable, but has a changed value.

**Cost.** A run job reads the description once more.

**Tests.** `tests/integration/test_lost_descriptions.py`, and
`test_released_frames_stay_readable_after_the_loss_of_the_description` in `tests/faults/test_whole_directories.py`.

**Failed attempt.** The first version read the description even if a file had the name of the directory, and so never
archived that run. `test_run_whose_directory_is_unusable_stops_no_other_run` showed it.
