# A delayed drop erased frames that were acknowledged after their release

**Found by** an independent tester (a model). Under `--keep hits --release`, the open sender sent discarded frames again while their
receivers could not reach the registry. When the partition healed, 32 of 99 were erased. All 99 were if both receivers restarted
between the repeat and the drop.

**Cause.** A receiver ignored the drop of a repeated record for only 10 s, and not after a restart. The registry kept the drop pending
although the sender had reported the frame again.

**Fix.** The 10 s count from the receiver's next sync with the registry. A report of a released frame cancels its pending drop on each
receiver that is down. Both receivers can be back before that report, so a new inventory stream also cancels a receiver's pending drops if
another failure domain is absent or lists the frame. Those copies then count as repeats, as after a takeover.

**Cost.** A stale copy can be restored, and its frame archived whole, after a late report or if two failure domains missed its release.

**Rejected.** A record of the repeat on disk changes the format. Cancelling every pending drop at a restart would restore each frame
that was released while one receiver was down.

**Tests.** `test_protection_of_a_repeat_counts_from_the_next_sync`, `test_restarted_holders_keep_a_repeat_that_preceded_its_drop` and
`tests/unit/registry/test_delayed_drops.py`.
