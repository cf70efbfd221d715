# Images were stored in the next series' run

**Found by** an independent tester (a model). With two endpoints and repeated series ids, 25 images of a lagging endpoint were in the next
series' run, which had no gap.

**Cause.** A start message closed the earlier series with its ids for every connection, and an image joined any open series that lacked its
id.

**Fix.** A start message moves only its own connection. An image belongs to the oldest series that its connection has not left. Where one
endpoint deals its messages to several connections, a connection may see neither `start` nor `end`, so `series_date` decides, unless it
varies within the series. The parser takes the date from the layout, so no further image is parsed.

**Limit.** With repeated ids on several connections to one endpoint, and either no constant `series_date` or fewer than two images for each
connection, an image of the next series looks the same as a reordered one.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_endpoints_with_any_delays_give_whole_series` and
`test_round_robin_with_repeated_ids_and_any_delays_gives_whole_series`.

**Open case.** `test_round_robin_with_repeated_ids_and_no_dates_gives_whole_series`, expected to fail.
