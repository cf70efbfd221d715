# `run delete` accepted a master file from before the finish

**Found by** an independent tester (a model). A run was exported while open, finished with an uncertain count, and deleted without `--force`.
Its import was complete, without "Last frames may be lost".

**Cause.** The audit compared the master file's frame count and exclusions, but neither `is_finished` nor `is_frame_count_uncertain`.

**Fix.** For a finished run it compares both, in the run's own master file.

**Cost.** An export from before the finish, or before the confirmation of the count, must be repeated before the deletion.

**Test.** `test_master_file_from_before_a_finish_blocks_the_deletion`.
