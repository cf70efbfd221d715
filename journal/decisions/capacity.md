# Measuring capacity

## The problem

The number that matters is the highest open-loop rate that holds, and nothing measured it. `one-receiver` passed with 3% of its wedges
served. `main-job` ran for 2 s and let its 1 GB buffer take the excess. `photon-images` passed although its workers finished 5 s after
a 5 s stream. `cluster check` passes on 100 Mbit/s links.

## When a rate holds

| Criterion | Why it was rejected |
|---|---|
| No gap | A 4 GiB buffer absorbs twice the rate of an 80 MB/s cluster for 50 s |
| The slope of the backlog, by regression | One stall in the second half reads as growth; counts of wedges are too coarse |
| The trend of the minimum latency of frames | One slow receiver of six leaves the minimum flat |
| The trend of each wedge's delay | Workers that starve during the stream and then drain give a *falling* delay |
| **The trend of the minimum age of the oldest unfinished item, during the stream** | Chosen |

These were rejected by reasoning, and each counterexample is a case in `tests/unit/qualification/test_capacity.py`.

The minimum over the last eighth is compared with that over the second quarter. The first tolerance was a fixed share: 0.5% for
ingest and 2% for the later stages. In a 6 s trial that is 19 and 75 ms, and noise failed a trial at 25 MB/s on an unconstrained cluster
(2.2%). A false failure costs more trials than a false pass, which the confirmation catches. So every trial now allows the same
seconds, 62 and 250 ms. That also makes a long trial stricter. Confirmation matters: 60.1 MB/s held for 6 s on capped links and failed
in 20 s, as did 86.6 MB/s with one slow link.

A trend needs many wedges, so a slow trial shrinks them. At first each trial had 32, which is 5 wedges a second in a short trial *at
any rate*. An archiver with a high cost for each wedge then failed at every rate, and one search fell to 0.2 frames/s and took over eight
minutes. The size now follows from the full duration, and a search has a lowest rate.

## One stall capped the search

A bisection never returns above a failure. On a VM whose host withheld 3 to 7 cores, the search gave 0.85 GB/s where fixed rates held 6.

| Option | Verdict |
|---|---|
| Repeat every failure at once | Rejected on paper: it doubles the failed trials, and one disturbance can hit both |
| Repeat a failure until it holds | Rejected: a rate that holds one time in three would be reported |
| Excuse a failure whose lag has the shape of a stall | Rejected as the only defence: the first detector missed all three injected stalls |
| **The second lowest failure bounds the search** | Chosen. The lowest is repeated only if no other is within 10% of the result, or at once if it looks like a stall. To pass over it takes two full trials |

A failed confirmation used to lower the rate to what the trial had achieved, for good. Full trials now bisect by the same rule. In the model, a
stall in any one trial costs at most 5%, and a search without one takes at most one more short trial.

Stalls are also measured, so that they can be named. Two first guesses were wrong. "The lag before the pause is under a quarter of it" missed real
stalls, because at 90% load the lag from the start of a stream takes ten times its length to drain; the lag must now only not *grow*. And the late first
result of an overloaded stage read as a stall; the stalled item must now be due after the warm-up.

## The interrupt test

It failed once at a load average of 140, without a log. Reading found three races, so which one it was is unknown:

- The cleanup ended after 3 s without a new directory, but a starved archiver can start a job later than that. Status now counts the leased jobs
  of deleted runs, and the cleanup waits for none. An archiver that is paused beyond its lease can still leave a directory.
- After SIGKILL, the next command found directories only through their runs. It missed that of a run already deleted, such as the empty one that counts the
  workers. It now reads the directories' descriptions.
- The slots of the killed command could still count as connected, and the next command then waited for too many.

The first two have tests, which fail on the earlier source.

## Naming the resource

Host-wide counters were rejected: link speeds in `/sys` know nothing of a cap or a switch, and `/proc/diskstats` nothing of network
file systems. Each node is instead sampled for *work that waits*: unsynced bytes in the store, TCP send queues whose peer has an open
window, and time on the run queue. Wrong guesses, all found by `benchmarks/capacity_controls.py`:

- **CPU first.** Any process that waited half as long as it ran was blamed. On a busy host that named the sender for slow disks.
  Now only a process that waits for 2.4 cores, and three times as long as it runs, precedes the links and disks.
- **Copies queued in 40% of the samples show a receiver's link.** Delayed acknowledgments alone gave up to 36%, and a capped sender or
  worker link was twice reported as a receiver's. Slow receiver links gave 87 to 100%. The threshold is 75%.
- **One queued connection shows a link.** A receiver without a CPU was reported as the sender's link. A link now needs two.
- **Workers are the limit if their finished wedges were mostly computing.** When reads starve, only the wedges that were served are
  counted, and they gave 85%. The share is now that of all the slots' time.
- **A starved sender samples itself.** It took fewer than two samples, and the limit was "unknown". The main thread adds the first and last.

## Control experiments

Four receivers, each host a network namespace, frames of 1 MB, on one 32-core VM at a load average of 40 to 120 from other work. That
load lowers every rate, and is itself a limit. The shares are of the complete searches during development.

| Limited | Share of the roofline that was reported | Resource named by the last search |
|---|---|---|
| The sender's link, 50 MB/s | 86, 86, 89, 91% | sender link |
| Each receiver's link, 40 MB/s | 66, 72, 78, 84% | receiver link |
| One receiver's link, 20 MB/s | | receiver link, with its name |
| The workers' link, 50 MB/s | 73, 87% | worker link |
| Each disk, 20 MB/s, by a sleep in the writer | 75, 84, 93, 96% | receiver disk |
| `capacity` of 500 MB | 93, 100, 100% | receiver space |
| Two slots, 2 s a wedge | 59, 69, 90, 95% | workers |
| The receivers on one busy CPU | | receiver CPU |
| The sender on one busy CPU, 20 kB frames | | sender CPU |
| One archiver slot on a busy CPU | | archive |

No search reported more than its roofline. Several searches named another resource than the limited
one, all at a load average above 60: a receiver's CPU, the sender's CPU or the shared disk, each of which the other work did starve. The
last searches for the workers and the sender's CPU therefore ran with a higher priority, on tmpfs. One starved receiver of four proved
a poor control, because the rate then rose until the shared disk was the limit; the control now starves them all.

### On idle machines

Three 32-core VMs with no other job. Three to eight controls ran at once, each on 4 to 8 CPUs of its own; they shared the disk. The first ran
the first stall detector. Only the last ran the final source.

| Control | VM | Reported | Resource named |
|---|---|---|---|
| `sender-link` | 1 | 100% | sender link. A trial at 89% failed right after an overload, and was not reproduced |
| `receiver-links` | 1 | 91% | receiver link |
| `one-receiver-link` | 1, 2, 3 | Stopped after 200 and 270 s; 94.5 MB/s | receiver link, with its name |
| `worker-link` | 1 | 99% | worker link |
| `disks` | 1 | 95% | receiver disk |
| `space` | 1 | 100% | receiver space |
| `workers` | 1 | 95% | workers |
| `receiver-cpu` | 1, 2 | Stopped after 200 s; 2.6 MB/s | receiver CPU |
| `sender-cpu` | 1 | 153 MB/s | sender CPU |
| `archive` | 1 | 27 MB/s | archive |
| `one-stall`, the earlier search | 1 | 84% | **receiver CPU** |
| `one-stall` | 1, 2, 3 | 98, 87, 99% | sender link |
| `recurring-stalls` | 1, 2, 3 | 88, 50, 73% | **sender link**, **sender link**, stalls |

On VM 2 the pause was not aligned with a trial, and one pause failed two. A stall from the start of a trial has no shape to detect. So two failures
that lose half of the stream near a rate that holds now name stalls too. The step down also grew with every failed full trial, and once fell from 84 to 38 MB/s;
it now counts only consecutive ones.

**Open.** Behind one slow link the workers pause for up to 1 s, so single trials held at 136 MB/s and failed at 84, and a search can be long. On VM 3 the
detector missed one of three injected stalls, and another did not explain its failure; the cause of the miss is unknown.

## The load generator

A detector's own receive call fills a frame, so the generator must not cost a pass over memory. Each pooled buffer is filled once, and
a frame differs only in an 8-byte trailer. At the end of the frame, the trailer also makes the expected checksum a copy of one hash state.
Into a sender that only takes the buffers, it makes 46,700 frames/s of 9 MB, 42 times the detector's rate. The price is that bytes
swapped between two frames' bodies would go unnoticed; scenarios use distinct frames.

## Safety

A scratch flag in the registry, for runs that the archivers would clean themselves, was the alternative to removing the directory from
the command's host. It would add a path by which archive files are deleted, for a tool. Requiring the mount costs no new state.
Rolling through several runs would let a trial exceed the free space, but deletions would then load the disks being measured.
