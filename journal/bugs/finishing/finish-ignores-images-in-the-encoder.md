# A run drained while its sender was still compressing images

**Found by** an independent tester (a model), with a sender on one core. After `finish`, the last images were final gaps,
`exclude_gaps` excluded them, and they were then acknowledged.

**Cause.** The frame count covered the reserved images, but the core did not have them yet, and told the registry that it was idle.

**Fix.** Each tick and each answer of the registry tells the core whether the intake holds frames. They count as work, so the sender opens
its next session, and keeps it open.

**Test.** `test_sender_with_a_reserved_frame_is_not_idle_after_a_finish`.
