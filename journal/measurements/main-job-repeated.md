# The main job, repeated

## The question

The whole run of 1.32 M images [held once](main-job.md). Since then the coordinator's indexes, packing, advance grants and the probing of silent receivers have changed.
Does it still hold, with the three failures and every promise checked, and did those changes remove what stood in the way? One machine cannot answer that: its disk cannot take
the 4.2 TB of two copies, and the earlier faults needed many receivers in a failure domain. The hosts' disks of 32 GiB set the smallest cluster, which is the earlier one.
The trials at higher rates are not repeated.

## The answer

**Every promise held and there was no gap, but the rate did not hold.** The last result came 184 s after the earliest possible time, because one sender, on a host that was short of CPU, ended 181 s
behind its schedule. A real detector would not have waited for it. And after the loss of the receivers, [the coordinators replaced each other 51 times](../bugs/registry/full-assessment-causes-takeovers.md), where
the earlier run had one takeover. The changes did not lower the coordinator's load with 192 receivers.

## The set-up

**One run**, on 55799046, with the scenario, the roles and the three failures of [the earlier run](main-job.md#the-set-up): 150 workers join at 180 s, a failure domain of 32 receivers is cut off and loses power at 304 s,
and a worker is paused for 40 s at 360 s. Four of the 16 senders had eight cores in place of four.

The hosts were much more contended than in the earlier run: the hypervisor took 12% to 15% of each role's time, against 4% to 10%. So a difference between the two runs cannot be attributed to the code.

**A first attempt was stopped after a minute.** The hypervisor took 50% to 60% of five senders' time, and one of them sent only half of its share. Four of those hosts were replaced by the larger ones, and every disk was emptied. That was not enough,
because the contention moved to other hosts. None of the larger senders fell more than 2 s behind.

13,200 wedges got one result each from 13,274 grants, and 27 stale commits were refused, one of them a worker's. The pixels that the workers decoded have the digests of those that were sent, in all 13,192 wedges that they committed;
the scenario's lease client committed the other eight. `verify` then read two copies of every frame on the 160 survivors, and the check for surplus copies passed.

## Duration and limit

| | Seconds | Earlier run | How it was counted |
|---|---|---|---|
| **First frame to last result** | **1,404.3** | 1,221.9 | |
| **The limit** | **1,220.2** | 1,220.2 | The detector sets it: the latest sum of a wedge's last emission and its modelled integration |
| The workers alone | 1,000 | 984 | 173,000 s of decoding and integration, over 50 workers for 180 s and then 200 |
| The network alone | 419 | 251 | Raw TCP carried 4.97 GB/s just before, in blocks of 1.6 MB from the 16 senders through two receivers each, for 10 s. It leaves out the workers' reads |
| The disks alone | Not measured again | Under 52 | |

The run took 1.15 times its limit.

## Phases

Seconds from the first frame.

| Phase | Machines | Start | 50% | 90% | Last | Why the last ones were last |
|---|---|---|---|---|---|---|
| Sending: last acknowledgment | 16 | 0 | 1,200.4 | 1,200.9 | 1,381.1 | A slower machine. The hypervisor took 41% of that sender's time in its last ten minutes. Four others were 15 to 52 s behind while they lost 48% to 60%, and caught up |
| Joining: first grant | 150 processes | 180 | 182.1 | 182.3 | 182.5 | No tail |
| Repair of 178 GB: 99% of a receiver's part | 160 | 304 | 1,287 | 1,291 | 1,305 | All waited, probably for the coordinator. 83 GB were copied by 500 s, and only 45 GB more by 1,200 s. The last three had 1.2 to 1.3 GB, and the median 1.1 |
| Processing: last result | 40 | 0 | 1,394.8 | 1,398.9 | 1,404.3 | Waiting for others: every wedge has frames of the last sender. The last three wedges then drew 19 to 25 s of integration |
| `verify` of 4,163 GB, afterwards | 160 | 1,614 | 1,643 | 1,665 | 1,737 | Slower machines. The hypervisor took 48% to 55% of the last three's time, and 12% of the median one's |

## Requests

| Seconds | Count | Median | p99 | Maximum | Earlier run: median, p99 |
|---|---|---|---|---|---|
| Emission to acknowledgment | 1,320,000 | 0.31 | 109 | 181 | 0.21, 0.74 |
| The same, from the call of `send_image` | 1,320,000 | 0.26 | 0.99 | 3.1 | |
| Emission to acknowledgment, in the 11 s around the loss of the receivers | | 0.25 | 0.82 | 1.5 | 0.19, 0.72 |
| Claim of a wedge that is saved already | 12,486 | 1.4 | 20 | 38 | 0.09, 1.5 |
| Last acknowledgment to the grant, for a claim that waits | 445 | 1.4 | 6.3 | 7.9 | 0.17, 0.70 |
| Fetch: waiting for the 158 MB of a wedge | 13,192 | 1.5 | 7.2 | 48 | 1.2, 4.3 |
| The same, before the loss | | 0.76 | 5.5 | 7.2 | |
| Decoding and hashing a wedge | 13,192 | 0.42 | 1.9 | 6.7 | 0.22, 0.95 |
| Commit, with the upload of the result | 13,192 | 0.93 | 18 | 34 | 0.15, 1.2 |
| The same, before the loss | | 0.29 | 1.0 | 9.7 | |
| Last frame to result | 13,192 | 167 | 203 | 303 | 22, 129 |

## Shares of the time

Of all cores of a role, until 90% of the worker hosts had finished, from the kernel's counters every 2 s.

| Role | Computing | System calls | Network stack, tunnel and other processes | Waiting for the disk | Waiting for the hypervisor | Idle | Idle while waiting for |
|---|---|---|---|---|---|---|---|
| Senders | 11% | 2% | 10% | 0% | 13% | 64% | The detector |
| Receivers | 8% | 4% | 25% | 0.7% | 14% | 49% | Frames and reads |
| Workers | 6% | 3% | 15% | 0% | 12% | 64% | See the next table |
| Registry | 22% | 7% | 21% | 0.3% | 15% | 35% | Nothing on the active coordinator, which used 0.86 of its one core before any failure |

| A worker's time | Modelled integration | Waiting for a grant | Waiting for frames | Decoding and hashing | Waiting for the detector |
|---|---|---|---|---|---|
| Share | 66.6% | 17.5% | 11.3% | 2.7% | 2.0% |
| Earlier run | 77.7% | 1.2% | 7.5% | 1.6% | 12.0% |

![Ingest rate, latency, backlog, watermark and worker count](main-job-repeated.png)

## What stands in the way

1. **The coordinator's assessment of copies, with many receivers and senders.** [It is not bounded within a step](../bugs/registry/full-assessment-causes-takeovers.md). The workers waited for grants for 17.5% of their time, so the
   backlog, which was gone at 620 s in the earlier run, never cleared. Repair took 1,000 s in place of 232. Acquisition did not wait for the registry: no acknowledgment took more than 3.1 s from its call.
2. **The slowest sender**, as before. That is the whole tail of 184 s.
3. **A read that misses a slow holder [waits for every dead receiver](../bugs/clients/slow-holder-behind-a-dead-domain.md).** 60 attempts failed, and were repeated. The median fetch still rose with the loss, from 0.76 to 1.8 s, although readers now probe silent receivers in the background.
4. **Senders sent 15% more bytes than the frames have, and receivers wrote 10% more, apart from repair.** The earlier run had 11% and 8%.

The first and the third grow with the number of receivers. Six receivers at this rate have still not been run on separate hosts.

## What to do differently

The senders of four cores have too little room for hosts like these. A further run should give all of them eight.
