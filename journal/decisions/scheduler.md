# One scheduler for a receiver's link and disk

## The problem

The controllers of [congestion-control.md](congestion-control.md) slowed five classes of traffic by one signal: the instantaneous
occupancy of the sender's whole buffer. That bought "no gap" by starving everything else.

- A burst that filled 30% of the buffer for 16 ms held repair at its minimum. At 20 MB/s, 74% of the records of an emptied disk still
  had one copy after 60 s, and a second disk fault 32 s later lost records.
- At 110% load, 1% of the whole wedges got a result during the stream. When one receiver lost CPU time, all served 3 MB/s.
- Link-bound at 90%, through a lost receiver, joining workers and a paused worker, the backlog grew in six runs of six.

The first step reported the minimum over one second and changed nothing else. Repair then ended in 2 s. It was a stopgap, because a
signal that is one second late cannot protect a buffer of one second.

Reno was no longer forced from then on. With 20 ms of round trip and 0.2% loss it had carried an eighth of BBR's rate; a configured
socket now carries 108 of 109 MB/s. On loopback BBR costs a fifth more receiver CPU ([tcp-tuning.md](../measurements/tcp-tuning.md)).

## The design

| Part | Why |
|---|---|
| A sender reports, to each receiver, the delay of that receiver's latest batch and the time to overflow | It covers both links, the disks and the CPU, and the wait for credit. At 4 GB/s the credit is 32 ms, so a signal measured inside the receiver would never see the queue |
| The receiver takes the minimum over 0.1 s | A burst starts with an empty queue, and one slow peer delays only some batches |
| Two gates on that delay: one for traffic beyond the reservations, one for everything | A closed gate means that frames are queued, so the bottleneck is not idle |
| A closure is a trial. If the delay does not fall in 3 s, it becomes the baseline | A slow sync, a blocking sender and overload all look like a queue. A measured minimum would drift upward under our own traffic |
| Reservations are credited by each arriving frame | They need no rate estimate, and make a blocking sender slow to the workers' rate |
| A window for each resource, for traffic beyond the reservations | It bounds what an open gate lets through in the 0.3 s that the signal lags |
| The link's window counts what the reader's TCP has not acknowledged, and shrinks when `tcpi_rtt` exceeds `tcpi_min_rtt` | This also works without a sender. A slow reader, a long path and random loss do not inflate the round trip, so they do not shrink it |

Rejected on paper:

- **A signal for each resource** (write latency, forwarding latency). It attributes better, but misses the wait for credit, and the
  forwarding latency includes the peer's disk.
- **A window of the delivered rate times a delay.** It collapses when every reader is slower than that delay.
- **`TCP_NOTSENT_LOWAT` in place of polling.** With 60 kB segments, the initial congestion window is half a frame, so it bounds nothing.
- **Aging among workers.** Tokens rise, so the oldest lease first cannot starve a later one for ever.

## In the model

`tests/unit/flow/model.py` is a fluid model of one receiver at 20 MB/s, 80 MB/s and 10 GB/s. It found these faults before any machine did.

| Fault | Effect | Change |
|---|---|---|
| A window grew whenever a reservation was unmet | After a suspension, 24 replies at once starved the frames: refusals at 90% | Removed |
| A window doubled in intervals without a report | Refusals at 30% load and 20 MB/s | No growth between reports; a gain of 0.1 beside ingest |
| Reserved bytes counted against the weight of a class | Workers' reads from disk got nothing beside repair | Service is counted for each queue, reserved bytes apart |
| The spare gate learned a baseline that reserved traffic had caused | Repair then pushed the sender to the second gate, and workers got 0.37 of 0.45 | The spare gate always closes first |
| A reservation of 0.25 for repair | It exceeds the spare inbound rate at 90%, and workers fell to 0.2 of 0.45 | 0.1 |

Shrinking only a window that is a third full, and shrinking by 0.8 instead of 0.7, both made the oscillation worse.
The model missed everything in the next section, because it has no packets, no loss and no shedding of wedges.

## On separate machines

`benchmarks.scale_model`: six four-core receivers capped at 80 MB/s, 1.1 MB frames, a 1 s buffer that refuses, 18 s wedges, BBR, CPython 3.11.
The network is tunnelled through the hosts' cores, with 60 kB packets and about 50 ms of queue each way. Trials ran side by side on
disjoint hosts, which differ: the same source gave a backlog trend of +13 and +3 in one round. `experiments/traced_receiver.py` gave the traces.

*Three failures* is `--seconds 180 --join-seconds 30 --early-host-count 1 --fault cut-receiver --fault-seconds 60 --pause-seconds 40`, at 180 MB/s.
*Short* is 70 s with 6 s wedges, a join at 10 s and the cut at 25 s. The trend is in wedges a minute, from one wedge time after the last fault.
The result delay runs from a wedge's last frame to its commit, and includes the wedge time. "Stolen" is the highest share of CPU time on any host.

### The versions

1. **Windows for everything, 0.125 s of allowance.** The natural delay at 90% was 0.12 s, so the gate flapped and the windows stayed below
   one frame: 72 of 80 MB/s. Reads from disk had no reservation, and the wedges of the lost receiver took up to 126 s. At 110%, the delay fell with
   each shed wedge, so no trial of a gate ever ended, and workers got a fifth of the ingest rate.
2. **0.18 s, a window that grows until the reservation is met, a reservation on an idle disk, and a detector of overload.** Worse at 90%. Windows
   reached 5 to 12 MB, both queues of a link filled, round trips were 90 ms, and 2% of the bytes were retransmitted. CUBIC and Reno were no better.
3. **Arriving frames pace the reservation, which bypasses the link's window.** One read for each frame is nearly a periodic source. This was the step that
   made workers keep up, and it removed three rules. But two long trials had gaps.
4. **The time to overflow comes from the mean delay.** It had come from the age of the oldest frame, and one frame that lingered for 20 s made the buffer look
   20 s deep. Two separate overflows no longer count as overload. The link's queue target rose from 10 to 20 ms, since the round trip jitters by that much on an idle link.
5. **No baseline hides an overflow.** Beside a host that lost 53% of its CPU time, a gate had learned 0.68 s of a 0.8 s buffer.

Since version 5, reads also stop yielding 10 s before the disks are full. That rule was tested only in the model.

### Every trial

| Version | Trial | Gaps | Acknowledgment p99, s | Backlog trend | Two copies, s | Result delay: median, maximum, s | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | Three failures, links | 0 | 0.29 | +12.8 | Not in 120 | 40, 168 | 10% |
| 1 | Three failures, disks | 0 | 0.29 | -0.9 | 103 | 19, 35 | 6% |
| 2 | Three failures, links | 97 | 1.43 | +10.4 | Not in 120 | 33, 59 | 16% |
| 2 | Short, links, BBR | 0 | 1.16 | +14.7 | Not in 45 | 10, 17 | 16% |
| 2 | Short, CUBIC | 0 | 1.49 | +29.4 | Not in 45 | 11, 25 | 2% |
| 2 | Short, Reno | 288 | 1.59 | +15.7 | Not in 45 | 11, 20 | 5% |
| 2 | Short | 0 | 1.02 | +12.9 | Not in 45 | 11, 23 | 38% |
| 2 | Short, on other hosts | 0 | 0.71 | +3.0 | Not in 45 | 8, 11 | 5% |
| 2 | Short, repair reserves 0.3 | 0 | 1.29 | +21.8 | Not in 45 | 9, 19 | 9% |
| 3 | Short | 0 | 0.57 | -1.4 | Not in 45 | 9, 15 | 19% |
| 3 | Short, 0.1 s of allowance | 0 | 0.68 | +2.8 | Not in 45 | 8, 13 | 15% |
| 3 | Short, repair reserves 0.3 | 0 | 1.22 | +11.8 | Not in 45 | 10, 17 | 24% |
| 3 | Three failures, links | 153 | 3.81 | -4.0 | Not in 120 | 29, 57 | 21% |
| 3 | The same | 98 | 1.37 | -0.6 | Not in 120 | 29, 60 | 26% |
| 3 | Three failures, disks | 0 | 0.32 | -6.8 | 102 | 20, 56 | 10% |
| 4 | Three failures, links | 0 | 0.54 | -2.8 | Not in 120 | 25, 60 | 11% |
| 4 | The same | 0 | 0.47 | -4.5 | Not in 120 | 25, 58 | 12% |
| 4 | The same | 439 | 1.53 | -5.8 | Not in 120 | 30, 68 | 53% |
| 4 | Three failures, disks | 0 | 0.30 | -6.5 | 106 | 20, 56 | 20% |
| 4 | 80% of what remains; one receiver is stopped half of the time | 0 | 0.22 | -1.1 | | 19, 21 | 25% |
| 4 | 80%; one link five times slower | 0 | 1.01 | +0.9 | | 20, 23 | 17% |
| 4 | 80%; one disk five times slower | 0 | 0.30 | 0.0 | | 18, 19 | 8% |
| 5 | Three failures, links | 0 | 0.58 | -3.1 | Not in 120 | 24, 58 | 16% |
| 5 | The same | 0 | 0.57 | -2.9 | Not in 120 | 24, 59 | 14% |
| 5 | The same | 0 | 0.58 | -2.3 | Not in 120 | 27, 60 | 22% |
| 5 | The same | 0 | 0.50 | -3.4 | Not in 120 | 25, 60 | 21% |
| 5 | The same | 0 | 0.42 | -5.0 | Not in 120 | 23, 58 | 8% |
| 5 | Three failures, disks | 0 | 0.30 | -8.0 | 104 | 21, 57 | 25% |
| 5 | The same | 0 | 0.30 | -1.8 | 104 | 19, 56 | 11% |
| 5 | The same | 0 | 0.30 | -0.9 | 105 | 19, 35 | 18% |
| 5 | Three failures at 80%, links; repair got 30 of 80 MB/s | 0 | 0.27 | -4.3 | Not in 120 | 21, 59 | 16% |
| 7 (below) | Three failures, links | 0 | 0.48 | -3.4 | Not in 120 | 24, 57 | 13% |
| 5 | 64 workers join a backlog of 50 s at 85%, links | 0 | 0.19 | -10.7 | | 61, 69 | 15% |
| 5, faster growth | The same | 0 | 0.43 | -13.1 | | 60, 68 | 23% |
| 5, faster growth | Three failures, links | 0 | 0.49 | -4.4 | Not in 120 | 23, 59 | 17% |

The maximum result delay of a three-failure trial is mostly the paused worker's wedge. The host with 53% stolen time was replaced before version 5,
so no trial shows what that version does beside such a host. One round did not start, because a module was missing, and one was stopped after 20 s.

"Faster growth" raised a window by a share of the bytes in flight instead of its size. It took the backlog from 46% to 55% of the spare link, but doubled
the tail latency and failed three tests of the model at 20 MB/s, so it was not kept.

At 110% load, for 180 s. A wedge is *due* if its last frame came at least 18 s before the end.

| Version | Capped | Whole wedges | With a result in the stream: of the whole, of the due | Backlog trend | Result delay, s | Stolen |
|---|---|---|---|---|---|---|
| 1 | Links | | The run was not complete 120 s after the stream | | | |
| 2 | Links | 79.6% | 84%, 93% | +2.7 | 27, 36 | 6% |
| 2 | Disks | 90.7% | 89%, 99% | -1.7 | 19, 24 | 20% |
| 3 | Links | 83.8% | 86%, 96% | 0.0 | 25, 28 | 32% |
| 5 | Links | 83.8% | 86%, 96% | +2.1 | 24, 30 | 16% |
| 5 | Links | 83.8% | 85%, 95% | +2.1 | 24, 29 | 7% |
| 5 | Links | 83.1% | 86%, 95% | +2.5 | 24, 30 | 9% |
| 5 | Disks | 91.0% | 89%, 99% | -1.0 | 20, 25 | 11% |
| 7 (below) | Links | 82.9% | 84%, 94% | +3.3 | 26, 31 | 10% |

24 two-core receivers capped at 20 MB/s, one sender, the three failures:

| Version | Capped | Load | Gaps | Backlog trend | Two copies, s | Result delay, s | Stolen |
|---|---|---|---|---|---|---|---|
| 3 | Links | 90% | 7,635 | +4.5 | 120 | 37, 63 | 15% |
| 4 | Links | 80% | 3,961 | +0.3 | 120 | 34, 62 | 17% |
| 5 | Links, with a 4 s buffer | 90% | 2,471 | +30.2 | Not in 120 | 78, 102 | 22% |
| 4 | Disks | 90% | 0 | -2.8 | 38 | 19, 36 | 12% |
| 5 | Disks | 90% | 0 | -3.3 | 38 | 19, 36 | 16% |

With capped links, frames were refused from the first seconds, before the fault and with a quarter of the reads, so sharing is not the cause. A guess that was not tested:
such a link queues one frame, or 17 packets, for 26 connections, and loses too many. Raw TCP was not measured there, nor were four senders.

MTU 1500, 0.1% loss, links of 40 MB/s. Raw TCP carried 84 MB/s through five receivers, with the same copies and reads, in 40 transfers at a time.
A receiver is cut off at 90% of that. **It does not hold.**

| Version | Trial | Gaps | Backlog trend | Two copies | Result delay, s | Stolen |
|---|---|---|---|---|---|---|
| 5 | 180 s, cut at 60 s | 835 | +0.7 | Not in 120 s | 21, 26 | 9% |
| 5 | The same | 786 | +0.7 | 120 s | 21, 25 | 7% |
| 6 | 150 s, cut at 40 s | 552 | +7.6 | Not in 110 s | 40, 53 | 12% |
| 6 | No fault, 130% load: 59% of the wedges whole, 93% of the due ones with a result | 6,458 | +1.4 | | 25, 32 | 11% |

In version 5, single late batches counted as overflows, so reads stopped yielding after four gaps. Version 6 reports the buffer's occupancy for that.
It then lost no frame for 45 s, while workers got 30 of 76 MB/s, until two real overflows ended the yielding for 120 s. Version 7 tries again after 60 s.
With 15 or 30 s, workers fell to 85% of the ingest rate in the model's overload.

### On one machine

Time to two copies after a disk is emptied, at 20 MB/s, alternately: 1.09, 0.89 and 0.86 s under bursts; 1.09, 0.86 and 1.31 s under a steady sender.

`join-storm` at 1.0 GB/s on an 8-core VM, with etcd on the frames' disk (version 3): no gap, and an acknowledgment p99 of 0.29, 0.23 and 0.27 s in the storm.
Connect and claim took 0.37, 0.25 and 0.37 s at p99. Before, they were 3.1 to 6.2 s and 0.7 to 3.6 s, on 32-core VMs.

## Repair, overload and the outbound link

Four faults were left: repair got 11 MB/s of a full link, overload left 83% of the wedges whole, a false overload refused frames on a lossy
link, and 24 slow links refused frames. The hosts are new ones of the same kind, with two-core worker hosts.

### What raw TCP carries

A plain program sent each frame open-loop to a primary, from there to a second receiver, and then to a worker host. It has one connection
for each pair, no disk and no balancing. Each figure is one run of 10 to 12 s, and frames still in flight at its end lower it by about 2%.

| Links | Roofline | Offered: carried, MB/s | Latency p99, s |
|---|---|---|---|
| 5 of 80 MB/s | 200 | 180: 176; 190: 186; 196: 189; 220: 190 | 1.5; 0.7; 0.7; 2.0 |
| 24 of 20 MB/s | 240 | 144: 142; 192: 186 | 0.7; 1.6 |
| The same with 9 kB packets | 240 | 192: 188; 216: 185 | 0.5; 1.9 |
| 5 of 40 MB/s, MTU 1500, 0.1% loss | 100 | 70: 68; 80: 74; 90: 74 | 3.7; 3.0; 4.1 |
| 5 of 20 MB/s, the same, 550 kB frames | 50 | 40: 39; 44: 38; 56: 38 | 0.6; 4.8; 6.9 |

So **24 links of 20 MB/s are a limit of the network**: a 1 s buffer would overflow at 80% with raw TCP too. One connection had retransmitted a
fifth of its bytes. The guess that a stripe goes to one link was wrong, because frames of 1.1 MB have a stripe each. The lossy links carried
74 MB/s on these hosts, not 84, so their trials below offer 66.6 unless stated. Their MTU was that of a route.

### The causes

| Cause | Evidence | Change |
|---|---|---|
| **The sender blamed a late forwarded copy on its target.** When a primary's outbound link was full, every other receiver looked behind, and that primary got still more | Episodes of 10 to 20 s in which one receiver took 44 to 46 MB/s as a primary, where 40 fills its link, and another 28. This change alone took overload from 82.9% to 87.3%, and ended the episodes | [The sender's flow control](sender-flow-control.md#the-outbound-link) |
| On a full link no window opens, so repair had only its fixed reservation | Windows at their minimum in every trace, and 11 MB/s where the reservation is 9 | A reservation rises in proportion as the sender's queue falls: a proportional controller without state. Repair has one for each direction |
| After an overflow, a broken wedge was sent only while less than a quarter of the pending frames were in flight. It filled the buffer for up to 20 s, and any second overflow in that time counted as overload | From the code. No trial isolates it | One limit, half of a full buffer, for all frames. Overload needs a buffer above 90% for 3 s, with no break of 2 s |

### Every trial

*Short* is now 80 s with 12 s wedges and the cut at 20 s, so repair has 50 s. Its backlog is still filling, so it shows a higher trend than a long trial.
*Limits* are the queue shares below which the reservations of repair and of workers rise. The *gate* is the share above which all of them stop.

| Variant | Trial | Gaps | Backlog trend | Repair, MB/s | Result delay, s | Stolen |
|---|---|---|---|---|---|---|
| Version 7 | Short | 0 | +13.1 | 9 | 15, 24 | 23% |
| Version 7 | Three failures | 0 | -2.1 | 12 | 25, 56 | 3% |
| Version 7 | The same | 0 | -4.1 | 12 | 21, 57 | 2% |
| Limits on the delay: 0.4, 0.25 | Short | 0 | +24.4 | 25 | 18, 26 | 6% |
| 0.45, 0.2; gate 0.55 | Short | 0 | +15.2 | 26 | 15, 20 | 5% |
| 0.3, 0.2; gate 0.55 | Short | 0 | +1.6 | 22 | 13, 15 | 12% |
| The same, one stream to each receiver | Short | 0 | +3.5 | 15 | 14, 17 | 36% |
| The same, 1.7 MB of replies in flight | Short | 0 | +28.4 | 23 | 19, 29 | 4% |
| The same, 600 kB socket buffers | Short | 0 | +23.2 | 15 | 14, 27 | 13% |
| 0.3, 0.2; the gate ignores the latest batch | Short | 0 | +11.4 | 20 | 15, 18 | 15% |
| The same, 0.15 s of unused reservation | Short | **8** | +18.1 | 11 | 14, 32 | 31% |
| That, and gate 0.5 | Short | **31** | +10.5 | 13 | 14, 23 | 5% |
| The first of these three, with 0.25 s in flight at most | Short, twice | 0, 0 | +0.7, +3.7 | 18, 13 | 13, 14; 14, 16 | 20%, 17% |
| With 0.18 s | Short | 0 | +22.4 | 8 | 17, 28 | 2% |
| Limits on the occupancy too: 0.37, 0.28 | Short, four times | 0 | +2.6, +7.6, +2.7, +5.9 | 23, 21, 24, 22 | 13 to 14, 15 to 17 | 5%, 7%, 11%, 3% |
| The same, gate 0.5 | Short, four times | 0 | +3.5, +4.0, +4.7, +4.5 | 18, 20, 18, 21 | 13 to 14, 16 to 17 | 20%, 9%, 6%, 6% |
| 0.31, 0.22 | Three failures, three times | 0 | -1.5, +2.9, 0.0 | 20, 16, 17 | 21 to 24, 49 to 55 | 6%, 4%, 9% |
| 0.36, 0.27 | Three failures | 0 | +5.3 | 18 | 26, 50 | 5% |
| 0.31, 0.22 | Three failures, disks | 0 | -2.0 | 39; two copies after 102 s | 20, 48 | 8% |
| **0.31, 0.22, and the outbound link (version 8)** | Three failures | 0 | -2.6 | 24 | 20, 49 | 8% |
| Version 8 | The same; a registry host was lost too | 0 | -2.7 | 22 | 20, 55 | 9% |
| Version 8 | The same | 0 | -3.5 | 22 | 22, 49 | 7% |
| Version 8 | Three failures, disks | 0 | -0.3 | 39; two copies after 102 s | 20, 48 | 11% |
| Version 8 with 0.36, 0.27 | Three failures, three times | 0 | -1.6, -2.0, -1.9 | 27, 26, 26 | 20 to 21, 49 | 7%, 2%, 4% |
| Version 8 | Three failures | 0 | -4.6 | 23 | 22, 58 | 3% |
| Version 8 | Three failures in 240 s | 0 | -1.4 | 24; two copies after 158 s | 19, 49 | 3% |
| Version 8 | 80% for 90 s; one receiver is stopped half of the time | 0 | -0.4 | | 18, 18 | 5% |
| Version 8 | The same; one link five times slower | 0 | **+8.6** | | 22, 25 | 11% |
| Version 8 | The same; one disk five times slower | 0 | +0.4 | | 18, 19 | 8% |
| Version 8 | 64 workers join a backlog of 50 s at 85%, and get 88% of the spare link | 0 | -28.6 | | 56, 70 | 9% |

Of the trials on links of 180 s or less, only one short one had two copies by its end. The limits 0.36 and 0.27 repair 4 MB/s faster, but leave less of the
buffer for a stall, and in the model they take up to 4% of the reads from workers. They were not kept. The first three trials of version 8 still had the
limit by latency that is described below, which acts only after an overflow.

At 110% load:

| Variant | Capped | Seconds | Whole wedges | With a result in the stream: of the whole, of the due | Backlog trend | Result delay, s | Stolen |
|---|---|---|---|---|---|---|---|
| Version 7 | Links | 70, 6 s wedges | 84.5% | 75%, 82% | +6.1 | 14, 22 | 7% |
| Half of the buffer in flight; overload retried after 15 s | Links | The same | 85.1% | 71%, 78% | +14.5 | 17, 21 | 13% |
| A quarter in flight | Links | 80, 6 s wedges | 86.5% | 84%, 92% | +0.6 | 13, 15 | 2% |
| 0.18 in flight | Links | The same | 86.5% | 85%, 92% | -6.3 | 12, 15 | 12% |
| Four unloaded latencies, from a quarter to a half | Links | 180 | 83.6% | 86%, 96% | +0.3 | 24, 28 | 17% |
| Three | Links | 180 | 82.9% | 86%, 96% | +1.5 | 24, 28 | 20% |
| Three, and the outbound link | Links | 180 | 87.3% | 87%, 97% | 0.0 | 24, 26 | 12% |
| The same | Disks | 180 | 89.6% | 89%, 99% | -2.6 | 21, 28 | 18% |
| **Version 8**: half, and the outbound link | Links | 180 | 87.3% | 87%, 97% | +0.9 | 24, 27 | 8% |
| Version 8 | Disks | 180 | 90.0% | 89%, 99% | -1.9 | 20, 26 | 2% |

A small limit on the frames in flight had only hidden the wrong blame, and it starved the lossy link. The limit by latency was removed again.

Lossy links, with a receiver cut off:

| Variant | Trial | Gaps | Backlog trend | Repair, MB/s | Result delay, s | Stolen |
|---|---|---|---|---|---|---|
| 0.4, 0.25 | Short, 75.6 MB/s | 159 | +15.3 | 4 | 29, 44 | 4% |
| 0.3, 0.2; gate 0.55 | Short | 35 | +11.0 | 5 | 20, 29 | 26% |
| The gate ignores the latest batch | Short | 62 | +4.8 | 6 | 14, 26 | 21% |
| The same, 0.25 s in flight at most | Short | 202 | +6.1 | 5 | 19, 27 | 28% |
| 0.37, 0.28 | Short | 0 | +9.0 | 6 | 14, 27 | 17% |
| Version 7 | Short | 0 | +2.7 | 4 | 15, 25 | 28% |
| 0.31, 0.22 | 180 s | 57 | -0.4 | 7 | 20, 30 | 22% |
| **Version 8** | 180 s | 0 | +0.3 | 11 | 19, 20 | 5% |

One trial of version 7 did not start, because the previous registry was still running.

24 receivers:

| Variant | Trial | Gaps | Backlog trend | Two copies, s | Result delay, s | Stolen |
|---|---|---|---|---|---|---|
| Version 7 | 20 MB/s, one sender, 80%, 30 s without a fault | 597 | +9.1 | | 17, 21 | 8% |
| 0.3, 0.2; gate 0.55 | 80 MB/s, four senders, 90%, short | 0 | +41, of 450 a minute | 43 | 15, 18 | 29% |
| Version 8 | The same, three failures; one of 16 worker hosts was missing | 0 | **+61** | Not in 120; 37 MB/s | 44, 60 | 11% |

`benchmarks.shift` with three runs of 35 s at 160 MB/s, on an eight-core VM, refused no frame with version 8, twice. The backlog's trend was -0.5 and -0.6, and
two copies took 19 and 21 s.

## One slow link, and the end of an overload

**The candidate below is not in the product**, because two of four controls were worse with its rules. `git apply experiments/slow_receiver_and_retrial.patch` adds it, with its tests.

These trials ran on **one busy machine** with 32 cores, as network namespaces, at a quarter of the scale: `--receiver-rate 20e6 --frame-size 275000
--buffer-pool 512MiB`, with the data on tmpfs. To keep the proportions, a copy of the source had a stripe for each frame, a quarter of the read block and
window sizes, and link queues of 128 kB and 45 ms. Each host was a process session of its own, so that the kernel shared the CPU by host. Up to four trials ran side by side,
at about 1.5 cores each. The load average is that at the start. Version 7 is commit 6b62244. Six trials were stopped early, all with full buffers or delays far above those below:
two had stripes of 16 frames, and four got too little CPU time.

### The slow link

It was no regression: the backlog grows with version 7 too. The slow receiver's outbound link carries one forwarded copy and one read for each frame that it
takes as a primary, and the sender keeps that link full. Its delay is then 0.4 s while the sender's buffer is a tenth full. Two rules mistook that delay for the sender's:

- It suspended all reads for about half of the time. Forwarding then had the link, so the receiver took more frames than it could serve.
  **The occupancy rule** suspends reservations only while the buffer is at least a quarter full.
- It kept the reservation at 1.05, which drains a queue of reads by only 5% of a slow link. In the candidate, the reservation follows the sender's **mean delay**.

More than 100 reads waited there, and a worker asks for the other copy only after 5 s. That explains a backlog that rises from 27 to about 35 wedges.
The *candidate* has both changes, and the retrial of the next section. *Immediate misses* answered a request for frames that the receiver lacks without queueing it.
That showed no gain in one trial, and was not kept.

| Variant, `--fault slow-link --load 0.8 --seconds 90` | Gaps | Time with reads suspended | Backlog trend | Result delay, s | Acknowledgment p99, s | Load average |
|---|---|---|---|---|---|---|
| Version 7 | 147 | 42% | +5.6 | 23, 34 | 1.6 | 202 |
| Version 7 | 0 | 28% | +3.5 | 20, 23 | 0.6 | 153 |
| Version 8 | 11 | 46% | +7.4 | 22, 30 | 1.2 | 202 |
| Version 8 | 0 | 60% | +5.9 | 23, 26 | 0.8 | 306 |
| Version 8 | 0 | 66% | +6.3 | 24, 31 | 1.1 | 166 |
| Occupancy rule | 0 | 3% | -0.3 | 19, 21 | 0.9 | 155 |
| Occupancy rule | 0 | 11% | +8.6 | 21, 25 | 1.1 | 306 |
| Occupancy rule, immediate misses | 0 | 7% | -2.5 | 19, 25 | 1.2 | 155 |
| Candidate | 0 | 0% | -0.5 | 19, 20 | 0.9 | 155 |
| Candidate | 0 | 1% | +0.3 | 19, 20 | 0.9 | 155 |
| Candidate | 0 | 0% | -0.2 | 19, 20 | 0.8 | 153 |
| Candidate | 0 | 25% | +3.5 | 20, 25 | 1.2 | 171 |

### The end of an overload

The model reproduces it when a backlog and repair are waiting. In the candidate, a sender reports the share of its recent frames that it refused, and reads yield again when
that share has fallen to a third of its peak. The table has the frames that the model refused in 70 s, after 10 s of overload, at 80 MB/s.

| Bottleneck | Load: during, after | Version 8 | Half of the peak, time constant 2 s | **A third, 4 s** |
|---|---|---|---|---|
| Link | 130%, 95% | 18 | 1 | 4 |
| Link | 130%, 98% | 142 | 4 | 147 |
| Link | 110%, 95% | | | 148 |
| Link | 110%, 98% | | | 99 |
| Disk | 130%, 90% | 19 | 2 | 7 |
| Disk | 130%, 95% | 103 | 2 | 18 |
| Disk | 110%, 95% | | | 39 |
| CPU | 150%, 80% | 132 | 8 | 23 |
| CPU | 150%, 92% | 292 | 21 | 292 |
| CPU | 110%, 80% | | | 16 |
| CPU | 110%, 92% | | | 333 |

The faster variant is better here, but the refused share of a real overload varies. Replaying the gaps by second of the two noisiest trials at 110% gave it three and four
needless retrials in 110 s, and the slower variant none in four trials. Real processes did not reproduce the fault: at 92% with a receiver cut off, all links were capped at 60% for 7 s.
Version 8 and the candidate refused 429 and 486 frames, in one trial each, and none later than 3 s after the links had recovered.

### Controls

Each two rows ran at the same time.

| Variant, three failures at 90% | Gaps | Read from disk | Backlog trend | Result delay, s | Acknowledgment p99, s | Load average |
|---|---|---|---|---|---|---|
| Version 8 | 897 | 22% | +13.7 | 49, 63 | 2.1 | 222 |
| Occupancy rule | 406 | 70% | +45.5 | 90, 110 | 2.2 | 222 |
| Version 8 | 0 | 9% | -1.2 | 20, 35 | 0.6 | 155 |
| Candidate | 0 | 9% | -1.4 | 19, 35 | 0.5 | 155 |
| Version 8 | 11 | 8% | +3.1 | 24, 44 | 1.2 | 61 |
| Candidate | 2 | 8% | +4.1 | 23, 40 | 0.9 | 61 |
| Version 8 | 3 | 11% | +11.3 | 36, 77 | 1.1 | 167 |
| Candidate | 26 | 18% | +36.8 | 47, 96 | 1.3 | 167 |

Only the second pair had enough CPU time to hold, and the versions were equal there and in the third. In the first and the last, the backlog grew three times as fast with the
new rules, and the longest pause between grants and commits was 8 s instead of 4. That may be chance or an effect of the rules when CPU time is short. The cause was not found.

| Variant, `--load 1.1 --seconds 110` | Whole wedges | Of the due, with a result | Backlog trend | Result delay, s | Acknowledgment p99, s | Load average |
|---|---|---|---|---|---|---|
| Version 8 | 79.9% | 93% | -1.4 | 23, 31 | 2.3 | 205 |
| Occupancy rule, immediate misses | 76.9% | 91% | -6.2 | 26, 34 | 2.5 | 205 |
| Version 8 | 87.1% | 96% | -3.4 | 22, 24 | 2.1 | 61 |
| Candidate | 87.1% | 96% | -2.5 | 21, 25 | 2.0 | 61 |
| Version 8 | 86.0% | 94% | +1.6 | 22, 26 | 2.1 | 180 |
| Candidate | 85.2% | 96% | -0.4 | 22, 26 | 1.8 | 180 |

The variants before the candidate had the faster retrial.

## Open

- **24 receivers on full links do not hold 90%.** With four senders no frame is refused, but after the cut workers read 720 of 828 MB/s. The buffers stand at 35%,
  and the gate is closed 15% of the time. Raw TCP was not measured on 24 links of 80 MB/s, and version 8 was not run with one sender or on links of 20 MB/s.
- **Beside a link that is five times slower, the backlog rises** from 27 to about 35 wedges. The candidate above held in three of four trials, and needs the three failures on idle machines.
- **Repair on a full link gets 22 to 24 of the spare 40 MB/s**, and repair and the backlog together 66% to 78%. What was lost in one minute takes 158 s.
- **After a real overload of 3 s, reads stop yielding** until the buffer has been below 90% for 2 s, or for a minute. If only the reads keep it full, that
  refuses frames which yielding would save. A retrial after 15 or 30 s cost the workers a fifth of their reads or more in the model's overload. The candidate ends it early in the model,
  but only after a severe overload.
- The lossy link held once, on quieter hosts than before, and at 66.6 MB/s. Version 7 had no gap in one short trial at that rate either.
- In overload on capped links, reads cost 2 points of whole wedges.
- The receiver that repairs has no signal of its own for its inbound link, only the sender's delay.
