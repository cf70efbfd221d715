# The copy path of a receiver

## The problem

A plain Python probe moved twice our bytes along the same path. It checksummed each 512 KiB while it was in cache, and sent
with `sendfile` from a memfd. The plan was to count a receiver's passes over memory and remove them one at a time.

| Pass over one byte | Where | Removable by |
|---|---|---|
| Socket to pool | Each copy | Nothing, short of kernel bypass |
| Checksum | Each copy | Hashing chunks in cache |
| Pool to peer | The first copy | Already none: `vmsplice` |
| Pool to disk | Each copy | Already DMA |
| Cache to reader | Each read | `vmsplice` |

**That plan was wrong: on these machines a receiver is limited by thread switches, not by memory.**

## Each change by itself

These trials measured the GIL: [past-the-gil](past-the-gil.md) reverses three of their verdicts. Their script is in commit c7a183d.

`python -m experiments.receiver_variants compare VARIANT...`: 9 MB frames, a discarding store, an idle 32-core VM, three
alternating runs of 2 s. Compare only within a group; A and B ran on different VMs.

| Group | Variant | GB/s | Receivers' core-s/GB |
|---|---|---|---|
| A, six receivers | Copy when forwarding | 5.6, 5.8, 5.6 | 1.53, 1.52, 1.52 |
| | **`vmsplice`, one checksum pass** | 7.0, 6.9, 6.6 | 1.06, 1.03, 1.06 |
| | Checksum each 512 KiB | 5.9, 5.8, 5.4 | 1.54, 1.56, 1.71 |
| | Checksum each 256 KiB | 4.5, 4.5, 4.3 | 2.01, 2.08, 2.05 |
| | `sendfile`, checksum each 512 KiB | 7.0, 6.9, 6.5 | 1.36, 1.35, 1.35 |
| | The same on huge pages (`MADV_COLLAPSE`) | 6.9, 6.9, 6.1 | 1.28, 1.25, 1.40 |
| | The probe | 13.3, 13.9, 13.0 | 1.37, 1.34, 1.40 |
| A, two receivers | **One checksum pass** | 5.3, 5.5, 4.7 | 0.76, 0.78, 0.85 |
| | Checksum each 512 KiB | 3.6, 3.0, 3.0 | 1.00, 1.10, 1.10 |
| B, six receivers | No `SO_RCVLOWAT` | 6.4, 6.4, 6.3 | 1.00, 1.01, 1.03 |
| | **`SO_RCVLOWAT` of 1 MiB** | 6.4, 6.4, 6.5 | 0.99, 1.03, 0.98 |
| | That, with `sendfile` | 6.3, 6.2, 5.9 | 1.03, 1.03, 1.09 |
| B, two receivers | **One stream to the peer** | 4.6, 4.7, 4.9 | 0.90, 0.89, 0.87 |
| | Four streams | 4.0, 3.8, 3.4 | 0.99, 1.07, 1.03 |
| | Four streams, `sendfile` | 5.0, 4.8, 3.7 | 1.02, 1.07, 1.03 |
| B, two receivers, workers, 3 GB/s offered | **Replies copied** | 2.9, 2.6, 2.8 | 0.96, 1.05, 0.94 |
| | Replies spliced | 2.8, 2.5, 3.0 | 0.93, 0.99, 0.93 |

- **Chunked checksums lost badly**, and were on the main branch for twelve minutes because they were not measured first. They
  did what was promised: XXH3 fell from 11% to 4% of the profile. But a frame took 91 thread switches instead of 14 (with four
  streams against one), and waking and switching rose from 14% to 42%. Even the probe's receivers use more CPU for each byte than
  ours do without chunks.
- **`sendfile`** releases the GIL once for a frame instead of once for each MiB, and gained nothing. Shared memory has no huge
  pages here unless it is mapped at a multiple of 2 MiB and collapsed, which needs Linux 6.1, and `O_DIRECT` wants them.
- **More streams to a peer** seemed obvious: with two receivers, the one copy stream was the busiest thread by a factor of two.
  They lost a fifth, and were removed.
- **Spliced replies** seemed to save 3%, and were removed: a page may be evicted while the socket still refers to it, which
  costs the reader a second fetch. That comparison was flawed. The receivers were saturated, so reads had probably yielded to
  ingest and few were served. At 0.7 GB/s with every wedge served, on a busy VM, the cost was 1.77, 1.54 and 1.77 core-s/GB
  copied, and 1.35, 1.65 and 1.22 spliced.
- **`SO_RCVLOWAT`** gains 0 to 4%, within the noise. It stays because a real link delivers a frame in many more pieces than
  loopback does. That is an expectation, not a measurement.
- Kept, and not measured one by one: pipes are reused, `vmsplice` keeps the GIL, and the write path calls no NumPy. A profile
  of the GIL's holders had NumPy calls on one row in five of its top nine lines, probably because each frame flushes their code
  from the caches. `array` slices need no Python loop over small frames either.

Two receivers take 4.7 GB/s each, so six could take 14 GB/s with two copies (an extrapolation). The 6.4 to 7 of six receivers
is therefore probably the sender's limit at those commits.

## Why `one-receiver` fell to 3.6 to 3.9 GB/s

The released commit itself gave 2.4, 3.0 and 2.9 GB/s on VM B and 3.1, 3.2 and 3.0 on a third, so the figure follows the
machine; no commit was bisected. The receiver then uses about two cores. On a busy VM, py-spy found its GIL held 17% of the time
at 0.9 GB/s, in the old code and the new, spread over dozens of functions. That extrapolates to 75% at 4 GB/s, where every
system call waits to get the GIL back.

The new code took 3.7, 3.8 and 3.0 GB/s on the third VM, but only because reads now yield: it served 3% of the wedges, against
all of the whole ones before. So there is no demonstrated gain for one receiver with reads. Two processes on each host, which
share a failure domain by default, are the way past the GIL. That was not measured.

## Cut-through forwarding

Not built. On an 80 MB/s link, a 9 MB frame takes 0.11 s alone and about twice that beside the copies, so forwarding while
receiving could save at most about 0.2 s. At 97% of the link the median acknowledgment took 0.8 s and the worst 2.3 s with frames
of half that size ([sender-flow-control](sender-flow-control.md)): that is queueing, which cut-through does not shorten. It would need
chunks, whose cost is above, and a sender that pauses inside a frame would block the stream that carries everyone's copies.

## The final timing, and what it left open

[Performance](../../docs/performance.md) has the figures.

- `bytes` did not regress: 6.2 to 6.7 GB/s against 5.9 to 6.3. Pooled frames reach 53% of the probe.
- Once the benchmark waited for pacing to end, reads of 2 kB and 9 MB frames were back at or above the old rates, on another VM.
- A repeat of spliced replies at 2 GB/s settled nothing, because only 4 to 17 of 45 wedges were served in either variant. The caches
  held 0.7 s, and with a discarding store one miss blocks a worker for 30 s. Pacing's slow start is the suspect.
- `failover` had stalls of 9 to 14 s at 1.6 GB/s, and none at 0.7 GB/s. That matches this disk's known slowdown, but the released
  commit was not run at the higher rate, so it is not proven.
- **Joining workers now delay acknowledgments far more:** 18 to 40 times the calm p99 in the four runs with a calm baseline, where
  0.1.0 published 1.5 to 2.0. The released commit was not run beside it. The guess is that reads back off only once the sender's
  buffer fills or its delay rises by 0.1 s, whereas the old arbiter reacted to the disk's latency.

The missing control was run afterwards, alternately on an idle VM: `join-storm` fixed at 1.0 GB/s, with etcd on the same disk.
No run had a gap, and the calm p99 was 17 to 26 ms.

| Source | Acknowledgment p99 in the storm | Connect and claim p99 | Wedges read during ingest, of 150 |
|---|---|---|---|
| 0490d7a, three runs | 2.6 to 4.5 s | 85 to 87 ms | 34 to 61 |
| 202b497, six runs on two VMs | 3.1 to 6.2 s | 0.73 to 3.6 s | 144 to 150 |
| The same, with reads limited while a write is pending, three runs | 3.0 to 4.8 s | 0.66 to 0.98 s | 150 |

So the released commit stalls on this disk too. The claims are a regression; the probable cause is that reads now ramp up faster, and
etcd's syncs wait behind them. The third row tested another guess: a receiver lifts every limit after 0.5 s without a frame, also if that is
because its disk is behind. Closing that gap changed nothing here, and would have needed new slow-disk trials, so it was not kept.
