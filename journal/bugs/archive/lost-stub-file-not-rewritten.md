# A lost wedge file without hits was not written again from an export

**Found by** an independent tester (a model). Status stayed at "Archive file lost".

**Cause.** The record of the stubs in a directory never shrinks, so no repair was planned.

**Fix.** A run job that misses released stubs schedules the jobs of their wedges.

**Test.** `test_lost_file_without_hits_is_written_again_from_an_export`.
