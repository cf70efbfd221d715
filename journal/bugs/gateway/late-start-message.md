# A late start message split its series

**Found by** an independent tester (a model). Early images, or a reader that was paused for 3 s, gave two runs, one without geometry, and no
wedge that could be processed.

**Cause.** The wait for the start message ended at a quarter of the buffer, or after 1 s if two hosts named the endpoint differently. The
start message then opened a new series.

**Fix.** The wait ends only when the buffer is three quarters full, and any connection that may carry the series prolongs it. A later start
message joins the series. Attachments are immutable, so the gateway then reprocesses the run as `NAME-with-start`. Waiting without a limit
was rejected, because it drops images.

**Cost.** In that last case workers process both runs, and the second has no stages. At first the second had a processor even
with `store_only`, which a tester found. Now only the first has one, because it was created before the label was known.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_early_images_wait_for_their_start_message_while_they_fit` and
`tests/integration/test_gateway_continuations.py::test_start_message_that_arrives_after_the_run_was_created_is_not_lost`.
