# A full queue at the detector splits a series

**Found by** an independent tester (a model). One of two connections stalled until the PUSH socket skipped it, and the other then stalled
with the last images. The run was finished short without a warning, and those images went to `NAME-part2`.

**Cause.** A connection that is ahead of the one with the end message counts as having delivered its share, which needs a strict round robin.

**Failed attempt** (60c604c, reverted). An incomplete series waited for the other connections if more images than the endpoint has connections followed
the latest image of the connection with the end message. A second tester (a model) showed that an early stop gives the same messages. Such a series then
waited for `--silence-timeout` and got an uncertain count, and with repeated ids it took 79 to 100 images of the next series. Mixing two series is worse
than splitting one. The rule also missed a lagging connection that holds all the images which show the skip.

**Test.** `test_last_images_join_their_series_after_a_full_queue_was_skipped`, which is expected to fail.

**Later.** Fixed: [the two ids select the run](../../decisions/series-by-ids.md) now, whatever the positions of the connections, and `test_last_images_join_their_series_after_a_full_queue_was_skipped` passes.
