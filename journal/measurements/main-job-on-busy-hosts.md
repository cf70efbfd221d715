# The main job on busy hosts

## The question

The last whole run [missed the rate](main-job-repeated.md), with 51 takeovers and a repair of 17 minutes. Since then a busy coordinator no longer counts as dead, and copies are assessed in bounded steps.
Where does the time go now, with the three failures and a tenth of one sender's CPU time taken? And after the changes that this run suggests, what is left, and at what rate does the cluster stop holding?

One machine cannot answer that, because its disk cannot take the 4.2 TB of two copies, and its links have no delay. The hosts' disks of 32 GiB set the smallest cluster: 192 receivers.

## The answer

There were two runs, on different hosts. **In both, all five promises held and there was no gap.**

**Before the changes, on 01c51ec2, the registry collapsed.** From about 15 s after the loss, it answered no status for four minutes, and claims and commits took up to 122 s. It did not recover by itself.
We removed one call from the coordinator's code on the hosts, and restarted the three registry nodes, so **that run is not of one version, and had a fourth fault**. Version 0.4.1 had replaced its coordinator 51 times there, which at least emptied the queue.
So the rule that a busy coordinator is not dead had turned a slowdown into an outage, and 96 receivers on one machine had not shown it. [The bug's entry](../bugs/registry/busy-coordinator-causes-a-storm-of-routes.md) has the cause.

**After the changes, on cd1f95bb, the run took 1.001 times its limit**, with no takeover. Its hosts were quieter: the hypervisor took 6% to 7% of each role's time, against 11% to 12%, and at most 10% of a sender's, against 37%.
So the two runs do not show what each change gains. The entries on [late pieces](../decisions/late-pieces.md), [failovers](../decisions/spurious-failovers.md), [finding a copy](../decisions/finding-a-copy.md) and [the coordinator](../decisions/coordinator-with-many-receivers.md) do.

## The set-up

The scenario, the roles and the three failures are those of [the first run](main-job.md#the-set-up), with eight cores on every sender. 150 workers join at 180 s. A failure domain of 32 receivers is cut off and loses power at about 305 s (310 s before the changes).
A worker is paused for 40 s at 360 s. On one sender, a real-time process took a tenth of each CPU in bursts of 3 ms. No host was replaced or chosen.

The workers decoded the pixels that were sent, in every wedge that they committed. `verify` read two copies of every frame afterwards.

## Duration and limit

| | Before | After | Aim | How it was counted |
|---|---|---|---|---|
| **First frame to last result, s** | 1,325.6 | **1,221.7** | Within 1% of the limit: met | |
| The limit, s | 1,220.2 | 1,220.2 | | The latest sum of a wedge's last emission and its modelled integration |
| The network alone, s | 615 | 312 | | Raw TCP through two receivers and on to a worker host, just before: 3.4 and 6.7 GB/s. The first is [too low](six-receivers.md#a-wrong-reference), because its routes were random |
| Takeovers | 0, apart from our restart | 0 | 0: met | The epochs |
| Bytes on the senders' links beyond the frames' own | 12.1% | 0.8% | 2%: met | The interfaces' counters. The senders counted 0.65% as resent |
| Repair of 177 GB, s | 940 | 61 | Twice the limit: met only if `repair_delay` counts in both | See below |
| The active registry host's processes, in cores, before the loss | 0.83 to 0.89 | 0.71 to 0.75 | 0.2 for the coordinator: **missed** | These include etcd. The coordinator's process alone had 0.71, and then 0.56 |

**The limit of the repair** is an estimate. Five sixths of 6.7 GB/s, less the 1.73 of the run, leave 3.8 GB/s of frames. A frame crosses the receivers' links four times, and a repaired one twice, so that is 7.7 GB/s of repair, or 23 s.
With the 10 s of `repair_delay`, the ratio is 1.8. Without them on both sides, it is 2.2.

## Phases

Seconds from the first frame, after the changes, and in parentheses before them.

| Phase | Machines | 50% | 90% | Last | Why the last ones were last |
|---|---|---|---|---|---|
| Sending: last acknowledgment | 16 | 1,200.2 (1,200.4) | 1,200.3 (1,200.6) | 1,200.4 (1,200.7) | No tail. Before, two senders that lost 29% and 34% of their time were up to 44 s behind, and caught up |
| Joining: first grant, from the join | 150 processes | 1.0 (1.4) | 1.4 (2.2) | 2.2 (4.0) | No tail |
| Repair: 99% of a receiver's part | 160 | 352 (821) | 362 (1,164) | 366 (1,250) | More work: the last had 1.5 GB, and the median 1.1. They were idle for two thirds of the time. Before, the tail was one source whose host lost half of its time |
| Processing: last result | 40 | 1,212.8 (1,317.0) | 1,216.6 (1,321.4) | 1,221.7 (1,325.6) | More work: the last three wedges drew 19 to 25 s of integration. Before, the outage's backlog was never cleared |
| `verify` of 4,163 GB, from its start | 160 | 16 (130) | 26 (148) | 48 (234) | Not examined. The hypervisors' caches may explain the difference |

## Requests

| Seconds | Count | Median | p99 | Maximum | Before: median, p99 |
|---|---|---|---|---|---|
| Emission to acknowledgment | 1,320,000 | 0.19 | 0.57 | 2.9 | 0.28, 35 |
| The same, in the 11 s around the loss | 12,100 | 0.18 | 1.1 | 2.3 | |
| The same, on the sender that lost a further tenth of its CPU time | 82,500 | 0.21 | 0.57 | 2.7 | |
| Claim of a wedge that is saved already | 5,703 | 0.039 | 0.35 | 4.2 | 0.27, 93 |
| Last acknowledgment to the grant, for a claim that waits | 7,292 | 0.10 | 0.51 | 1.5 | No claim waited |
| Fetch of a wedge | 13,196 | 0.55 | 2.6 | 8.7 | 1.0, 6.5 |
| Commit, with the upload of the result | 13,196 | 0.068 | 0.43 | 0.82 | 0.46, 93 |
| Last frame to result in the last quarter, less the integration | 3,129 | 1.4 | 3.0 | 4.9 | 149, 189 |

The aim of 0.25 s for the p99 of claims and commits is **missed**.

## Shares of the time

Of all cores of a role, until 90% of the worker hosts had finished, after the changes and in parentheses before them.

| Role | Computing | System calls | Network stack, tunnel and other processes | Waiting for the disk | Waiting for the hypervisor | Idle |
|---|---|---|---|---|---|---|
| Senders | 4% (7%) | 1% (1%) | 6% (8%) | 0% | 6% (12%) | 83% (72%) |
| Receivers | 5% (8%) | 2% (4%) | 23% (26%) | 0.6% (0.8%) | 7% (11%) | 63% (50%) |
| Workers | 4% (6%) | 1% (2%) | 14% (15%) | 0% | 6% (12%) | 75% (65%) |
| Registry | 15% (20%) | 5% (6%) | 11% (19%) | 0.8% (0.4%) | 7% (12%) | 61% (43%) |

| A worker's time | Modelled integration | Waiting for the detector | Waiting for frames | Decoding and hashing | Waiting for a grant |
|---|---|---|---|---|---|
| After | 77.8% | 15.6% | 4.2% | 1.8% | 0.6% |
| Before | 70.9% | 0.0% | 8.6% | 2.8% | 17.8% |

![Ingest rate, latency, backlog, watermark and worker count](../../docs/full-run.png)

## Past the user's load

The hosts of the second run, emptied, on 4bd0d87a, with 200 workers. One trial each. Raw TCP with one read of each byte carried 7.2 GB/s just before. In every trial the checker passed all five promises, no frame was refused,
and the coordinator stayed. The receivers' counters of these trials could not be fetched.

| Trial | Share of raw TCP | Outcome | Acknowledgment: median, p99 | Fetch: median, p99 | Resent |
|---|---|---|---|---|---|
| 2,200 images/s for 40 s | 48% | Holds | 0.27, 0.69 s | 0.9, 3.1 s | 0.7% |
| 2,950 for 40 s | 64% | Does not hold. One sender, which lost 43% of its time to the hypervisor, was up to 7.7 s behind. The 15 others were at most 1.7 s behind | 0.21, 7.6 s | 1.2, 3.9 s | 0.7% |
| 2,500 for 70 s; a failure domain is lost at 31 s | 54%, of which a sixth is then lost | Marginal: the lag of the acknowledgments grew by 0.9% of the time, and 0.5% holds | 0.23, 1.2 s | 1.3, 3.3 s | 1.9% |
| 1,100 incompressible frames/s of 1 kB to 30 MB, in bursts of 2,200, for 40 s; integration with a median of 3 s and a sigma of 1 | 44% | Ingest holds, and the workers do not | 0.52, 2.5 s | 11.5, 27 s | **43%** |

The aim of 70% of raw TCP is **missed**: 48% is the highest share that held.

## What stands in the way

1. **The slowest sender, as before.** Every wedge has frames of every sender, so one host that loses 43% of its time sets the rate of all, at about 160 images/s each.
2. **Bursts cause resends.** In the last trial, each burst filled a sender's own link for about a second, and nearly all resends followed a timeout. The extra traffic is the likely cause of the slow fetches; the two were not told apart.
3. **The coordinator's core.** Only half of its samples were in the state machine: 14% describing runs for the scenario's status polls, 10% the senders' reports, 8% reconciliation and 4% the receivers' syncs. The other half was the event loop, sockets, gRPC and threads.
   A commit of an inline result, which needs no receiver, has nearly the same p99, so the registry sets that figure.
4. **The median acknowledgment of 0.19 s.** A stripe of ten frames from ten senders goes through one pair of receivers at once. A model gives 0.03 s with stripes of one frame. This was not changed.
