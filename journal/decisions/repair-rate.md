# Repair at the spare rate

## The problem

At full size, the repair of a lost sixth (180 GB) took 232, 1,000 and 940 s, while the receivers were half idle. Two causes were suspected, and had never been told apart:
repair yielded above a fixed delay of frames, 0.18 s, which those hosts had without any repair; and the coordinator might plan too little, or too slowly.

Each was reproduced by itself. **The fixed delay cost a factor of five, and the planner 30% to 40%.** The two longest repairs also had [an overloaded coordinator](../bugs/registry/unreported-frames-counted-for-each-sync.md).

With the changes below, the repair at full size took 58 s, including the 10 s of `repair_delay`. The median receiver ended 47 s after the loss, and the last 14 s later. That is one run, with other changes too,
and on quieter hosts (6% of the median receiver's time was stolen, against 10%), so the gain cannot all be attributed to these rules.

## The delay that other traffic causes

The scheduler now measures the *unloaded delay*, and its limits in seconds apply to the rest. The whole delay still counts against the sender's buffer, so a sender with a buffer of 1 s sees almost no change.
The standing delay is the minimum over three unloaded round trips, because the delay of a busy host also varies widely, and each high report shrank a window by 30%.

`benchmarks.scale_model` ran six receivers in network namespaces, and cut one off. Old and new alternated three times on an otherwise idle 32-core VM. The new version has all changes of this page. **No trial had a gap.**

| Trial | Spare, MB/s | Repair before, MB/s | Now | Acknowledgment p99 before, s | Now |
|---|---|---|---|---|---|
| Busy hosts | 124 | 12; 14; 14 | 61; 66; 60 | 0.76; 0.79; 0.84 | 0.87; 0.90; 0.91 |
| Busy hosts, and one link of 14 MB/s | | 6; 8; 6 | 27; 20; 18 | 2.0; 1.7; 1.8 | 1.7; 2.1; 1.9 |
| Links at 90%, a buffer of 1 s | 20 | 14; 14; 13 | 13; 16; 15 | 0.45; 0.48; 0.45 | 0.51; 0.46; 0.48 |
| Links at 90%, a buffer of 9 s | 20 | 13; 11; 12 | 18; 21; 18 | 0.87; 0.70; 1.0 | **1.3; 1.6; 1.3** |
| Disks at 90%, with caches too small for the workers, whose backlog grows with both versions | 10 | 4.0; 4.8; 5.5 | 3.6; 5.6; 4.2 | 0.71; 0.68; 0.65 | 0.81; 0.66; 0.71 |

*Busy hosts* is `ACKNOWLEDGMENT_DELAY=0.2` with `--receiver-module benchmarks.delayed_receiver --receiver-rate 45e6 --frame-size 1600000 --load 0.45 --sender-count 3 --buffer-seconds 9 --seconds 80 --fault-seconds 30`.
*At 90%* is `--receiver-rate 40e6 --frame-size 550000 --seconds 65 --fault-seconds 12`. All have `--fault cut-receiver --wedge-seconds 4 --buffer-pool 256MiB`.
The workers' median result delay was 4.5 to 5.0 s with both versions in the first, third and fourth row. In the fourth, the backlog's trend was 0.0 to 1.4 wedges a minute, against 0.4 to 0.9.

In the fluid model, this rule alone takes a backlog of reads from 29% of the spare link to 97%, at an unloaded delay of 0.35 s, and from 61% to 100% at 0.2 s.

| Wrong guess, or fault on the way | Change |
|---|---|
| Repair's own reservation can fail the trial of the spare gate. Repair then ran until two fifths of the buffer: 3.5 s of delay in the model, with the old rules too | A second gate, at 0.4 s. At 0.31 s it failed a test with a buffer of 1 s |
| The delay was measured only while no operation waited. The scrub waited for that very delay to fall, so on one receiver nothing was learned for 30 s | Only waiting reads of workers, archivers and other readers count as a backlog |
| A minimum over minutes, as in LEDBAT | Rejected on paper: a varying delay is far above its minimum, and the minimum drifts upward under our own traffic |

## The planner

A target held up to 16 tasks of 48 MB, whatever its speed, which is a minute of work on such hosts. And tasks were chosen by series, although each record has only one source, so a repair ends when its last source does.
A target now holds 5 s of work at its own rate. Tasks are chosen by source, from an index, and a source has at most 32: at full size, 1,399 tasks had timed out in the queues of five slow sources.

`python -m benchmarks.scale.repair_planning` runs the real state machine against modelled links, on a virtual clock. Each figure is one run, and only its CPU time is not deterministic.

| Shape | Limit, s | Before, s | Now | The last target after the median one: before, s | Now |
|---|---|---|---|---|---|
| 192 receivers, 16 senders, rates that differ twofold | 44.8 | 62.6 | 49.2 | 8.1 | 5.0 |
| 6 receivers | 35.8 | 45.4 | 37.7 | 0.1 | 0.8 |
| 48 receivers, 100 short runs | 10.9 | 21.3 | 19.2 | 1.0 | 0.6 |

Planning did not become cheaper: it took about 7 CPU seconds with both, on a loaded machine, because there are twice as many tasks. With one target ten times slower than the others, the old plan did not end within five times the limit.

## Transfers and syncs

Each of a target's four threads waited for a read, a transfer and a sync in turn.

| Option | Six receivers on tmpfs, with 10 ms added to each read and sync, on a loaded machine | |
|---|---|---|
| Four threads | 0.38 to 0.41 GB/s | |
| 16 threads | 0.71 GB/s, once | Rejected. With five or more, repair oscillates on a link that it shares with frames, and gets 0.60 of the model's link in place of 0.72 |
| **Four transfers, which run ahead of their syncs** | 0.53 and 0.41 GB/s | On the idle VM, with 5 ms added: 1.59 to 1.61 GB/s, against 1.28 to 1.40 with the old code |

`python -m benchmarks.repair` measures this. On disks that are capped at 60 MB/s, repair reaches 0.15 GB/s, which is the limit, and the targets end within 1.1 s of each other.
The VM's real disk gave 0.4 or 1.8 GB/s with either version, so it shows nothing.

## A drain's three reads

[A drain reads each record three times](../bugs/receivers/drain-counts-corrupt-copy.md), and writes it once. On those capped disks it took 27 to 30 s, where its limit is 22 s and a repair takes 13.4 s.
Counting the copy's read as a verification would lower that limit only to 20 s, because the draining receiver's disk could then no longer serve as a source. Not reading the new copy back would give up the check. So it stays.

## A receiver's CPU time

At 17 MB/s from eight senders, with workers, a receiver used 7% of a core: 2.0 points for writing, 1.9 for receiving, 0.9 for reads, and no more than 0.5 for any other thread. A repair costs 2.0 to 2.5 CPU seconds a GB
on a real disk, for source and target together. No single waste showed, and nothing was changed for it.

## What still stands in the way

- **A source without idle CPU time.** In the repair of 940 s, one receiver lost half of its time to the hypervisor. It served 3 MB/s of reads beside 19 MB/s of ingest, and held the only copy of 1.1 GB. The row with the slow link reproduces that:
  its last records come at 3 MB/s. Only moving its ingest elsewhere would help, and senders do not know of repairs.
  Letting three repair reads pass the link's window (`git apply experiments/repair_read_floor.patch`) gave 27, 25 and 22 MB/s in that row, but a p99 of 1.9 to 2.5 s, and a backlog trend of 1.1 to 3.4 wedges a minute at 90%. It was not kept.
- On busy hosts, repair gets half of the spare link. The outbound window is at its minimum there, because bursts of frames raise the round trip by more than its target of 20 ms.
- A reader that has a backlog from a sender's first frame on keeps the unloaded delay from being measured. The trials of the gate then apply, as before.
- Targets can end up to 5 s apart, which shows in a repair of a few seconds.

## The cost for small frames

`benchmarks.write_read worker wedgeline --gigabytes 1.5`, four alternating runs on a fresh VM, with every change since 01c51ec2. The host was contended during the last pair. There is no difference beyond the noise.

| Frames/s of 20 kB | 01c51ec2 | 59632af4 |
|---|---|---|
| `wedgeline worker` | 71,300; 71,400; 78,700; 78,100 | 80,200; 76,900; 69,700; 52,000 |
| `claim_wedge` | 42,400; 40,000; 37,300; 27,400 | 40,900; 40,800; 39,900; 30,600 |
