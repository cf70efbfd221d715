# A hung archive stayed healthy for minutes if no frame was due

**Found by** an independent tester (a model). With six slots, status was healthy for about 5 minutes, and then said that no archiver was running.

**Cause.** The warning needed a backlog of frames. The time since the last progress was right: an idle slot resets it only while no job is leased.

**Fix.** A run that is not archived counts as work too. Once every slot has lost its lease, the message names a hung file system as a cause.

**Second cause.** Another independent tester (a model) froze only the writes. Scrub jobs still committed, which reset that time. It now also runs from the first
grant of a job whose lease has expired, until that job ends or is not granted again for 10 s.

**Cost.** Status also warns if the only job, such as a very large results file, takes over 120 s.

**Test.** `test_archive_that_hangs_with_only_results_due_is_reported`, `test_job_that_loses_each_lease_is_a_stall_although_others_commit`.
