# Faults on separate machines

One machine cannot show a power loss or a partition. These tests ran on virtual machines, with `wedgeline qualify record`
on the client hosts and `wedgeline qualify check` as the judge.

## Set-up

Twelve machines with 2 cores and 8 GiB each: three registry hosts, five receivers, one sender host, two worker hosts and
one host for the driver, the readers and the lease clients. Servers had default settings. A power loss killed every
process without closing its connections, and dropped the unsynced writes on the data disk. The client hosts never lost
power.

Two senders emitted 400 frames/s of 1 kB to 500 kB (32 MB/s), in runs of 29 or 40 s that were read back and deleted.
One frame in a hundred was sent again, and as many again with other bytes. There were 12 worker slots. Without a fault,
emission to acknowledgment took a median of 23 to 32 ms.

The network was tunnelled through the machines' own cores, the processors differ by up to a factor of 2, and an
uncapped `fdatasync` takes under a millisecond there. The figures show the pauses that faults cause, not throughput. Most
are single observations.

## Directed faults

| Session | Commit | Length | Result |
|---|---|---|---|
| 1, with frames up to 1 MB (58 MB/s) | f46e97b | 6 min | **Stuck** in run 8: see below. The six runs that were read back had no violation |
| 2 | 7db536f | 10 min | All five promises held: 224,042 frames, 11,214 results |
| 3 | 3aa0111 | 8 min | All five promises held: 176,033 frames, 8,811 results |

"Acknowledgment" is the longest time from emission to acknowledgment. "Commits" is the longest time without an accepted
commit, apart from the pause between runs; a dash is under 0.5 s.

| Fault | Session | Acknowledgment | Commits | Notes |
|---|---|---|---|---|
| Power loss on one receiver, 5 s | 1, 2 | 0.44, 0.24 s | 0.4, 0.5 s | |
| Power loss on all eight servers, restarted after 5.5 and 1.9 s | 1, 2 | 9.6, 5.8 s | 8.0, 4.9 s | All were first stopped within 20 ms of each other. The senders had caught up after 17 and 9 s |
| A receiver is destroyed mid-stream | 3 | 0.31 s | - | While it was gone, the first frames of each new run waited up to 1 s |
| A receiver is destroyed between two runs, then replaced with an empty disk | 2 | 0.30 s | | 1.6 GB had two copies again 21 s after the loss, of which 10 s is `repair_delay`. The replacement served 1.5 s after its start |
| Receiver and sender partitioned, 8 s, both ways | 1, 3 | 0.24 to 0.47 s | - | |
| The same, one way | 1 | 0.28 s | - | |
| A receiver and the other receivers partitioned, both ways and one way | 1 | 0.30, 0.29 s | - | |
| A worker host cut off for 12 to 15 s, both ways and one way | 1, 3 | 0.38 s | - | |
| The active coordinator's host cut off from the other registry hosts, both ways and one way | 1 | see "Duplicates" | 1.4, 2.1, **7.5, 8.1 s** | A bug: see below |
| The same, after the fix | 3 | under 0.2 s | 1.3 s | |
| The active coordinator cut off from clients and receivers, but not from its peers, 8 s | 1 | see "Duplicates" | 10.8 s | It still writes to etcd, so nobody takes over |
| A receiver's disk limited to 20 operations and 2 MiB a second, 12 s | 2 | 0.27 s | - | |
| All registry disks limited to 50 operations a second, 104 s | 2 | 14.7 s: see "Duplicates" | 1.8 s | No takeover. The backlog reached 604 wedges |
| Server clocks stepped by -4, -1 and +2 hours for 20 s, during the previous fault | 2 | | | No takeover, and no effect that could be told from the slow disks' |
| A registry host with a standby coordinator is destroyed, then replaced | 2 | 5.2 s: see "Duplicates" | 3.4 s | Two more pauses of 1.5 and 2 s followed, probably while clients probed the dead host (changed in 20ca67f). The replacement was a voter 1 s after its start (7 s in session 1) |

### What they found

**A sender hung in `close`.** In session 1 the coordinator was cut off at the end of a run. The frames of the last 3 s
stayed pending, in partly filled batches, and the senders never ended. That matches a bug which the local fault runner had
just found: a sender that is sealed while closing. No stack dump was taken here. It did not recur after the fix.

**A takeover took 8 s**, because etcd blocked linearizable reads after an election. Both bugs are in
[bugs-found-by-checks.md](bugs-found-by-checks.md).

**A sender logged 239 warnings in 17 s** while it caught up. It now logs one every 10 s.

**Duplicates.** To compare a frame that was already reported with its first copy, `send_frame` asks the registry for the
checksum, on the caller's thread. This load sends eight such frames a second, so its senders stop whenever the registry
does. That is the probable cause of each long acknowledgment time above that came with a registry fault; a load without
duplicates was not run for comparison. It is not fixed.

## The power-loss test can fail

The receivers ran a temporary copy of the package in which segments are opened without `O_DIRECT` and an append skips
`fdatasync`. They lost power about 13 s into a run. The checker failed promise 1, and the other four with it: "status reports
5084 frames without a copy", which is about every frame sent until then.

The first attempt removed every `fdatasync` of the store. That proved less: each receiver then refused its directory,
because its metadata file was corrupt, and the qualification failed before any read-back.

## An hour of random faults

Commit 7db536f, 63 minutes of load in 120 runs, with faults during the first 61. Leases lasted 2 s, and 2% of the attempts
failed on purpose. Faults on servers and on the network were drawn at random and lasted 2 to 14 s, with about 6 s between
them and one interval of 60 s. The pauses overlapped the faults that followed, and the faults on clients overlapped them all.
A disk was emptied only if status showed every node up and two copies of everything; 11 draws were skipped for that reason
and are not counted.

| Fault | Count |
|---|---|
| Power loss on one receiver / on all five | 24 / 19 |
| Power loss on one registry host / on all three | 22 / 10 |
| A receiver / a registry node killed, and restarted on an empty disk | 24 / 8 |
| Partition, both ways (two or three sides) / one way | 92 / 45 |
| A receiver / a coordinator / an etcd member paused | 12 / 13 / 14 |
| Slow disk | 14 |
| Packet loss, with delay or with reordering and duplication | 8 |
| A server's clock stepped by two hours | 6 |
| **On servers and the network** | **311** |
| A worker killed / terminated / paused | 64 / 73 / 66 |
| A sender killed / paused | 37 / 33 |
| **On clients** | **273** |

**The checker's verdict was "failed", with one violation**, explained below. All of its other checks passed. Every
acknowledged frame was read back with the right bytes (1,367,725 frames), 66,643 wedges had one result each, 2,428 stale
commits were refused, and the final check found two copies of everything that was stored. The 24,635 gap frames were all
reported as gaps; killed senders and frames skipped on purpose are expected to leave some.

Emission to acknowledgment took a median of 23 ms, 10.2 s at the 99th percentile and at most 18.1 s. The longest times
without a commit were 18.2, 17.3, 15.9 and 15.7 s. Each of those four began within 3 s of a sender being paused or killed
for 8 to 14 s, and every wedge needs both senders. No server logged a traceback.

In six of the power losses on all registry hosts, the time from the restart to an active coordinator was looked up: 2 to 8 s,
and 13 s once, when a partition followed. In the one slow case that was examined, 3.5 s passed before the launch guards started etcd, probably in reading its log.

### The violation

"Status reports 1397 frames without a copy", in run 53, 29 minutes in. The driver reads a run's status once, before it reads
the frames back, and the checker fails any `lost_frame_count` above 0 there. That read came 7.8 s into a 14 s pause of one
receiver and 3.9 s into a 13 s power loss on another. Status counts a frame as lost when no *reachable* receiver holds it,
and 1,397 of 11,190 frames is about the tenth that one pair of five receivers shares. The read-back waited for them, and
returned all 11,190 frames without an error.

So no frame was lost, and status did what it is documented to do. The checker and the product disagree about the word
"lost" while two receivers are down. There were two ways to settle it: status could count frames apart whose holders are
only unreachable, or the read-back could take its lost count after it has read the frames. The second was chosen. This
hour's verdict stands as failed; "A second hour" below ran with the new checker.

### A later commit

The same load ran for 13 minutes on 9b52f68, with four receivers: 19 partitions, 3 power losses on all receivers, 19 servers
killed, 17 paused, and 49 faults on clients. All five promises held, over 250,224 frames and 12,174 results.

## A second hour

Commit 96cd866, on the same layout: 67 minutes of load in 128 runs, with faults on servers during 66 and on clients during 64.
It ran once. **The check failed with `--clock-uncertainty 100ms`, the value chosen beforehand, because the client hosts'
clocks drifted 153 ms apart. With the timestamps corrected for that drift, all five promises held at 2 ms.** The results are under "The verdicts".

Three senders emitted 80 frames/s of 100 B to 4 MiB, log-uniform (28.5 MB/s on average), so about one frame in eight was 1 MiB or
more. That is a fifth of the first hour's frame rate. Wedges had 5 frames. The seed was 2027. Leases, deliberate failures
and duplicates were as in the first hour, and the faults on clients were those of `random-faults-hour`.

Faults on servers and on the network were drawn at random, lasted 2 to 14 s, and had 2 to 8 s between them. Pauses and
clock steps overlapped the faults that followed. A disk was emptied only if status showed every node up and two copies of
everything; 21 draws were skipped for that reason and are not counted.

| Fault | Count |
|---|---|
| Power loss on one receiver / on all five | 27 / 21 |
| Power loss on one registry host / on all three | 28 / 17 |
| A receiver / a registry node killed, and restarted on an empty disk | 27 / 9 |
| Partition, both ways (two or three sides) / one way | 97 / 51 |
| A receiver / a coordinator / an etcd member paused | 16 / 18 / 17 |
| Slow disk | 16 |
| Packet loss, with delay or with reordering and duplication | 10 |
| A server's clock stepped by two hours | 8 |
| **On servers and the network** | **362** |
| A worker killed / terminated / paused | 219 / 245 / 223 |
| A sender killed / paused | 98 / 100 |
| **On clients** | **885** |

Every acknowledged frame was read back with the right bytes (286,564 frames), 56,020 wedges had one result each, 2,867
stale commits were refused, and the final check found two copies of everything that was stored. The 10,780 gap frames were
all reported as gaps. The coordinator's epoch reached 61.

Emission to acknowledgment took a median of 24 ms, 11.7 s at the 99th percentile and at most 21.0 s. The longest times
without a worker's commit were 14.6, 13.3, 12.6 and 10.9 s. No server logged a traceback. The clients logged 1,096, all
from the attempts that fail on purpose.

### The verdicts

| Timestamps | `--clock-uncertainty` | Verdict |
|---|---|---|
| As recorded | 100 ms, chosen beforehand | **Failed**: 9 violations of promise 2 and 34 of promise 4 |
| As recorded | 160 ms, the measured offset rounded up | All five promises held |
| Corrected for the measured offset and drift | 100, 20, 10, 5 and 2 ms | All five promises held |

The checkers of 96cd866 and of 904dee5 gave the same verdicts. The later one also reports acknowledged frames that were
filled in as gaps.

All 43 violations were about the order of two events in real time. In 9, a lease client got a token "after" a worker had a
greater one. In 34, from minute 56 on, a reader missed a result or read a lower watermark "after" a commit. The lease
clients and the readers ran on the driver's host, and the workers on two others.

The clocks were not synchronized during the load. Two minutes after it, their offsets were measured with a UDP echo, three times in
90 s, each the shortest of 20 round trips (at most 2.5 ms):

| Host | Behind the driver's host | Drift | Extrapolated to the start of the load |
|---|---|---|---|
| First worker host | 155 ms | 32 ppm | 25 ms |
| Second worker host | 135 ms | 27 ppm | 24 ms |
| Sender host | 98 ms | 18 ppm | 23 ms |

A worker's commit was therefore stamped up to 153 ms too early, and seemed to precede reads that really came first. The
100 ms was an assumption, and false from about minute 40.

A larger uncertainty alone would prove little, since it also hides real violations. So a one-off script mapped each
timestamp to the driver's clock, with a straight line through the first and last measurement and nothing fitted to the
history. That history passes at 2 ms, and the verdict rests on it.

The script subtracted, from each `time`, `start_time` and `end_time`, the line through these offsets from the driver's clock. They
were measured at the Unix times 1799392272.5 and 1799392361.9: -98.28 and -99.91 ms on the sender host, -154.65 and -157.47 ms
on the first worker host, and -134.83 and -137.23 ms on the second.

### An independent review of the correction

The offsets were not measured before or during the load, so constant drift was an assumption. A model that had written neither
the script nor the checker tested it against the history, with pairs of events whose order does not depend on promises 2 and 4.

- The worker hosts drifted at 30 and at 24 to 27 ppm, against the measured 32 and 27. Near the end they lagged by 127 to 177 and
  111 to 157 ms. The raw record has 121 results that were computed before their frames were sent; the corrected one has none.
- Each of the 43 violations is between two hosts, and at least 14 ms smaller than the offset at that time. Between processes of
  one host there is none at 0 ms. The corrected record passes at 0 ms too.
- Of 80 injected violations of 10 to 99 ms, the corrected check at 2 ms caught all, the original one 43, and the raw one at 160 ms
  16. So the pass at 160 ms is no evidence, and the corrected check is stricter than the one that failed.
- The history confirms the offsets only to within about 40 ms, so a smaller violation between hosts could be hidden. The sender
  host's lag is bounded only from above; none of the 43 involves that host.

`qualify check` trusts the uncertainty that it is given. Later runs kept the client hosts' clocks synchronized
([promise-check.md](promise-check.md)).
