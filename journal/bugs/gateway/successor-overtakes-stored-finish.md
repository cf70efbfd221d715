# A successor could declare the armed count before the registry had read a stored finish

**Found by** a fault test. `test_series_that_is_closing_when_the_outage_begins_gets_no_false_gap` failed once at a load average of 100, with a false gap of 13 frames. Eight further runs passed, so the cause comes from the code and from a unit test.

**Cause.** `AwaitEarlierRuns` waited for the receivers' inventories, but the registry needs two more round trips to describe and read a listed finish. The successor could finish the run in that time.

**Fix.** The call also waits until each listed finish is applied. A second path to the same failure was a store that took more than its timeout of 1 s, just before the outage. That timeout is now 10 s, by which an early stop's finish is later while the receivers are down.

**Tests.** `test_lookup_of_earlier_runs_waits_for_a_stored_finish` in `tests/unit/registry/test_grants.py`.
