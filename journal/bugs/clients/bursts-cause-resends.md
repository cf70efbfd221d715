# Bursts of uneven frames cause resends without a fault

**Open. Found by** [a trial past the user's load](../../measurements/main-job-on-busy-hosts.md#past-the-users-load): 16 senders, 192 receivers, and 2,200 frames of 1 kB to 30 MB at once every 2 s.
The senders resent 43% of the bytes after timeouts, where steady streams on the same hosts resent 0.7%. There was no gap. The trial was not run on an earlier version, so it is not known whether that had the bug.

**The model shows it.** `benchmarks.failover_model` with `many-busy`, a burst of 2,200, a mean of 2.9 MB, a sigma of 1.3, stripes of one frame, links of 0.45 GB/s and a buffer of 5 s resends 50% in 10 s, and refuses 22 of 11,000 frames.
An eighth of that cluster resends 3.4% and refuses none.

**The likely cause**, from reading only: a burst takes 400 MB of a buffer of 1 GB, and about a second of the sender's own link. The overdue batches then exceed half of the free buffer, so the policy stops doubling its timeouts,
and each resend lengthens the queue on the link that made the batch late. Time that a batch waits for the sender's own link should not count against a receiver. No fix has been tried.

**Test.** `test_bursts_of_uneven_frames_cost_less_than_two_percent_of_resent_bytes` is expected to fail.
