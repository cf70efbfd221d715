# The cost of a wedge in the registry

## The problem

A wedge took four calls to the coordinator (claim, renewal, permit, commit), three of which waited for etcd, and two synced writes of its result.
One coordinator committed about 3,000 wedges a second in a benchmark that omitted the permit. The goals were 10,000 commits a second with 10,000
slots at a claim p99 of 250 ms, and a registry that is a small part of the servers' CPU time at 1,500 wedges a second.

At 1,500 wedges a second the registry now takes 0.85 to 1.2 ms of CPU a wedge. The rate of the first goal is reached only with fast wedges, which share claims.
With 10,000 slots that each take one wedge at a time, that goal is missed: the rate has about doubled.

Unless a figure says otherwise, it is from an idle VM with 32 AMD EPYC cores and CPython 3.11.

## The roofline

| Resource | Unit cost | Limit |
|---|---|---|
| The coordinator's one core | About 0.7 µs for each Python call of the state machine, with its body | 100 µs a wedge at 10,000 a second, with sockets and etcd's client |
| One etcd transaction | 2.2 ms of latency, 4.3 ms of CPU over three members, and 1.6 ms in the coordinator | Back to back, transactions take about two cores, whatever they hold |
| One etcd operation | About 0.1 ms of CPU over three members, estimated from the runs of `wedge-cost` below | A wedge has three: the grant, the commit, and the deletion after packing |

So the number of transactions sets the cost at moderate rates, and the number of Python calls sets the highest rate.

## Decisions

**A result of at most 1,024 bytes is inline.** It is a field of the wedge's record, so it is durable exactly when its acceptance is, and packing
moves it with that record. The other option was to write the results as ordinary objects when their part is packed. That would keep them releasable, but
it adds a second kind of write to each packing job, and a state in which a result is in both places. The price of the choice is that inline results are never
released: at most 1 kB a wedge in each copy of a part, beside the 1.6 kB of its frame table, which is not released either.

Only the holder may commit inline, because the worker credential could otherwise choose the bytes of another worker's result. Past 64 MiB in etcd, the reply
is the ordinary permit, so the fallback costs no further round trip and no further message type.

After the loss of the registry, a dump returns inline results like any other. Without a dump, no result was ever restored, because only the registry knew
which were accepted. But the bytes of a stored result are then in `unassigned-*.tar`, and those of an inline result that was not packed yet are gone.

**A claim takes several wedges, and each keeps its own lease.** The first share rule, ready wedges divided by workers, left a remainder: four waiting workers got 3, 3, 2 and 1 of 12 wedges.
It now counts the leased wedges too. With more workers than wedges that share is 1, which ended all batching just when 400 workers joined. A floor of a quarter of
the request, 25 ms of work, cut the median time to a result in that phase of `benchmarks.tail_latency` from 294 to 82 ms (one trial each, load average 60).

**An unstarted lease is no failure.** The coordinator learns of a start from the first renewal. A wedge that kills its worker sooner would then never be shown as failing.
So a wedge that has lost any lease is granted alone, and is thereby the first of its claim, which always counts as started.

**Requests on which nobody blocks are deferrable.** A general minimum interval between transactions was rejected, because a program that claims and commits in series would wait for it twice a wedge.

**The timers of workers scale with open claims, not only with connections.** 10,000 slots on 500 connections queued for over 0.75 s. Each worker then took its route for dead, connected again
and repeated its calls, the receivers timed out behind those connections, and the coordinator did not recover within a minute. With the scaled timers the same overload only queues.

## What each change gains

The state machine alone (`python -m benchmarks.scale.state_machine commits`), with the reports of 100 frames a wedge, one renewal a claim, and packing. Each row adds to the one before. One run each.

| Protocol | Options | µs a wedge |
|---|---|---|
| Four calls, and a stored result | `--no-is-inline --no-is-combined` | 160 |
| An inline result | `--no-is-combined` | 113 |
| The renewal and the commit in one message | | 100 |
| Twenty slots in that message, which real workers do only for renewals | `--slots-per-message 20` | 71 |
| Instead, 16 wedges in a claim | `--slot-count 12 --wedge-count 16` | 60 |

All rows include cheaper grants. A whole wedge needs no bitmap, where each grant built five, and its table is a slice of a chunk or of a cached part. Measured side by side at a load average of 200,
that and smaller savings cut the second row from 279 to 191 µs, and the last from 138 to 84.

Deferral, with a real sender at 150,000 frames a second and twelve lightweight slots (`python -m benchmarks.scale wedge-cost`). The first two rows are one run each on the same VM.

| `DEFERRAL_SECONDS` | Transactions a second | Three coordinators, µs a wedge | Three etcd members, µs a wedge | Commit p99 |
|---|---|---|---|---|
| 0 | 248 | 410 | 950 | 16 ms |
| 0.02 | 63 | 293 | 561 | 34 ms |
| 0.02, two later runs on another VM | 112, 156 | 397, 409 | 796, 817 | 29, 32 ms |
| 0.02, on a VM with a load average of 25 | 51 | 256 | 399 | 66 ms |

So the gain is between a tenth and over a third. I did not find the cause of the spread. A claim that finds a wedge at once is not deferrable, and I suspect that such claims can keep each other going.
For 20 kB frames, the idle VMs' figures are 0.43 to 0.61 core-s for each GB, with the idle cost of the six processes.

All changes together, with a real registry (`python -m benchmarks.scale NAME`). Each run is listed.

| Name | Slots and wedge time | Commits a second | Claim p99, s | First claim p99 of the joining slots, s |
|---|---|---|---|---|
| `10000-slots` | 10,000; 0.85 s | 5,316; 5,580; 6,652 | 1.8; 1.9; 1.6 | 1.5; 1.1; 1.1 |
| `10000-slower-slots` | 10,000; 2.2 s | 4,180; 4,394 | 0.71; 0.21 | 0.21; 0.16 |
| `fast-wedges` | 200; 4 ms | 13,680; 17,250 | 0.34; 0.31 | 0.20; 0.17 |

No lease was lost. The first version of this benchmark also read the frames, and measured a receiver: all slots read one stripe of 1,024 tiny frames at a time, with a p99 of 3.9 s.

## What did not help

| Attempt | Result |
|---|---|
| Hold a worker's claims and commits for up to 80 ms, so that they share packets (`experiments/held_worker_calls.patch`) | 6,231 against 6,017 commits a second, which is within the noise. A saturated coordinator already reads and answers many calls at once |
| 100 slots on each connection in place of 20 | 7,168 commits a second. That is about what any sharing of packets can gain |
| Prefetching claims, and claims inside `UpdateLeases` | Built, and removed without a caller: a slot claims only when it is free, and such a claim must be able to wait |
| CPython 3.13 from conda-forge | 95 and 118 µs against 91 and 124, side by side on a loaded machine |
| Blocking gRPC in place of `grpc.aio`; the etcd leader in place of a follower | 2.09 against 2.17 ms a transaction; 2.17 against 2.44 ms |
| Copying rows as 16 plain bytes | No faster than NumPy's structured copy |
| Garbage collection, which I expected to matter | 0.3% of the coordinator's time |

## What remains

With one wedge a claim, the profile is flat: 144 Python calls a wedge. The claim takes 22%, the commit 21%, the dispatch of the two calls and their answers 17%, sockets and parsing 22%, and etcd's client, the digest
and packing 13%. The rows above suggest that even one message for twenty slots would only just reach 10,000 commits a second, with no idle time for a p99 of 250 ms. That load needs a second core, which means sharding. It was not attempted.

A program that calls `claim_wedge` and `commit` in series still waits for etcd twice a wedge, and each time for up to two transactions. A grant that does not wait would halve that. It was rejected, because
a deposed coordinator could then issue a lower token after its successor's, for frames whose report was never confirmed.
