# The simulation took an unreachable result for a known loss

**Found by** the long sweep. Seeds 500300514 and 500300728 of [the long sweep](../../measurements/sweep-after-the-redesign.md) failed: status called a run complete, although every copy of a result was corrupt, and it had listed that result before.

**Cause.** A second reader (a model) followed both traces. Status had said "Data unreachable", and had named the receiver that was away. That receiver then returned, and its inventory listed the copy. In the first seed, it repeated a call from
before the corruption, and its next call removed the copy. In the second, it had been down during the corruption, and nothing had read the copy. A coordinator gets the same messages from a receiver with an intact copy, for which "complete" is right.
Status warned "One copy" meanwhile, and listed the loss again at the calls 0.2 s and 1.1 s later. So the product is right, and the oracle's rule that a listed loss stays known was wrong.

**Fix.** The oracle follows the inventories that are delivered to coordinators. A listed loss stays known unless a stream that lists a copy has delivered a message since that status call was sent. Nothing else is excused.

**Tests.** `test_loss_is_listed_again_after_a_receiver_has_returned_with_a_corrupt_copy`. Among the first 400 seeds of finishing, the old and the new oracle catch the mutation `trust_uncounted_copies` in the same nine.
