# Repair takes the space of a sender that is paused across a takeover

**Found by** a developer (a model), in a trial of [the fix for its skipped frames](takeover-forgets-skipped-frames.md), and shown on the
registry's state machine. It matters only if the disks cannot hold both the repair and the sender's expected frames.

**Cause.** Only its connection tells a paused sender from a dead one, and it has none to the next coordinator. After 10 s it is presumed dead,
and [its space](../clients/repair-takes-space-of-senders.md) is no longer reserved.

**Not tried.** Reserving the space of senders that are presumed dead. One whose host has lost power would then stop repair until an operator
finishes its run, and a second disk failure would lose saved frames.

**Test.** `test_repair_leaves_space_for_the_expected_frames_of_a_paused_sender[True]`, expected to fail.

**Later.** Fixed by [a declared reservation](../../decisions/repair-reservation.md), which reads no state of a sender (`test_paused_sender_keeps_the_rest_of_its_expected_count`).
