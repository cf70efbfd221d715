# A test of `status --watch` waited for a headline that had passed

**Found by** a full test run on an overloaded machine. `test_watch_redraws_a_terminal_and_ends_when_the_run_is_drained` hung at a load average of 380. Its cluster was still running, and said "Stalled".

**Cause.** The test held a lease while the command started. After 10 s that is rightly a stall, so "Draining" never appeared.

**Fix.** The test claims its leases once the command has drawn the run. Its assertions are unchanged.

**Tests.** The test above.
