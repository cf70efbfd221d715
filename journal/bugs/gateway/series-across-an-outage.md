# A series across the start or the end of an outage

**Found by** an independent tester (a model), in a raster scan with outages of the registry. No saved frame was lost.

| Symptom | Cause | Fix |
|---|---|---|
| A series that began before the outage and was stopped at 150 of 300 images got a false gap from the successor. SIGTERM waited for `--shutdown-timeout` | Only a binding run stored its finish | A bound run [stores it too](../../decisions/granted-frame-sets.md#the-finish), if the registry does not answer within 1 s |
| After a reset, a wholly saved series got a second, empty run, which took its directory in the export | The writer still held the start message, for which it creates a run | A closed series without an unsaved image releases its start message at a reset |
| `run_too_large` reported 0 B free on an almost empty cluster | The returning registry answered before the receivers had reported | The check ignores such an answer, as status does |

**What remains.** A series whose writer was already in a call to the registry when the outage began stores no finish. A series that starts while a receiver is unconfirmed gets no check of its size.

**Tests.** `test_series_that_began_before_the_outage_gets_its_finish` and `test_saved_series_gets_no_empty_run_after_a_reset` in
`tests/faults/test_gateway_without_registry.py`, and `tests/unit/gateway/test_space_check.py`.
