# An idle endpoint made the gateway drop whole series

**Found by** an independent tester (a model). With a second endpoint that sent nothing, every aborted series after the 512th was rejected.

**Cause.** The fix for a [delayed endpoint](delayed-endpoint.md) kept each such series open for `--silence-timeout`, so they reached the
limit on open series. The test that showed this had been narrowed to one endpoint; it has two again.

**Fix.** At the limit, a new series closes the oldest one that has ended. Once a series has waited the whole timeout for an endpoint that
has never sent a message, later series do not wait for it.

**Cost.** A series that the limit closes has an uncertain count, and its late images fill gaps or go to a continuation.

**Tests.** `tests/unit/gateway/test_series.py::test_closed_series_do_not_count_against_the_limit_on_open_series`, and in
`tests/unit/gateway/test_series_assignment.py`, `test_series_that_wait_for_an_idle_endpoint_do_not_displace_new_ones` and
`test_idle_endpoint_is_awaited_again_after_its_first_message`.
