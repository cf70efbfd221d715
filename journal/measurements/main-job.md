# Where the time goes in the main job

## The question

One 32-core VM holds 1,100 images/s only with a store that writes nothing, and only for a minute. Its disk cannot take the 4.1 TB of a run's two copies.
So only separate hosts can answer this: does the whole run hold, with every image synced twice and decoded, while a sixth of the receivers dies? And at
what rate does it stop holding, and why? The smallest cluster that answers it is set by the hosts' disks, which have 32 GiB each.

## The set-up

The scenario is `full-run-images`, at full size: 1.32 M modelled images of 9 MB at 1,100/s through `send_image`. They shrank 5.7 times, to 2,082 GB. **One run**, on a3707d1
with the first two fixes [below](#what-it-found).

| Role | Hosts | Cores each | |
|---|---|---|---|
| Senders | 16 | 4 | Each sends every 16th image, from a buffer of 1 GB that refuses what does not fit |
| Receivers | 192 | 1 | Six failure domains of 32. Each domain stands for one of the user's six receivers |
| Workers | 40 | 2 | 200 processes. Each decodes and hashes every image, and then *sleeps* for a log-normal time with a median of 12 s, which models the integration |
| Registry; driver | 3; 1 | 2; 4 | |

The hosts are VMs whose network is tunnelled through their own cores. Their speeds differ by up to a factor of two, and vary with time. So this shows that the protocols hold
at the user's size. It says nothing about one sender at 1,100 images/s, or about one receiver at 0.6 GB/s.

The three failures: 150 workers are started at once at 180 s. At 305 s a whole failure domain, with a sixth of the stream, is cut off and loses power for good. At 360 s a worker is paused for 40 s.

**All five promises held, and there was no gap.** 13,200 wedges got one result each from 13,213 grants, and 21 stale commits were refused, the paused worker's among them. The pixels that
the workers decoded have the digests of those that were sent, in all 13,195 wedges that they committed; the scenario's lease client committed the other five. `verify` then read two copies of every frame on the 160 survivors.

## Duration and limit

| | Seconds | How it was counted |
|---|---|---|
| **First frame to last result** | **1,221.9** | |
| **The limit** | **1,220.2** | The detector sets it: the latest sum of a wedge's last emission and its modelled integration |
| The workers alone | 984 | 169,700 s of decoding and integration, over 50 workers for 180 s and then 200 |
| The network alone | 251 | Raw TCP carried 8.28 GB/s on the same hosts, in blocks of 1.6 MB from the 16 senders through two receivers each, for 15 s. It leaves out the workers' reads |
| The disks alone | Under 15 | Each receiver's first disk took 1.8 to 8.5 GB/s of synced `O_DIRECT` writes. That was 1 GB, which the hypervisor can cache, so it shows no sustained rate. The second directory, which took a third of the copies, wrote 0.16 GB/s on a host of the same kind: 52 s |

The run took 1.001 times its limit, because its source is paced. [Higher rates](#at-its-limits) show how much room there is.

## Phases

Seconds from the first frame.

| Phase | Machines | Start | 50% | 90% | Last | Why the last ones were last |
|---|---|---|---|---|---|---|
| Sending: last acknowledgment | 16 | 0 | 1,200.3 | 1,200.4 | 1,200.4 | No tail |
| Joining: first grant | 150 processes | 180 | 181.2 | 181.7 | 182.0 | No tail. The backlog peaked at 1,423 wedges, and was gone at about 620 s |
| Repair of 177 GB: 99% of a receiver's part | 160 | 305 | 485 | 513 | 537 | Not more work: the last three had 0.9 to 1.0 GB, and the median 1.05. They were idle for 35% to 55% of the time, so they waited. See below |
| Processing: last result | 40 | 0 | 1,213.9 | 1,217.5 | 1,221.9 | More work. The last three wedges drew 19 to 25 s of integration. Everything else took each of them 1.7 to 2.3 s |
| `verify` of 4,167 GB, afterwards | 160 | 1,290 | 1,315 | 1,325 | 1,377 | Slower machines. The hypervisor took 33% to 45% of the last three's time, and 1% of the median one's |

## Requests

| Seconds | Count | Median | p99 | Maximum |
|---|---|---|---|---|
| Emission to acknowledgment | 1,320,000 | 0.21 | 0.74 | 4.5 |
| The same, in the 11 s around the loss of the receivers | 12,100 | 0.19 | 0.72 | 1.5 |
| Claim of a wedge that is saved already | 6,506 | 0.09 | 1.5 | 5.1 |
| Last acknowledgment to the grant, for a claim that waits | 6,486 | 0.17 | 0.70 | 3.0 |
| Fetch: waiting for the 158 MB of a wedge | 13,195 | 1.2 | 4.3 | 28 |
| Decoding and hashing a wedge | 13,195 | 0.22 | 0.95 | 3.3 |
| Commit, with the upload of the result | 13,195 | 0.15 | 1.2 | 4.8 |
| Last frame to result | 13,195 | 22 | 129 | 144 |
| The same, in the last five minutes, which had no backlog | 3,125 | 14.6 | 26 | 39 |
| The same, less the modelled integration | 3,125 | 2.4 | 6.2 | 9.3 |

Of the 3,594 acknowledgments that took over 2 s, 3,578 belong to two senders. Around the worst of them, the hypervisor took 58% and 64% of those hosts' time, and the calls of `send_image` were late.

## Shares of the time

Of all cores of a role, until 90% of the worker hosts had finished, from the kernel's counters every 2 s.

| Role | Computing | System calls | Network stack, tunnel and other processes | Waiting for the disk | Waiting for the hypervisor | Idle | Idle while waiting for |
|---|---|---|---|---|---|---|---|
| Senders | 11% | 2% | 11% | 0% | 10% | 66% | The detector |
| Receivers | 7% | 4% | 25% | 0.6% | 7% | 57% | Frames and reads |
| Workers | 4% | 1% | 14% | 0% | 4% | 77% | See the next table |
| Registry | 15% | 2% | 16% | 0.5% | 4% | 64% | Nothing on the active coordinator, which used 0.8 to 0.9 of the one core that it can use |

| A worker's time | Modelled integration | Waiting for the detector | Waiting for frames | Decoding and hashing | Waiting for a grant |
|---|---|---|---|---|---|
| Share | 77.7% | 12.0% | 7.5% | 1.6% | 1.2% |

## At its limits

The same hosts, on 693e7997, with 200 workers and 1 s of integration. One trial each, of 40 s. In every trial the checks of the five promises passed, and no frame was refused: the callers of `send_image` fell behind instead.
These trials had no stale commit to refuse.

| Trial | Outcome | Acknowledgment: median, p99 | Last frame to result: median, p99 | Idle: senders, receivers |
|---|---|---|---|---|
| 2,200 images/s | Holds | 0.25, 1.1 s | 4.3, 8.4 s | 57%, 45% |
| 2,750 | Does not hold: four senders end up to 11 s behind | 0.30, 9.5 s | 10, 14 s | 45%, 37% |
| 3,300 | Does not hold: one sender is up to 13 s behind, and several 4 s | 0.42, 11 s | 14, 17 s | 42%, 27% |
| 4,400 | Does not hold. At most 3,900/s are sent, which is 74% of raw TCP. Claims take up to 12 s, and a standby takes over from the coordinator | 2.0, 19 s | 22, 39 s | 39%, 19% |
| 2,200 for 60 s; a failure domain is lost at 25 s | 13 senders keep up. Three fall behind, one by 14 s, and some did before the loss. Calls in the 5 s after it are acknowledged within 1.2 s. 28 GB are repaired after 44 s | 0.32, 10 s | 8.7, 17 s | 53%, 35% |
| 1,100 in bursts of 5,500; whole wedges for each sender; integration of up to 20 s | Holds | 1.1, 2.3 s | 5.1, 23 s | 78%, 66% |
| 1,100 incompressible frames/s of 1 kB to 30 MB: 3.2 GB/s | Holds, but a fetch takes 4.3 s, and 14 s at p99 | 0.05, 0.92 s | 6.6, 17 s | 71%, 47% |
| SIGKILL of every process, with the whole run stored | All 192 receivers are up 12 s after their start, and the run is complete with two copies | | | |

## What stands in the way

1. **The slowest sender sets the rate, at about 2,200 images/s.** Every wedge has frames of every sender. At 2,750/s the twelve others kept up, while the four reached 135 to 161 of their 172 images/s.
   Nearly all of the p99 of 9.5 s, 9.4 s, passed before `send_image` was called. Two of those hosts took 6.8 and 8.2 ms of CPU for an image, where a faster one took 4.4, and two lost 24% and 30% of their time to the hypervisor.
   They were still idle for 28% to 41% of the time, because one caller compresses an image with at most half of the cores, here two. The scenario's own copy and digest of each frame are on that thread too.
   The receivers' cores come next: at 3,600/s with the workers' reads they were 12% idle, and 49% of their time went to the network stack and its tunnel.
2. **The coordinator's core, at about 200 receivers.** It used 0.8 cores before any failure, for only 11 commits a second. In a profile at 2,200 images/s, 35% to 46% of its time went to assessing copies,
   which visits every receiver for each sender's series, and 9% to 21% to planning the removal of surplus copies. That load probably explains the claims' p99. It was replaced by a standby twice: 8 s after the loss
   in the main job, and at 4,400/s. No lease was lost to either.
3. **Repair took 232 s, with receivers that were 40% to 48% idle.** It began at 1.7 GB/s and fell to 0.4, where raw TCP suggests several GB/s. The fall coincides with a rise of the median acknowledgment from 0.24 to 0.38 s, and
   repair yields above a delay of 0.18 s, which these hosts always had. The busy coordinator plans the copies too. The two causes were not told apart.
4. **A reader does not know where a copy is, or which receivers are down.** The median fetch rose from 0.57 s to 1.2 s with the loss, and stayed there to the end: each worker asks a silent receiver again after 5 s, and waits 1 s for it.
   Six receivers would have that cost too. A copy that a sender has placed off its preference list is searched for on one receiver after another, which is the likely cause of the fetches of 14 to 28 s in the trials without a failure.
5. **Senders sent 11% more bytes than the frames have, and receivers wrote 8% more, apart from repair.** Those are probably the false failovers of [an earlier measurement](scale.md), and their surplus copies are what the coordinator then removes.

## What it found

| Fault | Effect |
|---|---|
| [Adjacent receivers of a failure domain shared one secondary](../decisions/interleaved-failure-domains.md) | The median acknowledgment took 1.2 s instead of 0.2 |
| [A restart of every receiver was cubic in their number](../bugs/registry/restart-of-many-receivers-never-ends.md) | The cluster did not come back |
| [A read waited for each silent receiver in turn](../bugs/clients/read-waits-for-each-receiver-of-a-dead-domain.md) | Two attempts of the main job failed, and were repeated. With the fix, the loss at 2,200/s failed none, and its longest fetch took 6 s |

All three need several receivers in a failure domain, or many receivers, so no test on one machine had shown them.

[The run was repeated](main-job-repeated.md) on later code. This is the timeline of the run above:

![Ingest rate, latency, backlog, watermark and worker count](main-job.png)
