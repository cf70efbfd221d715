# Drained runs delayed the outage warning of a merge

**Found by** an independent tester (a model), in the [fix for later results](../merging/merge-omits-results-after-drain.md). With three drained runs
and a paused registry, the first warning came after 121 s instead of 31 s.

**Cause.** Each drained run is polled, with a timeout of 30 s.

**Fix.** After one failure, a poll skips the drained runs. It is not final, so the next one reads them.

**Cost.** One drained run can still add a timeout. A run on which a sender has opened again is no longer drained, so its deletion ends the
merge with an error, as for any other such run.

**Test.** `tests/integration/test_merge.py::test_drained_runs_do_not_delay_an_outage_warning`.
