# Fewer transfers

A receiver's link took each frame in twice and sent it out three times: to the second receiver, a worker and an archiver.
With five receivers at 80 MB/s, that allows 133 MB/s where 200 is possible without an archive. The aim was 160.

## Two ways

| | Bytes out of the receivers, for each byte | Roofline | Costs |
|---|---|---|---|
| Before | 3 | 133 MB/s | |
| **Drafts**: a worker writes the wedge file, and an archiver verifies it | 2 | 200 | 0.6 to 1.1 core-s/GB and a write to the archive on the worker's host |
| **Direct copies**: the sender sends a share *d* of the second copies | 3 - *d* | (400 + sender's link) / 4, at most 200 | The sender's link carries 1 + *d* |

The detector's 100 Gbit/s scales to 303 MB/s, so direct copies allow 176 MB/s, with the sender's link full. At 9.9 GB/s that link
has room for *d* = 0.26, which removes a quarter of the third transfer. The sender's CPU, which already limits that rate, doubles
for each such byte ([write-path.md](write-path.md)). **Drafts are the default.** `python -m experiments.direct_copies SHARE`
runs the other way with a fixed share, which is the best that an adaptive sender could find. No controller was built for it.

## Trials

`python -m benchmarks.shift`: six receivers in network namespaces, 1.1 MB frames, a buffer of 1 s that refuses, and one receiver
killed. Link-bound trials had receivers and archive in tmpfs. The disk-bound one caps reads and writes inside the receiver's process.
The backlog counts leased wedges, so about 26 is its minimum with workers of 18 s. Trends are wedges a minute after the loss.
*Reads* are bytes sent to workers and archivers for each acknowledged byte. Every acknowledged frame was read back in every trial that ended.

Workers of 18 s, receivers that hold 60 s, 160 MB/s offered, links capped:

| Design | Machine | Runs | Refused | Reads | Backlog's trend | Unarchived trend | Fullest | Two copies after |
|---|---|---|---|---|---|---|---|---|
| Before | Load about 100 | 3 x 50 s | 9,717 | 1.41 | -15 (refusals) | -3.7, at 69 | 100% | Never |
| Direct, 0.7 | Load 100 to 130 | 3 x 50 s | About 7,700 | | Stopped: see below | | 100% | |
| Drafts | Load 100, falling to 16 | 3 x 50 s | 0 | 0.97 | -1.5 | -1.5 | 51% | 19 s |
| Direct, 0.75 | Load 117 | 3 x 60 s | 4,691 | 1.71 | -7.4 (refusals) | +18.5 | 100% | 38 s |
| Drafts | Load 106 to 117 | 3 x 60 s | 8,820 | 0.85 | +17 | +12 | 100% | 139 s |
| Drafts | Idle | 3 x 60 s | **0** | 0.97 | -0.2 | -0.4 | 51% | 20 s |
| Direct, 0.75 | Idle | 2 x 40 s | **0** | 1.92 | -4.8 | -14 | 55% | 20 s |

Ten runs on receivers that hold half of one. Each has gaps and a killed archiver, and workers of 2 s are absent for two:

| Bound | Machine | Runs | Refused | Reads | Backlog: peak, end, trend | Fullest | Two copies after |
|---|---|---|---|---|---|---|---|
| Link, 160 MB/s, before workers passed over wedges | Load 70, beside a disk benchmark | 10 x 30 s | 4,623 | 1.15 | 108, 52, +20 | 100% | 28 s |
| Link, 160 | Load 40 to 70 | 10 x 30 s | 105, within 15 s | 1.00 | 97, 4, +1.0 | 75% | 10 s |
| Link, 160 | Idle | 10 x 28 s | **0** | 1.00 | 89, 2, +0.1 | 73% | 11 s |
| Disk, 140 | Load 94; a test of the set-up | 2 x 8 s | 89 | 0.81 | 10, 8, +19 | 81% | Not in 12 s |
| Disk, 140 | Idle | 10 x 28 s | **0** | 1.00 | 78, 2, +1.8 | 75% | 11 s |

The idle trials ran three at a time on one 32-core VM, once each. Their positive trends come from the absence of workers: that backlog
was gone 65 and 80 s after their return. **The guess that direct copies would fail at 160 MB/s was wrong.** They hold, with both links
at about 90%. Drafts use 80% of the receivers' links and 53% of the sender's. Neither design's highest rate was searched for, and the old design
has no idle trial. The trials on the loaded machine say little about either design: in the worst, frames were refused from the 12th second,
before any file was due. `nice` was probably of no use there, because the kernel's autogroups were on. That trial also shows a weakness:
while the disks filled, all reads fell to 20 to 30 MB/s for 30 s, and it is reads that free space.

## What an archiver accepts

A worker can be killed, paused, or of another version, so its file is only a candidate.

| Option | Verdict |
|---|---|
| The worker publishes the file, and reports it | It could replace a last copy, and the report would need trust |
| The archiver copies the frames from the draft to a file of its own | Safe and simple, but doubles the writes to the archive |
| The archiver renames the draft if its frames have the pinned checksums | Accepts wrong geometry, metadata, or links to other files |
| The same, and it compares all else with an outline that it writes in memory from those frames | **Chosen**. 0.8 core-s/GB, against 0.3 for the checksums alone and about 2.2 for fetching, writing and verifying |

The draft must belong to the archiver's account, because an owner can change a file after its verification. A processor that forks
would pass the open file on, so a fork ends the draft. The registry stores nothing about drafts, and the rules for a release are unchanged.

## Who fetches a wedge

Archivers leave alone the wedges that are leased to workers with the archive, and as many ready ones, which are due within one attempt.
They fetch the rest, and workers read those files. At first a worker could also claim the wedge that an archiver was fetching. Reads then reached
220 to 240 MB/s for 160 of ingest, just when a backlog made the links scarce. Workers now pass over such a wedge for up to 10 s, and reads are 1.00.
The machine's load differed between those two trials, so only the count of reads compares.

The first trial of direct copies never became archived. Four jobs had taken about 45 s under overload, and left out frames that could be read later. Their retry
waited ten times as long. That pause now applies only to a job that added nothing.

## The rate of archivers alone

`python -m benchmarks.export --frame-count 400`, at a load of 45 to 85: 92%, 78% and 78% of a verified copy with wedges of 50 frames, and 82%
with 25. The aim of 90% is not shown. In the last run, 0.5 s of 5.5 passed before the first wedge began, and one wedge ran alone for the
last 0.8 s. Between them, eight slots took about 1.95 s for 225 MB each (0.92 GB/s; the copy had 0.79): 1.1 s to fetch and write, and 0.6 s to
read back. The guess was that the gap is the start and the end of a short run. Twice the frames (`--frame-count 800 --wedge-size 25`) did not
confirm it: 90%, 72% and 78%, while the load rose from 41 to 93. Nothing was changed for it.

On an idle VM, the same command gave 1.46 and 1.50 GB/s, which is **94% and 91%** of the copy; a time limit cut off the third repeat. On another, it gave 1.28 and 1.44 GB/s,
170% and 88%, because the copy itself moved from 0.75 to 1.64 GB/s. So the rate is at the aim, without margin. Scaling to eight hosts is not shown: here they would share one disk.
