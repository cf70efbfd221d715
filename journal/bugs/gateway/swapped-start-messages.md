# Two short series with the same ids swapped their start messages

**Found by** an independent tester (a model). With two connections and a stall of 0.5 s, each run had the geometry of the other series.

**Cause.** The second start message followed images of the first series on its connection, and passed for a reordered one, because
`arm_date` may follow `series_date` by 1 s.

**Fix.** That tolerance does not apply while another connection may still hold the series' start message.

**Cost.** A start message that is really reordered in that state, and whose `arm_date` follows `series_date`, opens a separate run.

**Test.** `tests/unit/gateway/test_series_assignment.py::test_series_within_one_second_keep_their_start_messages`.
