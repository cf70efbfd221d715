# A restore forgot the frames in an earlier archive of 0.2.0

**Found by** an independent tester (a model), who upgraded with a new `DIR` and then restored without a dump.

**Symptom.** The run returned from the new archive, and its released frames read as None.

**Cause.** `RUN_earlier.json` listed only archives with an id, which one of 0.2.0 gets only when an archiver starts on it.

**Fix.** It lists every archive directory that holds such frames. One without an id is read only if its description has the run's id, and
never through a symbolic link.

**Cost.** None.

**Test.** `test_frames_in_an_archive_without_an_id_return_after_a_restore` in tests/compatibility/test_linked_runs.py.
