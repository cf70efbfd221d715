# Status advised a finish that had been requested already

**Found by** the simulation's long sweep. In seeds 700011125 and 700011464, the operator pasted the advice of "Sender lost" three or four times, without an effect.

**Cause.** The finish was stored, and waited about 10 s for another silent sender. The finding did not look at that.

**Fix.** While a finish is pending, and either a sender is open or the run has no partitions, the finding says to wait for it. A finish that waits for a partition still gets `--stopped-early`.

**Tests.** `test_lost_sender_gets_no_advice_to_finish_while_the_finish_waits_for_another_sender`.
