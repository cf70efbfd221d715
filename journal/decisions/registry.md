# The registry

## The problem

Thousands of workers claim and commit, each answer must survive any one failure, and a paused coordinator must not answer
from old state. An etcd round trip takes about 3.5 ms here (measured through the coordinator, one member), so the work
has to be batched.

## Shape

| Layer | Modules | Does I/O |
|---|---|---|
| State machine | `machine.py` and its handlers | No |
| Takeover, batches, rollback detector | `core.py`, `election.py`, `batches.py` | No |
| Sockets, clocks, etcd | `coordinator.py`, `connections.py`, `etcd.py` | Yes |

The unit tests drive the first two layers on a virtual clock. They check the invariants every 0.2 s of it, and compare a
successor's loaded state with its predecessor's at each coordinator restart.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Hedge, do not time out.** A short deadline on etcd calls never confirms anything on a disk whose sync is slower than
  the deadline. Instead the same transaction also goes to the next member after 0.2 s, and the first answer wins.
- **Standbys watch the head, and do not ping.** A ping misses a coordinator that is alive but cut off from etcd. A standby
  takes over after eight unchanged reads in a row, 0.1 s apart. Counting reads and not seconds means that an etcd outage or
  an overloaded host causes no takeover. The count doubles with each takeover after the second in 20 s.
- **Batch numbers start at random in each epoch.** After a rollback an epoch number is used again. With batches counted
  from 0, the new epoch would soon contain the position that a node remembers, and hide the loss.
- **The halt is a conditional write.** A deposed coordinator also meets positions that it does not know. Its halt fails
  the comparison, and it steps down.
- **Service time.** Expiry runs on a clock that stops when a batch is 0.25 s late. Only a delay of 1 s restarts the terms:
  restarting them after every slow batch would let no lease expire on a slow disk.
- **Two backoffs.** A worker whose last attempt failed waits by the wedge's total failures; other workers wait only by the
  failures of healthy workers.

## Wrong guesses

- Giving failing wedges every second grant is not enough if each attempt hangs for minutes. They now also yield for as
  long as the last attempt took.
- A cut-off coordinator closes its connections, and that first counted as every receiver going down. Found in review:
  status would have shown lost frames after each etcd outage.
- Pages of gaps were shortened to fit long reasons, but readers take a short page for the last. Reasons are truncated instead.

## Measurements

One 32-core machine that other jobs were loading heavily; the load average is given where it was recorded. Each row is one
run, so small differences mean nothing.

Three etcd members, no receivers, 2,000 lightweight protocol clients as workers (1,000 of them joining in 1 s), and 200
status readers at up to 5 requests a second each. The offered load is about 1,100 commits a second. Times are p99 in ms.

| Version | Load | Commits/s | Connect to grant | Claim | Commit | Status |
|---|---|---|---|---|---|---|
| First | 42 | 1,166 | 594 | 438 | 307 | 452 |
| Status replies shared in a batch; run-length bitmaps | 22 | 1,128 | 227 | 36 | 102 | 96 |
| Several accepts per turn of the loop | 16 | 1,098 | 82 | 58 | 287 | 274 |
| The same, instrumented | 22 | 1,115 | 224 | 55 | 116 | 127 |
| `gc.freeze`; compaction every 1 s, not 10 s | 22 | 1,091 | 77 | 49 | 45 | 67 |
| The same at 5 s, during a stall of the machine | 28 | 738 | 2,759 | 1,632 | 2,449 | 2,357 |
| Now: compaction every 2 s, turns of at most 30 ms | 104 | 1,075 | 531 | 311 | 275 | 240 |

The tail is mostly noise from the machine. Two causes of our own were seen: one transaction took 216 ms beside a compaction
of 10 s of history, and full garbage collections took 40 to 100 ms. The coordinator used most of a core, so its limit is
not far above this load. No run had a false takeover.

From the signal to the next confirmed answer, with a live run of 1.32 M frames and 13,000 results (load 34 to over 60):

| Fault | Seconds |
|---|---|
| Active coordinator killed | 1.57, 1.48, 1.56 |
| Active coordinator paused | 1.72, 1.61, 1.57 |
| etcd leader killed | 0.77, 0.98, 0.55 |
| etcd leader paused | 0.82, 0.82, 1.03 |
| Active coordinator killed, with 999 packed runs as well (etcd: 44 MB) | 2.20 |

State machine alone, against an in-memory store:

| Case | First | Now |
|---|---|---|
| 24 M frames: a report of 2,000 frames, first and last tenth | 0.55, 0.37 ms | 0.72, 0.29 ms |
| 24 M frames and 240,000 results: memory | 748 MB | 591 MB |
| The same: longest pause | 423 ms | 33 ms |
| The same: load at a takeover | 8.0 s | 4.3 s |
| 12 M gaps: status, after a change and repeated | 13, 0.3 ms | 16, 0.4 ms |
| 12 M gaps: wedge map | 537 ms | 4.5 ms |

Wedge events became tuples, which the collector skips, and full wedges are found by shifting and intersecting bitmaps
instead of listing ranges. Part of the gain in memory and pause came from the benchmark: its first version never let records
settle, and so kept a queue that a real coordinator empties.
