# A run that returns from the archive loses its uncertain frame count

**Open.** Found by an independent tester (a model). A run is finished with an uncertain count and archived, and an earlier dump is restored.
The run returns, `run finish` exits with 0, and status no longer says "Last frames may be lost".

**Cause.** Only `run import` reads `is_frame_count_uncertain` from the master file. The adoption of a forgotten run does not.

**No fix was attempted.** The archiver would have to report the value, and the registry to keep it until the next finish.

**Test.** `test_adopted_run_keeps_an_uncertain_frame_count`, expected to fail.
