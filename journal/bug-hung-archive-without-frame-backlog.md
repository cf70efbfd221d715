# A hung archive stayed healthy for minutes if no frame was due

**Found by** an independent tester (a model). With six slots, status was healthy for about 5 minutes, and then said that no archiver was running.

**Cause.** The warning needed a backlog of frames. The time since the last progress was right: an idle slot resets it only while no job is leased.

**Fix.** A run that is not archived counts as work too. Once every slot has lost its lease, the message names a hung file system as a cause.

**Cost.** Status also warns if the only job, such as a very large results file, takes over 120 s.

**Test.** `test_archive_that_hangs_with_only_results_due_is_reported`.
