# Scale

[docs/scale.md](../../docs/scale.md) has the current figures and the hardware. [main-job.md](main-job.md) has a later whole run. Unless a row says otherwise, each figure here is
one run, so small differences mean nothing.

## Bottlenecks, in the order met

**1. False failovers on a slow network. Not solved.** The first scale-out reached 89 to 96% of raw TCP, but senders resent
9 to 26% of their bytes. The guess: with more receivers than batches in flight, the idle receivers' latency of zero is the
median, so the stall timeout starts at its minimum. A unit test shows that this happened, and it is fixed. It gained
nothing at saturation: 26% before and 29% after, at 48 receivers. The retry budget allows about 38% in a run of 15 s, and
most of it was spent. The likely cause is that equal shares build queues on the slowest hosts. A sender has about one
batch at each receiver, so it sees no progress there and cannot tell a slow receiver from a hung one.

**2. Repair went to the first targets that synced.** Each took 16 tasks, or 768 MB, so three or four receivers did all the
work whatever the size of the cluster. A sync now gets about two tasks.

| Receivers | Before | After |
|---|---|---|
| 6 | 2.3 GB in 9.0 s | 2.2 GB in 4.8 s |
| 12 | 2.3 GB in 5.1 s | 2.4 GB in 2.8 s |
| 24 | 1.9 GB in 2.4 s | 1.9 GB in 1.9 s |
| 48 | 1.3 GB in 1.4 s | 2.0 GB in 1.4 s |

The second column also has Reno for the sockets, and other hosts for 6 and 12. The one run with only the repair change, at
48, showed no gain (1.3 GB in 1.7 s), so the gain cannot be credited to that change alone.

**3. The scrub held the GIL.** Its rate was in bytes, and 50 MB/s of 64-byte records is more than Python can verify. An
idle receiver used 0.83 cores, and in a long run the workers fell 44,000 wedges behind. It now also sleeps in proportion to
its CPU time: 0.07 cores.

**4. All results of a second went to two receivers.** Results were placed like small frames, 1,024 to a stripe. Stripes of
objects now have at most 64.

| 2,000 workers on 8 cores | Commits/s | Commit p99 |
|---|---|---|
| First | 554 | 2.9 s |
| The scrub is limited (and the sender and sockets had changed) | 755 | 1.5 s |
| Stripes of 64 as well, under a profiler | 901 | 0.44 s |

The same code reached 1,083 on 32 cores.

**5. Slow readers held every read thread.** Ten readers at 1 MB/s blocked the eight threads of one receiver in `sendmsg`.
A wedge that takes 0.5 s took up to 5.7 s, and the workers fell behind. A request whose send buffer is full now gives its
slot to the next, for up to 16 such requests: the longest wedge took 0.55 s. Releasing the slot of any long request was
rejected on paper, because requests that wait for the disk would lose their order and their keepalives.

**6. A takeover listed the wedges of every packed run.** Finding the full wedges of a run was half of the load time. A gapless
run now takes one range: 1,000 runs load in 0.16 s, without etcd's time. [packing.md](../decisions/packing.md) measured 0.45 s, under a heavier outside load.
A real takeover with 1,000 runs took 1.5 and 2.0 s before, and 1.2 to 1.7 s after; 1.9 s once, with 48 receivers on the shared machine.

**7. Repair planning grew with receivers times runs.** Each sync examined 64 series. With 48 receivers, 1,000 runs and tasks that
fail, that took 0.76 cores of the state machine alone. All receivers now share 384: 0.19 cores.

**8. The coordinator required each result singly at a takeover.** One bitmap operation for each series cut the load of 4.8 M
frames and 48,000 results from 1.18 to 0.86 s, against an in-memory store.

**9. etcd's compaction grew with the run.** Over 24 M frames the rate fell to 58% and 75% of its first tenth in two runs, and an idle
etcd member used half a core. The guess was that each compaction scans every live key, so with 240,000 wedge records one
every 2 s never ends. The interval now grows by a second for each 10,000 records. The idle member uses 0.19 cores, and the last
tenth has 82% of the first. That is still not flat. The rest of the decline was not profiled; the rate of one tenth also
varies by 15% or more in short runs on these VMs.

## What was not a bottleneck

- A thread for each write stream. At 152 receivers, each has streams to 151 peers and from 72 senders, which by the design is
  over 500 threads. In a sample of nine receivers at 10 GB/s, user time was 6 to 9% of the host, and system time 41 to 50%.
- Idle connections: 2,000 workers on each of 48 receivers.
- The test network. Raw TCP grew to 11.5 GB/s.

The whole run of 20 minutes was made before all of these changes, and before the sender's move to one event thread.

## Where the next ones lie

1. **The takeover of a long open run**, which reads all of it from etcd. The format allows packing the old part of an open run.
   That needs a summary as of a boundary in the log while later keys stay, and it was not built.
2. **Resends at saturation.** A receiver could tell every sender, a few times a second, that it has completed a write. That would
   delay the detection of a cut between two receivers, so it needs its own fault tests.
3. **The coordinator's one core.** It uses 0.7 to 0.8 at 1,100 commits/s. With 152 receivers, its host, which also ran etcd, was 73%
   busy on two cores and sent 10 MB/s. Every directive repeats the membership, which is quadratic in the receivers.
4. **Small requests at a receiver**, about 1 ms each through the event loop and a thread. Six receivers are nearly saturated at
   1,100 wedges/s. It is also why 30 readers of one result wait 30 ms. Recent results could be cached and served on the event loop.
5. **Credit.** A receiver divides half of its ingest pool among the senders. Past about 35 senders at the default pool, that is
   one 9 MB frame each, and a sender waits whenever two of its frames share a receiver.

## The whole run of images, and the full rate

A rehearsal of 40 s on 125 receivers passed. In the first whole run, three of 16 senders began to fall behind their schedule after
278 s. A receiver lost power in the same second, which was the wrong guess. A profile showed the sender's tick holding the GIL half
the time: it walked every route that had ever been used, and there is one for each pair of receivers, so their number crept towards
15,000. Idle forwarded routes are now forgotten (51d8501), and the second run, on that commit, passed. The full rate passed at its
first attempt (4de5813), but with a buffer of 9.5 s and a median latency of 1.4 s: those hosts were near their limit.

## A shift on small receivers

`python -m benchmarks.shift --rate 153` (168 MB/s) on one 8-core VM, with receivers that hold half a run:

| Runs | The receivers hold | Outcome |
|---|---|---|
| Ten of 12 s | 6 s of the stream | The disks filled in the second run, and 10,140 of 18,360 frames became gaps. Every saved frame reached the archive |
| Four of 28 s | 14 s | No gap; the fullest receiver reached 80% |

The first did not recover. A likely cause is that a wedge with a gap has no result, so its frames are not released until someone
excludes the gap.
