# A busy coordinator keeps its epoch

**Problem.** The heartbeat shared one loop with all work, so a step of 0.8 s counted as death, and the successor repeated that step. Four budgets had each patched one such step, and testers found six more. Two of them stopped the registry for good.

| Option | Verdict |
|---|---|
| A longer election timeout | A kill would cost that time too |
| A thread that answers the standbys | It needs a further port. It also needs rules for each one-way partition, because an answer does not show that the coordinator can reach etcd |
| A second key in etcd | Dumps, digests and the comparison of members would all have to know of it |
| **A thread that writes the head again with the same value** | Chosen. Only the revision changes, which standbys already read. No format changes, and the write itself proves a path to etcd |

**Rule.** The thread touches the head while the loop's turn has lasted 0.1 s, the loop's thread is using CPU time, and a batch was confirmed within 10 s. A loop that is blocked in a system call uses no CPU time, and is replaced after 0.8 s as before.
A loop that returns after the timeout doubles its own timeout for an hour, so no stored state can keep every coordinator from finishing its load.

**Safety.** A touch is conditional on the value that it writes, so it changes no comparison.

**Cost.** An endless loop is replaced after 11 s instead of 0.8 s. One native call that holds the GIL for 0.8 s still causes a takeover.

**Measured.** Frame numbers near 2^28 with an absent sender, whose status then took 1.0 CPU seconds: 11 takeovers in 45 s before, and none with this rule alone.

**Tests.** `tests/simulation/test_busy_coordinator.py`, with two mutations, and `tests/faults/test_busy_coordinator.py` against real etcd.
