# After a malformed message, a late image was stored in the next series

**Found by** an independent tester (a model). With repeated ids, one malformed image and a lag of 2.5 s on another connection, the last image
of a series became a frame of the next run, although their dates were a minute apart.

**Cause.** After an interruption of any connection, a series with an end message waited for no connection. An image whose own series had
closed joined the next one if its id was in order, because `series_date` may vary within a series.

**Fix.** The series still waits for the connections that were not interrupted. If the one with the end message was, its position counts as
one image later. The tracker also keeps the dates of the last 512 closed series. An image above those of such a series, with its date, joins
no series with another date, and gets no later start message.

**Failed attempts.** Waiting also for an endpoint that had never sent a message failed `test_reset_does_not_hide_the_last_images`.
Without the condition on the image id, a source that repeats `series_date` with a new `arm_date` lost its start message.

**Cost.** If that connection lost no image and the series was aborted, the run stays open until the next series or `--silence-timeout`.

**Tests.** `test_malformed_image_does_not_close_a_series_before_another_connection_has_delivered` and
`test_image_of_a_closed_series_does_not_join_a_series_with_another_date`.
