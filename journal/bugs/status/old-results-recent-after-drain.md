# The hit rate of the last 10 s covered a whole run

**Found by** an independent tester (a model). After the gaps of a drained run were excluded, `recent_counters` had 180 hits in
189 frames instead of 0 in 9.

**Cause.** The samples of a drained run are dropped, and [an earlier fix](first-results-not-recent.md) took a run without samples
for a new one.

**Fix.** A run that was drained at any sample is not new. It costs one set of run ids.

**Test.** `test_results_before_a_run_was_drained_are_not_recent` in `tests/unit/registry/test_recent_counters.py`.
