# Bursts of uneven frames caused resends without a fault

**Found by** [a trial past the user's load](../../measurements/main-job-on-busy-hosts.md#past-the-users-load): 16 senders, 192 receivers, and 2,200 frames of 1 kB to 30 MB at once every 2 s.
The senders resent 43% of the bytes after timeouts, where steady streams on the same hosts resent 0.7%. In `benchmarks.failover_model`, the resends also filled the buffer, and frames were refused.

**Cause.** A batch's timers started when the policy handed it to a stream. A burst takes about a second of the sender's own link, which all connections share, so a large batch took that long, while the
typical receiver had a small batch or none and kept the timeout short. In the model, most of the resent bytes followed a timeout at which neither host was paused and the batch was still arriving. Each resend
then lengthened the same queue. The suspension of the doubling in a short buffer was a second guess, and it is a minor cause: about a third of the bytes were resent under it.

**Fix.** Time on the sender's own link does not count against a receiver.

- At each tick, `TransferTracker` asks the kernel about the oldest unanswered batch of each receiver. That batch is in transit if the receiver's TCP lacks a part of it, has room, and has either
  acknowledged more or has all that the socket was given.
- The timer of the pause starts when that ends, but only while several transfers are slow at once, and for at most three times what `LinkBacklog` says that the link needs for the sender's recent backlog.
- The limit on a batch's age allows for that backlog too.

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
| The last rule of the table | 2.6%, 2.5%, 2.5% | 0, 0, 0 | 1.4, 1.3, 1.2 |
| With the limits below | 3.7%, 7.6%, 7.0% | 0, 0, 0 | 1.3, 1.6, 1.2 |

## The first version delayed real failovers

The model has no TCP, so it showed neither case.

**A hang.** The worst acknowledgment of `failover-700mb` rose from 0.15 s to between 0.20 and 0.25 s. The kernel of a stopped receiver goes on taking a batch of 9 MB for about 0.1 s, in steps of one delayed acknowledgment, as its buffer grows.
Each step restarted the timer. The connection's time at the limit of the window did not show all of those steps. Ignoring one advance after three idle ticks left 7 of 15 hangs slow, because several advances can follow each other.
Requiring several slow transfers gave 0.15 to 0.16 s in four runs, and 0.31 s in one on a contended host, against 0.15 to 0.17 s for 01c51ec2.

**No route.** An independent tester (a model) found that frames waited for 9 to 13 s, and were refused, when the sender's host had no route to four of six receivers, or its firewall dropped the packets. Such a socket has an open window and nothing
unacknowledged, which counted as a wait for this host. Only an empty socket counts now. The same tester's shared link of 2 Mbit/s led to the limit of three backlogs. The longest waits are now 0.2 to 0.3 s without a route, 0.3 to 1.2 s behind the firewall, and
0.3 to 0.9 s on the slow link, where they were 0.2 to 0.9 s before any of this.

**Cost.** One `getsockopt` in each tick for each receiver with an unanswered batch. If the links of several receivers trickle during a burst, they keep their batches for three times the length of that burst.

**What remains.** The sender cannot see the transfer of a forwarded copy, nor tell that the last transfer of a burst is slow through its own link. Those timeouts are the remaining resends, and only the budget bounds them. The kernel's counters are not read for frames that the
reader processes of a gateway send, nor on Linux before 5.4, which does not report the peer's window. The trial on many hosts was not repeated.

**Tests.** `test_bursts_of_uneven_frames_cost_less_than_two_percent_of_resent_bytes`, the tests of transfers and of the link's backlog in `test_failover.py`, `test_transfer_tracker.py`, and `test_tick_names_the_receiver_whose_batch_has_not_left_the_sender`.

**The steady rate is unchanged.** `send_image` at 1,100 images/s for 20 s ran alternately with 0.4.3 and with 0.4.4 on one 32-core VM. 0.4.4 held in three of three runs, and 0.4.3 in two; its first had a contended host, and carried 705/s.
The runs that held took 1.9 core-s for each GB in both versions.
