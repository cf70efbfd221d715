# A run in which every crystal failed was "ok"

**Found by** an independent tester (a model): 4 indexed frames in each of 10 wedges, all of which failed in integration.

**Cause.** `--format dials` refuses a wedge only from five failed crystals, and nothing looked at the run's totals.

**Fix.** The health rule "Nothing integrated" applies the same threshold to the run's counters. It needs action, so `status --check` fails.

**Rejected.** Refusing wedges by a worker's running total would refuse, on every attempt, the last wedge of a run whose few crystals really fail.

**Cost.** The results are still accepted, and the remedy is a reprocessed run. One broken host among working ones shows only in the counter `failed`.

**Test.** `tests/unit/registry/test_failed_integration.py`.
