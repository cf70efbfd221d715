# One failure hid that a run had no workers

**Found by** an independent tester (a model). The last wedge failed once and the workers left. Status said "Retrying" for ever, and `--check` passed.

**Cause.** A backlog of only failing wedges was taken for the workers' backoff.

**Fix.** That holds only while there is a worker.

**Test.** `test_one_failure_does_not_hide_that_no_worker_is_left`.
