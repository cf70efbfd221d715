# Two series with the same ids shared a run, unmarked, if a start message was lost

**Found by** an independent tester (a model). It had been listed as a limit.

**Cause.** Only proof of repeated ids paused a run. But a detector without `series_unique_id` repeats its ids after each of its restarts, which also ends the connection.

**Fix.** A run without a unique id and without a constant `series_date` is paused before it gains an image after an interruption, a restart of the gateway, or its end message. So such a detector's run needs a `run resume` after each of those faults. A `series_unique_id` is still trusted, because otherwise every resumed run without dates would be paused.

**Tests.** `test_run_without_a_unique_id_is_paused_if_a_start_may_be_lost` in `tests/integration/test_series_accounting.py`.

**Tried later: trust no `series_unique_id`.** The exception was removed, and 3,000 random schedules were run with and without it. Of the 1,167 with repeated ids, the two with a silently mixed run were then paused.
But so was a correct run in 441 of the 1,833 with unique ids, against none before: 408 of 951 without a constant date, and 33 of 882 with one. Each restart of a gateway would stop the processing
for a detector that keeps the protocol and sends no date, to protect the first repeat of one that breaks it. The change was undone, and the known issue stays.
