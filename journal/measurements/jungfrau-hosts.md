# A JUNGFRAU on separate hosts

## The question

One 32-core VM is saturated by eight module streams, and a JUNGFRAU 10M has 40. With five times the hosts, does the frame rate that holds stay within 85% of that of eight streams?
Two things grow with the number of streams and could prevent it: the one leading process, which decides about every frame, and the exchange in which every reader sends to every
assembler. And does a lost gateway host cost only the frames that it held and the pieces that it missed? Network namespaces have shown that 40 streams give right answers, but they share
one machine's cores, so only separate hosts can show the rate.

The smallest cluster that answers it has five groups of hosts, each of which can carry eight streams by itself. The groups are measured apart, and then together.

## The answer

- **The rate scales, within a coarse measurement.** Forty streams held 220 frames/s in two of three trials, and 220 is also the median of what the five groups held with eight streams. The first trial
  after the start did not hold, so 85% is not shown for the worst of three. The steps were 50 frames/s, and the groups differed from under 170 to 320.
- **Neither the leader nor the exchange was the limit.** The slowest host was, and then the workers' reads.
- **A crashed host cost what it held and missed. A silent one cost more:** 56 frames were saved too late to be processed.

## The set-up

A group has four gateway hosts with two streams each, four receivers and two worker hosts with four slots of `peakfinder`. Each is a VM with four cores and 16 GB, and the one registry node has two cores.
A gateway host also publishes its streams, as a host of `slsReceiver` would, so only converted pieces cross the network. A stream is a whole module: 40 make a raw frame of 42 MB, and a stored one of 6.9 MB. Eight make 1.46 MB.

Frames are synced twice. The gateway has its defaults, apart from `--exclude-gaps` and `--silence-timeout 10`. Each trial checks the frame counts and the hit decision of every whole frame, and every pixel of the last 96 frames.
A rate *holds* if every frame is whole, and the lag of the results grows by at most 2% of the time.

The network is tunnelled through the hosts' own cores. The hypervisor took about 10% of their time, and up to 59% of single hosts' for a whole trial. That varied from minute to minute, and is the largest error in every figure.

## Rates

Raw TCP carries the same traffic: from a gateway host to a random one, to two receivers, and to a worker. It ran once, for 10 s. The groups ran at the same time, on ad9600f1, with one trial of 30 s for each rate.
A cell has the growth of the lag, and the median time from a wedge's last frame to its result. Bold ones hold.

| Streams | Raw TCP, frames/s | 170 frames/s | 220 | 270 | 320 |
|---|---|---|---|---|---|
| 8, first group | 450 | **0%, 1.6 s** | **1%, 1.6 s** | 16%, 2.1 s | 2.5%, 2.0 s |
| 8, second | 344 | **-10%, 3.1 s** | 4%, 5.7 s | 19%, 8.7 s | 16%, 3.6 s |
| 8, third | 419 | 3%, 1.3 s | 3%, 4.0 s | **-6%, 2.5 s** | 5%, 2.6 s |
| 8, fourth | 385 | 35%, 14 s | Saved 15 s after the last frame | | |
| 8, fifth | 431 | **-1%, 1.2 s** | **1%, 1.3 s** | **-1%, 1.1 s** | **2%, 1.4 s** |
| 40, on 7e5b976b, for 40 s | 374 | | 76%, 24 s; **-2%, 9.8 s; 2%, 10 s** | 51%, 19 s | |

No frame was lost or incomplete in any of these. Raw TCP with 40 streams has 92% of the groups' mean. Wedgeline's 220 frames/s are 59% of it, or 56% in bytes, and the median group's are 54% of that mean.
In the four trials with 40 streams, the run was finished 0.7 to 5.9 s after its last frame.

An earlier series, on 5189896c, had trials of 24 s at 120, 170, 220 and 270 frames/s. None held: the lag grew by 30% to 85%. A wedge of 692 MB took 6 to 12 s on the one worker whose log was read, so 24 s may be too short
for a steady state. That series [found two bugs](#what-it-found).

## Where the time goes

Shares of all cores of a role at 220 frames/s. The ranges are of the three trials with 40 streams; the groups' mean is in parentheses.

| Role | Computing | System calls | Sending and receiving: network stack and tunnel | Waiting for the hypervisor | Idle |
|---|---|---|---|---|---|
| Gateway hosts, with their publishers | 13 to 14% (14) | 7 to 10% (6) | 21 to 22% (21) | 7 to 12% (11) | 45 to 49% (49) |
| Receivers | 2% (2) | 2 to 3% (3) | 21 to 24% (23) | 6 to 13% (16) | 60 to 65% (56) |
| Workers | 3 to 5% (6) | 5% (2) | 9 to 15% (15) | 5 to 12% (19) | 62 to 75% (58) |

| CPU ms for a frame, on one host | Two readers | The assembler | Receiver | Worker | Leader | Registry |
|---|---|---|---|---|---|---|
| 8 streams | 2.7 | 0.5 | 1.0 | 1.6 | 0.8 | 1.3 |
| 40 streams | 2.6 to 3.0 | 0.9 to 1.2 | 0.8 to 1.1 | 1.9 to 2.4 | 1.4 to 1.8 | 2.3 to 2.9 |

So the exchange of 800 connections in place of 32 doubles an assembler's cost, which is 3% of its host. The leader used 0.31 to 0.41 cores.

## A lost gateway host

One of the 20 was lost after 8 s at 150 frames/s, with its modules 38 and 39. One trial each, on 7e5b976b. Every pixel of every saved frame was right, and so was the hit decision of each processed frame that was checked:
all after the silence, and the whole ones after the crash.

| Frames | Crash: its connections are reset | Silence for 20 s, then a reboot |
|---|---|---|
| Sent | 2,250 | 3,000 |
| Whole | 1,115 | 1,220 |
| Lack only modules of the lost host | 1,074 | 1,750 |
| Lack others too, whose pieces were on the way to it | 1 | 16 |
| Gaps | 60 | 14 |
| Of the saved ones, not processed | 0 | 56 |

The 60 gaps are all of that host's turns until the crash. It held them because the run's calibration had taken 7.6 s to store, so nothing had been saved yet.

A silent assembler keeps its turns for `--reorder-timeout` and 1,000 further frames, here seven stripes. The live readers queued most of those pieces, and sent them to other assemblers only when the link was reset, 28 s after the loss. The run had been finished by
its silence timeout of 10 s, and its wedges processed without them. Status listed the 56 frames and named `run reprocess`. The benchmark's own check failed in this trial, because it reads the status once, at the
drain, and those frames were saved later. The table is from the same pixel and hit checks, repeated on the final status.

## What it found

| Fault | Effect | Since d461409a |
|---|---|---|
| The default buffer was half of the leader's memory, however many hosts shared it | It overflowed while the calibration was stored: 209 gaps at 270 frames/s | It is the sum over the hosts. No gap at that rate |
| A port's silence was judged on each of the 800 connections, probably; the stall was not traced | One stripe lost a live reader's pieces in two of four trials | A port is awaited while the leader hears its reader. None in four trials |

The discarding store was the wrong choice here. In the first trial of one group, workers asked for frames that were no longer cached, and the run never drained.

## What stands in the way

1. **The slowest gateway host.** Every frame needs every host. One of them, in the fourth group, was idle for only 5% to 30% of the time while the mean was 45%, and lost up to 57% to the hypervisor. In a further trial at 270 frames/s,
   with the change of the next point, its publishers dropped 3,726 images, and 2,976 of 10,800 frames were incomplete.
2. **Reads wait in the receivers.** While frames arrived, most wedges took a slot 13 to 22 s in the first trial, and the last ones, after the stream, as little as 4 s. In a sample of 12 s, every receiver had reads in its queue, up to 43, while it was 57% to 76% idle. [The scheduler](../decisions/scheduler.md)
   gives reads only 1.05 times the ingest while acknowledgments are slow, so a backlog hardly shrinks. With 3 times, the first trial after a start held 220 frames/s, and its results came at 348 frames/s in place of 227.
   That is one trial on noisy hosts, and its cost to ingest is unknown, so the change was not kept. Frames of 7 MB are also five times those of the groups, which this measurement does not separate from the number of hosts.
3. **No frame is saved until the run's calibration is.** Its 396 MB took 2.8 to 7.6 s, against about 1 s for eight modules. That wait is the backlog of the previous point, and what a crashed host holds.
4. **The leader, by extrapolation only.** The earlier series fits 0.31 cores plus 0.5 ms a frame. Its cost is for each batch, which holds two of these frames and four of a 10M.

## Extrapolation to a JUNGFRAU 10M

220 frames/s are 9.2 GB/s of raw pixels, a fifth of the 46 GB/s of a 10M at 2,200 frames/s, and a tenth of its messages. **Nothing here was measured at that rate.** Scaled by bytes, and without the network stack, it would take about 85 of
these cores in the gateways, 20 in the receivers and 23 in the workers. The leader would take about 0.9 of the one core that it can use, so it is the first thing to measure on faster hosts.

## Method

```sh
python -m benchmarks.jungfrau plan PLAN --modules 40 --registry HOST --detectors HOST... --gateways HOST... --receivers HOST... --workers HOST... \
    --slots 4 --buffer-pool 6GiB --no-discard --checked-frames 96                    # Once for each start; copy it to every host
python -m benchmarks.jungfrau tcp PLAN ADDRESS --start-time UNIX_TIME                # On every host
python -m benchmarks.scale.host_probe sample ROLE INTERFACE DISK > host.samples &
python -m benchmarks.jungfrau host PLAN ADDRESS --start-time UNIX_TIME --seconds 40 --interval 72 --rates 220 220 220 270
```

Allow 40 s before the start time. A host that is late for a trial exits, which spoils the later ones, so put a rate that may not hold last. Three series were cut short in that way, and one was lost to a reused plan.
