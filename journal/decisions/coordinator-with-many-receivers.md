# The coordinator's load with 192 receivers and 16 senders

## The problem

In the main job at full size the active coordinator used 0.71 to 0.86 cores without a fault, for 11 commits a second. The aim is 0.2. `python -m benchmarks.scale main-job-messages` reproduces that on one machine,
with real coordinators and etcd, and with coroutines that send the messages of 192 receivers, 16 senders, 200 workers and two readers. It showed 0.77 cores on a nearly idle machine:

| Share | Work |
|---|---|
| 15% | 580 to 800 reports a second, of one or two frames each |
| 13% | Assessments. Each visited all receivers, and each new frame was assessed when a receiver listed it, and again when it settled |
| 10% | Trims. Each tick started one for a frame or two, and visited all receivers for each frame |
| 8% | Statuses |
| 3% | The handler of 880 syncs a second |
| The rest | Sockets, the loop and etcd transactions. A sync could not be deferred, so transactions ran back to back |

## What was done

Three alternating runs of 20 s, on a 32-core VM at a load average of 85 to 175. Such a load makes every message cost more, and lowers the rates of the first row, whose clients wait for answers.

| Change, each on top of the previous ones | Syncs/s | Reports/s | Coordinator's cores |
|---|---|---|---|
| Before | 824, 620 | 522, 237 | 0.74, 0.51; another run failed an assertion of the benchmark |
| Routine syncs are deferrable, and all receivers together send 240 a second. New records are assessed once, in groups. An open session's surplus copies are trimmed together | 214 to 223 | 460 to 505 | 0.51, 0.48, 0.45 |
| A partitioned sender reports when its share of a wedge is saved, and otherwise less often | 220 to 231 | 175 | 0.46, 0.42, 0.39 |
| It uses only the interval while wedges wait for workers. Trims are planned from the holders of each stripe. Statuses share a measurement of the storage | 204 to 233 | 71 to 80 | 0.32, 0.36, 0.31 |

The changes within a row were not measured apart. The p99 of claims in the last row was 0.67, 0.03 and 0.13 s, and that of commits 1.5, 0.08 and 0.25 s: the benchmark's own process waits for a core too.
In one run with the loss of 32 receivers, at a load average of about 75 and with tracing, the coordinator used 0.42 cores before the loss and 0.59 during the repair. Claims then had a p99 of 0.11 s and commits 0.20 s, without a takeover.
With 1.28 M frames saved it used 0.36 cores, against 0.34 with 0.3 M, on one intermediate commit.

**Costs**, all only with more than 48 receivers or with several partitions. A silent receiver is noticed after up to 2.6 s in place of 2. A new frame's copies are counted up to 2 s later, and status shows free space that is up to 1.4 s old.
A frame of a partitioned run is reported up to 0.2 s later, unless its report can give an idle worker a wedge.

## What did not help

- **Handling calls in bursts.** A report cost 390 microseconds in the server and 136 in a loop, so cold caches looked like the cause. Serving all connections every 40 ms gave 0.27 cores against 0.34, in one pair of runs, and raised the p99 of commits
  from 0.25 to 0.40 s. It was one line (`call_later` in `TurnQueue.resume_turns`), and is not kept.
- **Tuning the handler of reports.** Its profile is flat: no function has over 7%. Removing the repeated conversions and sums changed nothing that the noise let through. Fewer reports did.

## What stands in the way

The aim is missed. About 480 calls and 60 transactions a second remain. Of 0.42 cores, 61% is the interpreter, 13% the kernel and 7% gRPC. No handler has over an eighth: reports 0.05, syncs 0.04, assessments 0.035, statuses 0.025, trims about 0.02.
The sync interval cannot pass 0.8 s, because receivers carry the senders' heartbeats. Each read of a poller is a transaction of its own, at about 1.4 ms. Halving the rest needs receivers that report through one of their failure domain,
and reads that need no transaction.

## The longest steps, and a takeover with 1,000 stages

`tests/unit/registry/test_stated_limits.py` prints the longest steps. A status near frame 2^28 fell from 0.14 to 0.17 s to 0.05 to 0.09 s, and the load of 200,000 chunks from 0.15 s to under 0.05.
Three remain over 0.1 s: the tick that seals 4,096 senders at once (0.4 to 0.5 s), the load of their sessions (0.06 to 0.12 s), and a cluster's status with 100 active runs of eight stages each (0.3 to 0.55 s, flat at 0.5 ms for each).

`python -m benchmarks.scale kept-runs-takeover` kills the coordinator of 1,000 processed runs of the main job with their stages. There was one takeover each time, and no answer for 3.7, 4.5 and 4.7 s at a load average of about 75.
Before completed wedges were left out of the search for empty ones, that was 7.6, 15 and 5.6 s at about 150, so the two cannot be compared; the standbys' CPU time was 2.5 to 3.1 s before, and 2.3 to 2.6 s after.
The aim of 3 s still needs a load that leaves the 172 kB of each stage's non-hits in etcd.

A drain among 10,000 real runs with a stage and an attachment each still has a step of 1.4 CPU seconds, without a takeover, and no call waited over 1.6 s. That step was not identified. Without attachments, sockets or garbage collection,
the longest were the start of the drain and a cluster's status, which summed over every dirty series and no longer does.

## A later attempt at both aims

The drain's step was [the garbage collector](../bugs/registry/garbage-collector-scans-every-run.md). The aims of 0.1 s for a step and 3 s for the takeover are still missed.

**The takeover with 1,000 stages.** Restoring the records takes 1.1 to 1.5 CPU seconds, and receiving their 178 MB about as much. The load used to wait for etcd between pages, and now requests the next page before it restores
the present one. On an otherwise idle 32-core VM, with three kills in each of three alternating runs, no call was answered for:

| | Run 1, s | Run 2, s | Run 3, s | The standbys' CPU seconds |
|---|---|---|---|---|
| Before | 3.4, 3.4, 3.8 | 4.3, 4.3, 4.3 | 4.3, 4.9, 4.9 | 2.2 to 3.4 |
| With the next page requested early | 3.0, 3.1, 3.1 | 3.9, 3.4, 3.0 | 3.8, 3.4, 3.5 | 2.3 to 3.2 |

The host's speed varied. At equal CPU times, the gain is about 0.5 s. What remains is 0.8 s until the takeover, and the CPU time. The non-hits are nearly random, so they do not compress, and every query of a stage reads them.

**A status near frame 2^28**, for a run and its stage after a report, took 0.18 to 0.19 CPU seconds. Finding the omitted frames once in place of four times gave 0.12 to 0.19. Also classifying only the new gaps gave 0.09 to 0.14,
but needed a further cache, and left the copies and counts of the same 32 MB bitmap. It was removed again.

**A status of 100 runs with eight stages each** stays at 0.4 to 0.55 s on a busy host. No function has a sixth of it. Counting stages against the limit of 100 runs would bound it, but the findings would then cover only 11 runs.

**Sealing 4,096 senders at once** stays at about 0.5 s. Ending the sessions is only a third of that. The rest examines each series, for the seal and twice for a waiting finish, and both rely on an examination in the same step.
It was profiled, and not changed.
