# A test's first gateway finished the run before its kill

**Found by** CI. `test_late_end_message_does_not_finish_the_next_series` timed out at a load of 300, waiting for the successor's `run_finished`. The log suggested a slow registry.

**Cause.** The first gateway had all ten armed images, and declared the run after its `--reorder-timeout` of 1 s if the kill came later. The successor then had nothing to finish. A delay of 3 s before the kill reproduced that. With all coordinators paused for 8 s, before or after the successor's start, the successor finished the run.

**Fix.** That gateway gets a `--reorder-timeout` of an hour. The assertions are unchanged.

**Tests.** The same test.
