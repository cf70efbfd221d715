# An old copy of a run outranked its newer export

**Found by** an independent tester (a model). A directory had an early copy of a run's archive, and an export from after a label was corrected. `merge --where` took the wrong sample, without a warning.

**Cause.** Any copy with results was preferred, so that an export of frames alone would not hide the archive's results.

**Fix.** The newest manifest defines the run's state. Only among the copies with that state do the results decide. A newer export without results now gives the error that names `export results`, instead of old answers.

**Tests.** `test_older_copy_with_results_counts_only_if_it_has_the_newest_state`.

**Three further cases,** from a second independent tester (a model). A partial export won a tie of the results, which was a regression, so pending frames count too. The generation of a recovered manifest says nothing, so those are merged as within one directory, and the run is refused if no copy has the merged state.
And a stage read only its own added metadata, although its parent's newer copy had more. Each has a test in `tests/unit/archive/test_open_archive.py`.
