# The purge took `unnamed-ID/` for the copy of a named run

**Found by** an independent tester (a model).

**Symptom.** A wedge file of `scan/` was lost, the purge exited with 0, and the documented deletion of `unnamed-ID/` then destroyed 100 of 200 frames.

**Cause.** Any directory over the frame set counted, also a user's copy or a stage's.

**Fix.** A frame or a chunk goes only if the own directory of every run over it has it. Directories that share their files are read once.
Both commands also refuse an output directory on a configured mount point that is not mounted. An export copies to a named run what a purge has left only in `unnamed-ID/`.

**Cost.** On a file system without hard links, the purge reads the frames once for each run.

**Tests.** `test_purge_needs_each_frame_in_the_directory_of_every_run`, `test_named_run_gets_the_frames_that_a_purge_has_left_only_in_an_unnamed_directory`.
