# Repair takes the space of a sender that interleaves distant blocks

**Found by** an independent tester (a model), as a regression of [the fix for skipped frames](../finishing/reported-gaps-block-repair.md). The disks could
not hold both a repair and the run, and the sender paused. 61 of its 100 frames were then refused, and reported as gaps.

**Cause.** Unsent numbers below the highest saved one count as skipped. Until it sends them, such a sender looks like one that skips.

**Decision.** That fix stays. Without it, acknowledged frames keep one copy on nearly empty disks, and a second disk failure loses them.

**Test.** `test_repair_extrapolates_only_regular_skips[interleaved blocks]`, expected to fail.

**Later.** Fixed by [a declared reservation](../../decisions/repair-reservation.md), which predicts no skips (`test_paused_sender_keeps_the_rest_of_its_expected_count`).
