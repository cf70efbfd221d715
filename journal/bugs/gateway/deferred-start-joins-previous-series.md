# A deferred start message joined the previous series

**Found by** an independent tester (a model). The gateway started during a series. The detector repeated its ids and armed the next series
within 1 s, and one of two connections lagged. The first series got the next one's start message. In 0.3.1 this happened only if the end message arrived first.

**Cause.** A [deferred start message](reordered-start-splits-series.md) joined its candidate as soon as no connection could hold another
one, although the gateway may have missed that one.

**Fix.** Unless an image of the series follows it, it starts the next series if the positions of the connections show that it was
dealt after the end message. Unless an end message follows it, it also does so if the series lacks image 0, if a connection is interrupted, or
if the next image of its connection is dated within 1 s after it.

**Failed attempts.** Applying the positions to undeferred start messages of several endpoints, or after an interruption, split series with unique
ids. Letting a later date on any connection decide made more schedules wrong than right.

**Cost.** A start message that is really reordered in those states, and is dated after its images, opens a separate run.

**Test.** `test_deferred_start_does_not_join_a_series_that_began_before_the_gateway`.
