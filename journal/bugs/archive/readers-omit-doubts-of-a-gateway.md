# `merge` and the frame table omitted "Settings lost" and "Fewer frames than armed"

**Found by** an independent tester (a model), by reading. A run that may have had another point's labels and geometry was merged without a warning, and so was a series whose last frames the detector may have dropped.

**Cause.** Only the status of a cluster derived these findings, and only for the parent of a stage.

**Fix.** Both readers warn of them, for a run and its stages, in a cluster and in an archive. The run's metadata has the first, and its counts show the second, so nothing new is stored. `merge` names all short runs in one warning, because users often arm generously.

**Cost.** A manifest does not record that an operator has confirmed a count, so an archive keeps the second warning.

**Test.** `test_lost_settings_and_a_short_series_are_reported_by_every_reader`.
