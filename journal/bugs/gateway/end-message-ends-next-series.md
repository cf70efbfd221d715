# After a gateway restart, an end message ended the next series

**Found by** an independent tester (a model). With two endpoints, repeated ids and a lag of 2.5 s, the last images of the second series were
stored in the run of the third.

**Cause.** A series expected one end message for each start message, and one if it had none. The second endpoint's end message therefore went
to the next series, which then did not wait for that endpoint's images.

**Fix.** A series without start messages takes an end message from each endpoint that is still in it, even after it has closed. A start
message also cancels an end message that its connection delivered before any image of the series, and prefers a series that is not dated
before it.

**Cost.** None known.

**Test.** `test_end_message_of_a_series_without_start_does_not_end_the_next_series`.
