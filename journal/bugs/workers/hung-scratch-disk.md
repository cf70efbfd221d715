# A worker with a hung scratch disk renewed its lease for ever

**Found by** an independent tester (a model), who froze the scratch file system during an attempt. A healthy worker could not finish the run.

**Cause.** At the attempt timeout, the slot waited for the killed process and removed its files before it reported the failure. Both block on
a hung disk, and the renewals had no deadline.

**Fix.** The slot sends SIGKILL, reports the failure, and only then waits. It claims nothing meanwhile. For any other block, renewals end
10 s after the attempt timeout unless there is a result. It costs nothing.

**Tests.** `tests/unit/test_attempt_progress.py`: `test_timeout_is_reported_before_the_slot_waits_for_a_hung_disk` and
`test_renewal_ends_if_the_slot_blocks_before_it_reports_the_timeout`.
