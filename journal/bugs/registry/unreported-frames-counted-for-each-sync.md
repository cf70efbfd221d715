# Each sync counted the unreported frames of every silent sender

**Found by** a run of the main job at full size, in which the registry answered nothing for four minutes after the loss of a failure domain.

**Cause.** Each sync of a receiver asked which unreported frames still lack a second copy, which is a pass over all receivers for each sender that has not reported since the loss.
Senders are silent above all while the coordinator is overloaded, so the overload raised the cost of each message. The larger part of that collapse was a scan of the same kind after each possible loss.

**Fix.** The timer makes that list five times a second, and an ended copy removes its frames from it. A loss is still counted at once, because status and drains rely on that.
With 192 receivers and one silent sender, a second has 10 passes in place of 980.

**Cost.** The repair of such a frame can start 0.2 s later, and status can show it for 0.2 s longer.

**Test.** `test_unreported_frames_of_a_silent_sender_are_not_counted_for_each_sync`.
