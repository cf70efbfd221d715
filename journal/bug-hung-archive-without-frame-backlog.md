# A hung archive stays healthy for minutes if no frame is due (open)

**Found by** an independent tester (a model). With six slots, status was healthy for about 5 minutes, and then said that no archiver was running.

**Cause.** The warning needs a backlog of frames, and a slot that finds no work resets the time since the last progress.

**Not fixed.** No fix was tried. It needs the age of the oldest unfinished job.

**Test.** `test_archive_that_hangs_with_only_results_due_is_reported`, which is expected to fail, shows the first cause.
