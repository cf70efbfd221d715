# A corrupt released frame makes the archiver rewrite the run's files every 10 s (open)

**Found by** a developer (a model), from a tester's lead. Of six states on real processes, only this one showed rewrites.
Status reports the lost frame correctly. The cost is the I/O for the master and results files.

**Cause**, from the code. A run job lists the frames in the indexes of the wedge files, and the registry records only verified frames.
The checksums of the two sets differ, so the files never count as current.

**Not fixed.** No fix was attempted. The same difference schedules the wedge job that notices a restored file, so ending the cycle would delay that.

**Test.** `test_master_file_is_not_rewritten_while_a_released_frame_is_corrupt`, expected to fail.
