# Series that were lost between saved ones were not reported

**Found by** an independent tester (a model). Four cases left whole series without a run or a report: a hung joined host that was killed, two breaks within a second, a kill in a fast scan on two connections, and a kill while a start message was awaited.

**Cause.** The ledger had one cursor and one flag. It reported only the skip directly after the highest id, once after an interruption. But connections lag behind each other, so series arrive, become ready and get runs out of order.

**Fix.** `missing_series.py` replaces both. It keeps the set of missing ids, and each connection's position. A missing series is lost if a connection was interrupted before it had passed that id. The backlog now includes those ids, and the new series that await their start message. A successor also reports the ids without a run between a late record and the highest run.

**Costs.** With several connections, the report waits until each has passed the lost series, or for 30 s, so a later run than the next one can list it. A series that was never streamed is reported too if a connection that could have held it stays idle until the gateway ends.

**Tests.** `test_exactly_the_series_without_a_start_or_an_image_are_lost` and the other tests of `test_ledger.py`; `test_successor_reports_the_series_that_a_lagging_connection_has_held`.
