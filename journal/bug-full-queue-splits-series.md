# A full queue at the detector split a series

**Found by** an independent tester (a model). One of two connections stalled until the PUSH socket skipped it, and the other then stalled
with the last images. The run was finished short without a warning, and those images went to `NAME-part2`.

**Cause.** A connection that is ahead of the one with the end message counted as having delivered its share, which needs a strict round robin.

**Fix.** If more images than the endpoint has connections follow the latest image of the connection with the end message, that one was
skipped. An incomplete series then waits for the other connections.

**Failed attempts.** With a threshold of one image less, the series of a replaced reader stayed open. Applied to several endpoints, the rule
held back a series whose images all came from one of them. Existing tests require both to be finished at once.

**Still open.** The lagging connection holds all or nearly all of the images that show the skip, or two addresses name the endpoint.
The first case looks like an early stop, so a fix would keep every such series open for `--silence-timeout`, and then warn about it.

**Cost.** A series that is stopped early during such a skip stays open until the next series or `--silence-timeout`. After the timeout it
warns "Last frames may be lost".

**Tests.** `test_last_images_join_their_series_after_a_full_queue_was_skipped`, and
`test_last_images_join_their_series_if_they_are_the_only_sign_of_a_full_queue`, which is expected to fail.
