# A run stayed complete after refusing the frames of a replaced sender

**Found by** an independent tester (a model).

**Symptom.** A sender was paused, a second one filled a gap, and the run was finished. The first returned, its higher frames were refused,
and the run stayed complete.

**Cause.** [The earlier fix](../archive/refused-frames-of-returned-sender.md) stored only the latest session of each partition.

**Fix.** The finish stores every replaced session whose sender has not closed. If [only a timeout](../finishing/complete-while-sender-is-presumed-dead.md)
gave that sender up, a derived count is uncertain at once, unless a later sender has accepted a higher frame.

**Cost.** One id in the frame set's record for each such session.

**Test.** `test_replaced_sender_keeps_the_count_uncertain`.
