# Bursts of uneven frames caused resends without a fault

**Found by** [a trial past the user's load](../../measurements/main-job-on-busy-hosts.md#past-the-users-load): 16 senders, 192 receivers, and 2,200 frames of 1 kB to 30 MB at once every 2 s.
The senders resent 43% of the bytes after timeouts, where steady streams on the same hosts resent 0.7%. In `benchmarks.failover_model`, the resends also filled the buffer, and frames were refused.

**Cause.** A batch's timers started when the policy handed it to a stream. A burst takes about a second of the sender's own link, which all connections share, so a large batch took that long, while the
typical receiver had a small batch or none and kept the timeout short. In the model, most of the resent bytes followed a timeout at which neither host was paused and the batch was still arriving. Each resend
then lengthened the same queue. The suspension of the doubling in a short buffer was a second guess, and it is a minor cause: about a third of the bytes were resent under it.

**Fix.** Time on the sender's own link does not count against a receiver.

- At each tick, `TransferTracker` asks the kernel about the oldest unanswered batch of each receiver. That batch is in transit if the receiver's TCP lacks a part of it, has room, and has either
  acknowledged more or is waiting for this host. The timer of the pause starts when that ends. A hung process fills its window or has the whole batch, and a lost host acknowledges nothing, so neither is excused.
- The limit on a batch's age remains, for a receiver whose link trickles. It now also allows for the time that `LinkBacklog` gives for the sender's recent backlog.

| Rule | Extra bytes sent in the model, in 10 s | Refused, of 11,000 | Acknowledgment p99, s |
|---|---|---|---|
| Before | 50% | 22 | 3.4 |
| Receivers report their progress every 60 ms | 46% | 48 | 4.2 |
| That, and the age allows for the backlog | 11.5% | 0 | 1.9 |
| No timer runs for 1.5 times the backlog's delay, and nothing else | 6.5% | 0 | 1.7 |
| The kernel's counters count as answers, and the age allows for the backlog | 5.3% | 0 | 1.7 |
| **The same, but the timeouts are still learned from answers alone** | 4.3%; 2.6% over 40 s | 0 | 1.7 |

The model is `many-busy` with a burst of 2,200, a mean of 2.9 MB, a sigma of 1.3, stripes of one frame, links of 0.45 GB/s and a buffer of 5 s. That progress alone would suffice was a wrong guess: the limit on the age then
caused the same resends. Reports from receivers also cannot tell a pause of the sender's host from their own silence. The estimate of the backlog alone would delay each failover in an overload, when the bytes wait at the receivers.

With real processes in network namespaces, at a load average of 160 to 320:
`python -m benchmarks.scale_model --receiver-count 24 --domain-count 6 --receiver-rate 100e6 --sender-rate 45e6 --load 0.0167 --frame-size 1000 --max-frame-size 8000000 --burst-size 45 --stripe-size 1 --buffer-seconds 5 --seconds 60 --wedge-seconds 1 --worker-host-count 1 --buffer-pool 128MiB`.
A batch that is resent to a pair counts twice here.

| | Resent copies | Refused frames | Acknowledgment p99, s |
|---|---|---|---|
| Before | 154%, 167%, 151% | 0, 5, 7 | 4.7, 7.0, 6.5 |
| After | 2.6%, 2.5%, 2.5% | 0, 0, 0 | 1.4, 1.3, 1.2 |

A receiver that hung after eight stalls held a frame for 1.22, 0.91 and 0.77 s before, and for 1.00, 0.65 and 0.89 s after, in simultaneous pairs on that machine.

**Cost.** One `getsockopt` in each tick for each receiver with an unanswered batch. A receiver whose link trickles now keeps a batch for six timeouts, at least 0.75 s, where it kept it for one.

**What remains.** The sender cannot see the transfer of a forwarded copy, so those timeouts are most of the remaining resends, and only the budget bounds them. The kernel's counters are not read for frames that the
reader processes of a gateway send, nor on Linux before 5.4, which does not report the peer's window. The trial on many hosts was not repeated.

**Tests.** `test_bursts_of_uneven_frames_cost_less_than_two_percent_of_resent_bytes`, the last four of `test_failover.py`, `test_transfer_tracker.py`, and `test_tick_names_the_receiver_whose_batch_has_not_left_the_sender`.
