# A deleted stage or reprocessed run took the live run's directory

**Found by** an independent tester (a model).

**Symptom.** `DIR/scan.index` had the frames of a deleted run, and `DIR/sample-fixed` the settings and results of one. Nothing marked them.

**Cause.** Only a run's own frames or a dump proved that the later run had existed, and a stage or a reprocessed run has no frames of its own.

**Fix.** Further facts prove it: its parent's existence, a result of its own, a manifest from a registry, a result of the earlier run with a lower token, or that no receiver has
the earlier descriptor. If nothing decides, neither run gets the plain name.

**Cost.** None.

**Tests.** `test_deleted_runs_leave_their_names_to_the_later_ones`.
