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

**No fix is possible for that limit.** The gateway observes only the messages of each connection, in their order. A PUSH socket skips a connection whose
queue is full, so their positions prove nothing.

1. Two series have the same ids and no dates. One connection delivers `start, 0, end, start, 0, end`, and the other delivers image 1. Either the first series
   had two images and the second was stopped after one, or the reverse. Every message is the same in both cases, however long the gateway waits.
2. With whole series, as in the test, one connection delivers `start, 2, 5, 8, 11, 0` while the others lag. Image 0 begins the next series, whose start message
   is on a lagging connection. A detector with unique ids that has reordered image 0 delivers the same, and that image must join its run.

A refusal would have to come before the image is saved, because a saved frame cannot change its run. In both cases the image can arrive before any sign that
the ids repeat, and in the first it is not even out of order. So the gateway would have to hold back every undated image while any other connection lags,
also with unique ids. One paused reader would then fill the buffer and cost the images of all connections, which replaces a rare wrong run with lost frames.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_endpoints_with_any_delays_give_whole_series` and
`test_round_robin_with_repeated_ids_and_any_delays_gives_whole_series`.

**Cases left open then.** `test_round_robin_with_repeated_ids_and_no_dates_gives_whole_series` is expected to fail. So is
`test_single_image_after_a_restart_stays_out_of_the_next_series`: a restart or a lost message can leave a connection with one image of a long
series.

**Failed attempt for that case.** Even a `series_date` that varies does not fall as the ids rise. So an image with a later date and a lower
id than a series' only image, or the reverse, was taken for another series. The test passed. Old and new code were compared on 60,000 seeded
schedules of three series of up to 12 images on two or three connections, with restarts, lost and reordered messages, and six kinds of date.
Of 16,523 schedules with a wrong assignment, 13,144 remained, and none without one got one. But 609 that were already wrong became
worse, 453 of them with more wrong images: the extra series without a start message takes that of the next series, which shifts the later ones.
Five narrower variants, such as only after the connection's own end message or only for dates over 1 s apart, still made 158 to 316 worse.
A sixth, which also kept a start message from a series that lacks its first images, made 177 worse. The change was not kept.

**Later.** The gateway now [pauses such runs with a warning](../../decisions/series-by-ids.md) (`test_repeated_ids_on_a_lagging_connection_are_flagged`), and the series of their images is [a stated limit](../../../docs/guarantees.md#a-detectors-series).
