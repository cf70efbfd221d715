# A delayed drop erased frames that were acknowledged after their release

**Found by** an independent tester (a model). Under `--keep hits --release`, the open sender sent discarded frames again while their
receivers could not reach the registry. When the partition healed, 32 of 99 were erased. All 99 were if both receivers restarted
between the repeat and the drop.

**Cause.** A receiver ignored the drop of a repeated record for only 10 s, and not after a restart. The registry kept the drop pending
although the sender had reported the frame again.

**Fix.** The 10 s count from the receiver's next sync with the registry. A report of a released frame cancels its pending drop on each
receiver that is down.

**Cost.** A late report that is no repeat can restore a released frame from such a receiver, and the frame is then archived whole.

**Still open.** The repeat is erased if both receivers restart between it and the drop, and are back before the sender's report arrives.
That needs a record of the repeat on disk, which changes the format and was not attempted. Cancelling every pending drop at a restart
would restore each frame that was released while one receiver was down.

**Tests.** `test_protection_of_a_repeat_counts_from_the_next_sync` in `tests/unit/storage/test_drops.py`, and
`tests/unit/registry/test_delayed_drops.py`, whose second case is expected to fail.
