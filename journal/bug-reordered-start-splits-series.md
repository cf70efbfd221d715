# A reordered start message split a series with unique ids

**Found by** an independent tester (a model). With two connections, a start message that followed its first images, and an `arm_date`
just after `series_date`, the series became two runs, one of them without geometry.

**Cause.** The fix for [swapped start messages](bug-swapped-start-messages.md) took away the tolerance between the two dates for every
detector, although only one that repeats ids can swap them.

**Fix.** The tolerance is withdrawn only if the endpoint's previous start message had the same ids. Before any start message, it is
withdrawn if there is no `series_unique_id`, or if the connection has delivered its whole share of the armed count. Trusting every
`series_unique_id` was rejected: some detector software sends a constant.

**Cost.** The dates do not tell a gateway's first two series apart if they repeat a `series_unique_id`, begin within 1 s, and the first is
the shorter.

**Test.** `tests/unit/gateway/test_series_assignment.py::test_reordered_start_with_an_approximate_arm_date_joins_its_series`.
