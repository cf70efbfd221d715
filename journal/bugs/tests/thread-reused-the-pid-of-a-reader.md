# A test waited for a gateway's process whose id a thread had taken

**Found by** the full test run, at a load average of 300. `test_stop_during_an_acquisition_saves_what_has_arrived` failed while it waited for the readers and the assembler of a stopped gateway to end.

**Cause.** The test took a process for running while `/proc/PID/exe` existed. That path also exists for a thread of another process with that id. The machine had 32,768 ids, and [a busy one uses them up in about 20 s](../../decisions/deterministic-tests.md#a-pid-that-was-running-after-local-down).
That this run was such a case is inferred: nobody saw which task had the id.

**Fix.** The test calls `is_running`, which requires that the id is that of a thread group. No product code changed.

**What remains.** The test still fails if a long-lived *process* takes one of the three ids before the first poll.

**Test.** The same test. [A second reader](second-reading-of-later-changes.md) has checked that it is as strict.
