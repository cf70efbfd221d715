# The cost of small frames in the receivers and the read path

## The problem

On 20 kB frames that are synced twice and read back in wedges of 100, SeaweedFS was about twice as fast as we were, for less CPU.
The aim was twice its rate at half its server CPU. `python -m benchmarks.write_read` measures both, and the disk, in one run.

**That aim is missed.** Through `claim_wedge` we reach about 0.65 of its rate at 0.87 of its CPU time. Through `wedgeline worker`, whose slots
share claims and commits between wedges, we reach 1.4 times its rate at 0.56.

Figures marked *idle* are from 32-core VMs that ran nothing else. The others are from a VM with a load average of 25 to 100, where only CPU
times mean much.

| Idle; each run moves 2.7 GB | Frames/s | Server core-s/GB |
|---|---|---|
| Version 0.4.0, through `claim_wedge` | 27,000, 30,400, 30,300 | 7.21, 7.06, 7.03 |
| Now, alternately with it | 39,700, 39,500, 41,200 | 4.12, 4.43, 4.01 |
| SeaweedFS on that VM | 57,100, 66,300 | 5.03, 4.60 |
| Now, through `wedgeline worker`, on that VM | 81,400 | 2.76 |
| The same on another VM, five runs, three of them with the watermark below | 73,600 to 84,000 | 2.52 to 2.69 |
| SeaweedFS on that other VM | 55,400 | 4.74 |
| 9 MB frames in wedges of 10: version 0.4.0 | 159, 152, 167 | 2.24, 2.30, 2.21 |
| Now, alternately with it | 193, 182, 163 | 2.16, 2.34, 2.10 |
| SeaweedFS, one run | 137 | 5.39 |

The first three and the last three rows are from a separate harness with the same clients, which also runs on version 0.4.0. "Now" includes the
changes to the registry, the worker and the sender of the same version.

## The roofline

| Limit, idle | Value |
|---|---|
| The disk: six synced `O_DIRECT` writers, two copies | 4.8 to 5.4 GB/s, or 120,000 to 134,000 frames/s |
| The receivers' passes over the bytes, from a profile: two receives 0.44, two `sendfile` 0.35, two checksums 0.16 | 0.95 core-s/GB |
| Twelve consumers that each claim, read and commit in series, at 110,000 frames/s | 11 ms for a wedge |

The last row decides. A claim and a commit each wait for the transaction that is in flight, and then for their own. That took 8 ms
each with an idle disk, and 13 to 18 ms over a run in which etcd shares its disk with the frames. A read takes 3 to 5 ms.
A worker keeps up with ingest, which acknowledges 79,000 to 97,000 frames/s. What separates that from the disk's roofline was not found: a store on
tmpfs reached 117,000, and the sending program's GIL was held for about half of the time.

## Each change by itself

Each row removes one change from the finished code, in three alternating runs. The unit is core-s/GB of 20 kB frames, unless stated.

| Change | Process | Without | With |
|---|---|---|---|
| The caller's thread fetches the first block, prefetch threads are kept, and payloads are copied only as they are consumed | Consumers | 2.42, 2.55, 2.60 | 1.37, 1.38, 1.30 |
| Stripes that align with wedges: 300 frames for 256, so one read for a wedge in place of 1.39 | Consumers | 1.49, 1.45, 1.40 | 1.37, 1.38, 1.30 |
| | Receivers | 2.34, 2.28, 2.26 | 2.39, 2.18, 2.09: within the noise |
| A cached read without a future, an exit stack, a parser object, a second parse of its table and half of its NumPy calls | Receivers | 2.19, 2.12, 2.28 | The same three: within the noise |
| | Receivers, ms for a wedge of 1 kB frames | 1.41, 1.47, 1.52 | 1.26, 1.33, 1.36 |

The three parts of the first row went in together, so their single gains are not known. The receivers fell from about 3.7 to 2.1 in all. Most of
that probably came from results that travel inside their commits, which removed two synced writes for each wedge.

**Reading on the caller's thread had a price.** The sockets use the kernel's timeouts, and each signal restarts those. The prefetch threads had
rarely received signals, but the main thread does, so a program with an interval timer would have waited for a hung receiver without limit.
`Connection` now waits in `poll` on the main thread, because Python keeps the deadline of that call.

## What did not help

| Attempt | Expected | Found |
|---|---|---|
| `SO_RCVLOWAT` of 256 KiB for large payloads | Wakeups were a ninth of the receivers' profile | Idle: 2.09 and 1.94 core-s/GB with it, 2.02 and 1.96 without. It was committed before it was measured, and removed |
| Disk writes in pieces, and one writer thread | etcd's syncs would wait behind fewer bytes | See below. Idle, one run each: 31,000 and 35,000 frames/s unchanged, 40,000 with 1 MiB, 31,000 with 256 KiB, 38,000 with 1 MiB and one thread. On the busy VM, whose disk was saturated: 30,000 and 27,000 unchanged, 28,000 and 23,000 with 1 MiB, for 13 to 19% more CPU |
| After a transaction, waiting a quarter of its latency for the answered clients' next requests | A claim would share the next transaction instead of missing it | 10% less CPU in the registry, but 920 wedges/s of 1 kB frames fell to 810 |
| `GOMAXPROCS=1` for etcd | Less spinning | 1.7 ms of CPU for a transaction in place of 2.9, and 2.4 with two (`experiments.etcd_transaction_cost`). Not adopted: by Go's design one page fault in the database would then stop Raft's heartbeats, which was not tested |
| A short path in `split_into_blocks` | It had 4% of a consumer's samples | 5 µs of 1,700 for a wedge |

`python -m experiments.write_size DIRECTORY` has the disk alone, idle. Each cell is GB/s, and the milliseconds of a small sync beside the writers.

| Size of a write | 12 writers | 6 writers | 2 writers, as on a receiver's own disk |
|---|---|---|---|
| 9 MB | 4.46; 16.4 | 4.77; 9.6 | 4.83; 2.5 |
| 2 MiB | 4.54; 10.5 | 4.61; 5.1 | 3.74; 1.4 |
| 1 MiB | 4.18; 6.5 | 4.02; 3.3 | 3.47; 0.9 |
| 256 KiB | 3.02; 2.6 | 2.73; 1.2 | 1.90; 0.5 |

Pieces would cost a deployed receiver a quarter of its disk, for a gain that appears only if etcd shares that disk.

Two ideas are not in the product. `claim_wedge` could fetch leases ahead (`experiments.lease_reserve`), but a claim that starts after a pause has returned
could then get a grant, and a program that stops claiming would hold wedges. Hashing small frames piece by piece, while they are in the cache, was estimated
to save as much as its extra Python calls cost.

## What is left in the receivers

Of 1.95 core-s/GB (idle), half is the passes over the bytes and a third is Python. That third has no peak: a read is about 500 lines
in 100 functions. They cost about 1 µs a line, probably because each payload empties the CPU's caches and a thread seldom wakes on the same core.
Work for each record is only about 0.8 µs for each copy.

## 150,000 frames/s of 5 kB

With `qualify capacity --rate 150000 --slots 12`, the six receivers use about two cores together. **No trial of this entry held.**

| Store and VM | Result |
|---|---|
| Synced, idle, 8 s, directly after 11 GB of other writes. Two runs | Acknowledgment p50 50 and 65 ms but p99 over 2 s, and the backlog of ingest grew by 22%. The limit was named as the disk once, and as the sender once |
| tmpfs for 8 s, and the discarding store for 10 s, at a load average of 70 to 100 | Ingest kept up (trend 0.3%). The workers fell behind by 4 and 6%, in the second case while they waited for the registry |
| Synced, idle, closed loop for 1.5 GB: `benchmarks.write_read worker --frame-size 5000` | 214,000 frames/s read back, 318,000 acknowledged |

Both synced trials processed 70% of the wedges, which suggested the moment at which the caches fill or the scrub starts. The second row passes the
first of those without a stall, and its scrub began only at the end. The likely cause is this kind of disk, which slows fivefold after 12 to 25 GB, but that is not proven.

On the integrated code, two of three synced trials of 5 s [held](wedge-cost-on-the-worker.md#repeated-on-an-otherwise-idle-vm-7caa260), after 7.5 and 15 GB of earlier writes.

## Slow readers of cached frames

A reply from the cache pinned its entries until it was sent, and a quarter of the pool may be pinned. A reader that took a few bytes a second kept
that quarter, so everybody else read from the disk. Such a reply now follows the rule of replies from the disk: at under 20 MB/s it gives its
memory up when that is needed, and the rest comes from the disk. It is needed from half of the limit on, so that no other reader has to miss first.
`sendfile` gets at most 4 MiB a call, because the socket's timeout starts again within a call.

## The first frames of a new cluster

`wedgeline local up` reported a ready cluster when up to half of a pool of 1 GiB was not yet resident, so the first frames met page faults and a
reduced credit. The benchmarks had waited for the pools themselves, and so hid it. The cluster is now ready only when every receiver reports that its pools are resident.
