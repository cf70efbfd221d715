# The page's merge ignored values that were added to a drained run

**Found by** an independent tester (a model).

**Symptom.** After the laser states were added, the page's table of groups had 71 dark and 32 light crystals. Its merge still had 103 in `(no value)`, and said "final".

**Cause.** The page starts a finished merge again only if an input has changed, and added metadata was not among the inputs that it compared.

**Fix.** Status has `metadata_chunk_count`, and a merge reports how many chunks its groups follow from. The page compares the two. It also restarts a merge whose warning
of gaps or of an uncertain count no longer holds.

**Cost.** Values that come after the end of a merge make the page merge the run again.

**Test.** `test_final_merge_restarts_for_values_that_are_added_later` in `tests/integration/test_dashboard_merge.py`.
