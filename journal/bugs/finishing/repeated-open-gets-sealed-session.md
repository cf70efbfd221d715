# A repeated `open_sender` returned a sender with a sealed session

**Found by** an independent tester (a model). After a timeout, the repeat succeeded while another client held the partition, and its frames failed.

**Cause.** A regression of [the cancellation](timed-out-open-holds-partition.md): the repeat reused the cancelled request key.

**Fix.** The repeat cancels the old key again and uses a new one. **Cost.** It waits for the seal of the cancelled session.

**Test.** `test_repeated_open_sender_refuses_a_held_partition`.
