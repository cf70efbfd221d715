# A late image cost the next series its start message

**Found by** an independent tester (a model). With two addresses of one endpoint, one malformed image and a lag of 5 s, the next series became a
run without geometry and an empty run.

**Cause.** The first series [closed early](late-image-joins-next-series.md). Its late image opened a series with only the lagging connection,
which then counted as that of another detector, so no start message was awaited from it.

**Fix.** The first series waits for that connection. If it closes all the same, the series of the late image inherits its connections for that decision.

**Tests.** `test_malformed_image_does_not_close_a_series_before_another_connection_has_delivered` and
`test_start_is_awaited_from_a_second_address_that_is_still_in_a_closed_series`.
