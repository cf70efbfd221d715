# The late run of one series hid the next series

**Found by** an independent tester (a model), in the [fix for a series' last images](tail-in-next-series.md). With repeated ids, 20 of
series B's 40 images lost their start message after a pause, or got that of the earlier series A.

**Cause.** Chains were ordered by their oldest remaining run. Images without a start message wait for one, so A's run can be newer than B's.
It is A's oldest if the gateway started during A, or if A's first part is deleted.

**Fix.** Such a run stores the `later_chain_ids` that the gateway knew, and its chain is ordered before those.

**Cost.** One metadata key, in those runs only.

**Test.** `tests/integration/test_gateway_continuations.py::test_late_run_of_a_series_does_not_hide_the_next_series`.
