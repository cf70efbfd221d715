# The worker supervisor

## The problem

A processor is somebody else's code. It can hold the GIL for minutes, crash, hang, or start programs of its own. The lease
must be renewed while the processor is merely slow, and must end when it hangs. A worker should also start in 0.3 s, because
150 of them join at once, and use under 150 MB a slot.

All figures are from `python -m benchmarks.workers` on one 32-core VM with six receivers on one disk, with bytecode cached.
**Other jobs were running throughout** (load average 5 to 150), so only alternating comparisons mean much.

## Shape

A supervisor holds the registry connection and every lease, and each slot has a child process. The child reads its frames
straight from the receivers, so only the grant and the result cross the socket pair. From grant to result, the supervisor adds
1.7 ms (median; p99 3.0 ms) to the time in the processor. Renewal from a thread of the processor's own process was not built:
it stops when the processor holds the GIL.

## Killing the programs of a killed supervisor

`PR_SET_PDEATHSIG` reaches only the direct child, and a watcher thread in the child cannot run while the GIL is held.
A watcher process would cost a third process a slot. Instead, the child holds the read end of a pipe with `O_ASYNC`,
`F_SETOWN` set to its process group and `F_SETSIG` set to SIGKILL. When the supervisor's write end closes, the kernel kills the
group. A test checks this with a grandchild that ignores SIGTERM. A program that calls `setsid` escapes.

## Start time: fork or spawn

The first version started every child as a new interpreter, and took 392 ms to its first grant. The child's imports follow the
supervisor's and cannot overlap the claim, because the fingerprint comes from the imported processor. The first children are now
forked, before the supervisor has threads. Replacements are still spawned, since a fork with threads is unsafe.

| Start to first grant, 8 runs each, alternating | Median | Worst |
|---|---|---|
| Spawn (`experiments/spawned_child_worker.py`) | 394 ms | 416 ms |
| Fork | 252 ms | 309 ms |

What is left is imports: about 110 ms for the client library, 65 ms for cyclopts and 23 ms for the worker. Without cached
bytecode every start also compiles the package: `import wedgeline` then took 325 ms.

## Claiming ahead

A slot hands its result to a commit thread and claims at once. It never claims while its child is busy: that would keep a wedge
from an idle worker for a whole attempt. The alternative is `experiments/serial_commit_worker.py`.

| Wedges/s of one slot on a backlog, alternating | Claim ahead | Commit first |
|---|---|---|
| No processor time, 10 frames of 20 kB | 76.5, 65.3, 59.6 | 36.4, 43.2, 51.9 |
| 50 ms a wedge | 15.8, 8.3, 15.0 | 13.7, 8.9, 13.7 |
| Repeat, no processor time, with the outside load falling from 150 | 24.0, 96.4, 87.6 | 18.2, 50.3, 12.0 |
| Repeat, 50 ms a wedge | 15.6, 16.8, 17.0 | 14.5, 15.3, 15.3 |

By the medians, the gain is 1.5 times with no processor time (the repeat was too disturbed to give a ratio) and 1.1 times at 50 ms,
where one disturbed pair went the other way. That is 6 to 8 ms a wedge, a little less than one commit. Extrapolated to wedges of
18 s it is 0.04%, so it matters only for short wedges.

## Result latency

From the last acknowledgment of a wedge to its payload at a following reader, less the time in the processor. 8 slots, 71% busy,
50 wedges/s, 500 wedges:

| Part | Median | p99 |
|---|---|---|
| Acknowledgment to grant | 7.3 ms | 12.8 ms |
| Supervisor and socket pair | 1.7 ms | 3.0 ms |
| Storing the result twice, and the commit | 11.2 ms | 18.3 ms |
| Reader | 2.3 ms | 5.2 ms |
| Total | 23.4 ms | **30.6 ms** |

Two other runs had a p99 of 32 ms and, under the heaviest outside load, 118 ms. The goal of 25 ms is missed. Most of the time is
in synced writes that follow one another on a disk which etcd shared with the receivers. In a separate probe, the medians were 5.7 ms for
a claim, 3.8 ms for storing a result and 5.7 ms for its commit. A separate disk for etcd has not been tried.

Blaming the syncs was a wrong guess. An `fdatasync` takes 0.3 ms there, an etcd write 3.3 ms at the leader and 3.8 ms at a
follower, and a read that touches no disk 1.5 ms: the time is in gRPC and in waking threads. The figure follows the load of the
machine and probably of its host: an idle VM gave 48 to 87 ms, within minutes of 21 to 27 ms on one with a high CPU weight. On the
latter kind, p99 in ms, alternately:

| Change | Without | With |
|---|---|---|
| etcd's `--backend-batch-interval` at 1 s, for 100 ms | 26.5, 24.3, 25.6, 21.1 | 24.5, 24.9, 22.5, 22.2 |
| The coordinator sends to etcd's leader, not to its own member | 29.0, 23.8, 23.5, 23.0, 24.1, 23.6, 22.0 | 23.4, 24.0, 22.2, 22.7, 21.1, 22.0, 20.6 |

Each gains about 6% in the median, which is inside the range of the unchanged code. Neither is in the product: both change
behaviour during faults, for a gain that these runs do not establish.

## Memory and many workers

With wedges of 900 MB, the peak resident size was 29 MB for the supervisor and 113 MB for the child. 200 workers that were started
at once were all ready in 2.3 s, at 0.29 core-s each. Idle, they used 0.28 cores in all. After a run of 600 small wedges each held
33 MB of anonymous memory, counting shared pages twice.

## Timeouts and backoff

- The attempt timeout grows as 1, 2, 4, 7, 11, ... Crashes raise the failure count too, so with doubling, a wedge that had
  crashed twenty times and then hung would have kept its slot for years.
- A growing timeout and a capped backoff would let one hanging wedge take nearly all the time of a lone worker. The registry
  therefore makes such a wedge yield for as long as its last attempt took.
- A slot backs off by the number of *distinct* wedges that it has failed in a row. Counting attempts would let one bad wedge
  slow down a healthy worker.
- A commit times out alike when the registry is down and when the receivers are unreachable. Waiting is right for the first, and
  would hold the wedge for ever in the second. A renewal tells them apart.

## Bugs found

- The 200-worker benchmark happened to send SIGTERM twice, and some workers ended with a signal status. Python restores the default
  handlers during finalization.
- With one receiver paused, a worker took 31 s to exit after SIGTERM. A hedged result write was still in its handshake, and
  Python joins executor threads at exit.

The worker now leaves by `os._exit` once its leases are settled. Each bug has a test.

## The synthetic detector

Generating 9.9 GB/s of random bytes would cost more than sending them, so frames are views of one immutable pool at permuted
offsets. Into a sender that acknowledges at once, the detector emitted 226,000 to 375,000 frames/s on one core (181,000 under the
heaviest outside load, before a change of lock). 24 million frames of 16 bytes had no equal pair. The pool is 32 MiB plus one frame, about the size of this
machine's L3 cache, so the sender reads warmer memory than it would behind a real detector.
