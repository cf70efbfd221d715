# Repair takes the space of a paused sender without an expected frame count

**Found by** an independent tester (a model): after a pause of 25 s, during which a receiver was retired, 56 of 110 frames were saved.
The others were refused with "the disk is full".

**Cause.** Without an expected count, repair leaves 20 s at the present rate, which falls to zero within 10 s of a pause.

**Failed attempt.** The rate at the sender's last report was reserved if it fitted. In the tester's case it did not fit on one receiver,
and again 56 frames were saved. Reserving it unconditionally would let a sender that pauses after a burst stop repair for as long as it
stays connected, as [another estimate](../receivers/small-frames-block-repair.md) did, which lost saved frames. So the second copy has priority.

**Workaround.** Give the run an `expected_frame_count`.

**Test.** `test_repair_leaves_space_for_a_paused_sender_without_an_expected_count` in `tests/unit/registry/test_repair_progress.py` is expected to fail.

**Later.** Fixed by [a declared reservation](../../decisions/repair-reservation.md), which keeps a tenth for a run without a count (`test_paused_sender_without_a_count_keeps_the_headroom`).
