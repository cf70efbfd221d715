# Replacing an archive that had once been moved listed no frame as lost

**Found by** an independent tester (a model). After `--forget` and a start on the empty path, the released frames still counted as exported.

**Cause.** The loss was recorded only if the archive had one path, and a move leaves the former path in the list.

**Fix.** Its newest path decides. If the files are still at a former path, a repair job or `verify` finds them there.

**Test.** `test_released_frames_are_lost_with_the_replacement_of_a_moved_archive`.
