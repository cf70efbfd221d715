# An outage of two receivers ended `merge --follow`, and left the page with a wrong final merge

**Found by** an independent tester (a model). The page showed 0 results as final for an intact run, until the dashboard was restarted.

**Cause.** The merge took every result without a reachable copy for lost, and a drained run for done.

**Fix.** A following merge treats such a result as an outage until the registry says that no receiver can return with it. The page
starts an ended merge again when the run has fewer lost results.

**Test.** `tests/faults/test_merge_losses.py::test_surviving_results_are_merged_and_lost_ones_are_listed`.
