# A killed gateway's series left no run, gap or warning

**Found by** an independent tester (a model). After a kill in a burst of 400 series, 223 had no run, and status was ok.

**Cause.** A series had no record before its descriptor, and nothing compared a `series_id` with the previous one.

**Fix.** A gateway records the ids of its series without a descriptor in the registry, and its successor reports those that have no run. After a start or an interruption, the ids that the next series skips are reported too, and for a JUNGFRAU the frame numbers between two gateways. It costs at most ten small writes a second. Series that were taken on purpose while no gateway ran are reported as well.

**Tests.** `test_successor_reports_the_series_that_a_killed_gateway_had_not_saved` in `tests/integration/test_series_accounting.py`, and `tests/unit/gateway/test_ledger.py`.
