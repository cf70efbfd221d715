# Overloaded JUNGFRAU readers shed a prefix of each period

## The problem

Each port's queue in `slsReceiver` overflows at other frames, so the losses of slow readers add up. The [first remedy](jungfrau-gateway.md#faults-that-changed-the-design) shed whole wedges on every port while most
readers were overloaded. It did nothing for half of the ports or fewer, and otherwise shed far more than the overload. That breaks the rule that damage stays local. Status stayed `ok` while the readers were blocked, which breaks
the rule that green means good.

## Options

| Option | Verdict |
|---|---|
| Every port sheds while any reader is overloaded | Tried earlier. It leaves fewer whole frames than no shedding |
| The leader sheds a fraction of whole wedges that follows the slowest reader | Not built. The backlog in `slsReceiver` is invisible, so the fraction needs a controller. A wedge is also most of a reader's queue of 128 images, and healthy ports would lose pieces |
| Each reader sheds the wedges whose fixed rank is below its own fraction | Not built. It needs the same controller in each reader |
| **Every 500 frames, each reader that is behind discards pieces until it has caught up** | Chosen. The prefixes are nested, so their union is the slowest reader's. A reader sheds exactly what it cannot encode, so no rate is estimated. The leader only forwards the request to start |

It has two costs. The first prefixes take the whole backlog, about 1,100 images with the smallest queues, which would have been stored after the acquisition's end. So one slow port, or an overload that ends soon after shedding began, loses up to that many more
pieces than without shedding. In return, the results no longer lag by that backlog. And if every reader sheds, each period has a gap that ends within a wedge, so without `--exclude-gaps` up to one further wedge in five waits.

## In the model

`OverloadSimulation` of `test_sls_overload.py`, with six ports, 60,000 frames, 1,000 images in each PUB queue and 128 in each reader, and one seed. For this table its PUB queue got space back after every 500 reads, as the
ranges that libzmq dropped in the real runs show. Figures are whole frames, incomplete ones and gaps.

| Readers slower than the detector | The slowest can take | Before | After |
|---|---|---|---|
| One, by 5% | 57,000 | 57,608, 2,392, 0 | 57,030, 2,970, 0 |
| Three, by 4 to 6% | 56,400 | 53,134, 6,866, 0 | 56,434, 3,566, 0 |
| The same, and an assembler holds only 1,100 pieces | 56,400 | 50,155, 9,845, 0 | 55,877, 4,123, 0 |
| The same, with the test's PUB queue, which drops 500 at once | 56,400 | 54,708, 5,292, 0 | 55,394, 4,606, 0 |
| All, by 4 to 6% | 56,400 | 50,015, 185, 9,800 | 56,434, 1,192, 2,374 |
| All, by 28 to 30% | 42,000 | 25,578, 101, 34,321 | 42,034, 1,364, 16,602 |

Periods of 100 and 1,000 frames changed the whole frames by at most 0.3%. 500 is the largest that the default PUB queue always holds. The third row is a loss that the earlier model lacked: once a port lags by more than the
assemblers can hold, all its pieces are late, although no PUB queue overflows. So such a late piece starts shedding too.

These runs precede the measurement of the lag, which is described below.

## With real processes

**Slow encoders.** `python -m benchmarks.jungfrau overload --capacities 0.94 0.95 2 2 --rate 900 --seconds 45 --slots 10`, on a 32-core AMD EPYC VM, in three alternating rounds, before the lag was measured.
The slowest reader can take 38,070 of the 40,500 frames. In brackets are the seconds that the host withheld the CPUs during the round.

| Version | Whole frames | Median latency of a result |
|---|---|---|
| Before | 34,707 (769), 31,836 (457), 37,373 (4) | 1.07, 0.60, 1.06 s |
| After | 27,906 (796), 38,145 (49), 38,103 (5) | 1.07, 0.39, 0.40 s |

A short overload shows the cost of the discarded backlog. With `--capacities 0.9 0.92 2 2 --rate 150 --seconds 80`, in one run each on a loaded machine, 11,139 of 12,000 frames were whole before, and 10,867 after.

**A shortage of CPU time** was the case that had left 21 to 60% of the frames incomplete, and the model had it wrong. The receiving thread and the publisher are slowed as much as the encoders, so `slsReceiver` drops images while
the reader's queue is nearly empty. The contended round above shows it too. `rate --rates 760 --seconds 25` has eight modules and every role on one VM, where 620 to 680 frames/s hold:

| What shows that a reader is behind | Whole frames of 19,000 | Gaps | Images that the publisher dropped |
|---|---|---|---|
| Before | 6,284, 5,831, 6,722 | 68, 0, 0 | 33,959, 30,432, 25,498 |
| Its queue, or a standing backlog in its socket (**not kept**) | 4,712, 5,665, 5,337 | 0, 0, 0 | 36,444, 29,267, 30,140 |
| **Its queue, or its lag by the timestamps** | 9,624, 10,980 | 750, 1,498 | 1,597, 885 |

The first two rows alternated on one VM. The last ran twice on another of that kind, with the same CPU time for a frame. With the queue alone, at 850 frames/s, 3,093 and 3,966 of 17,000 frames were whole, against 5,599 before, and shedding had no visible effect.
`FIONREAD` failed because a starved publisher refills the socket more slowly than the reader empties it: about half of the samples were 0 while most images were dropped.

**This remains a miss**: an offer that is 12 to 23% above the rate that holds leaves 51 to 58% of the frames whole. The first 3,200 precede the first overflow. Shedding saves only the encoding and what follows it, and the readers' prefixes differ in length from period to period.
The timestamps have been tried only with the simulator. A detector whose timestamps do not advance leaves only the queue as a signal.

`--reader-cores 3` with four modules at 750 frames/s uses those cores fully, and held before and after, so nothing is shed at that load. Three runs with one core or a throttled receiving thread, at load averages of about 250 to 380, ended at their timeouts without a figure.

## A reader that lags suspends its subscription

**The cause, measured.** A log of each reader's prefix, with four modules on four shared cores at 420 frames/s, showed two things. The queues were empty, so the readers and the publisher lacked the time to *move* the images, not to encode them.
And the first prefix of each reader reduced its lag by less than a tenth, so all took that for a slow network, and shed nothing for 15,000 frames. 4,743 of 16,800 frames stayed whole, although each port delivered two thirds.

| Option | Verdict |
|---|---|
| Discard the body in the kernel with `MSG_TRUNC` | Not built. It saves one of two copies, and nothing if the network or the publisher is the limit |
| The leader sets one prefix for all readers | Not built. It needs a controller with a delay of two periods, and a shed piece would still be received |
| Subscribe to the decimal prefixes of `acqIndex` | Not built. It would select exact frames, but `fileIndex` precedes that field, so the next acquisition would match nothing |
| **Cancel the subscription while the detector takes the first frames of a period** | Chosen. A shed piece costs nothing anywhere. The lag says where the detector is, so the prefixes are still nested without a message to the leader |

It replaces the prefix by lag and its backoff. A suspension covers half of the backlog beyond 100 frames. In the model, shares of 1/2, 3/4 and 1 left 13,093, 13,025 and 12,988 of 15,000 frames whole at a capacity of 85%.
A wrong guess: at first a reader with a full queue suspended too, and so shed some periods twice (6,683 whole frames in place of 6,854).

`taskset -c 0-7 python -m benchmarks.jungfrau rate --modules 4 --slots 4 --rates 850 1050 --seconds 20` ran alternately on an otherwise idle 32-core VM. The CPU times suggest that those cores hold about 700 frames/s; that rate was not measured.

| Offered | Whole frames in 0.4.1 | With suspension |
|---|---|---|
| 17,000 frames at 850/s | 2,647, 8,452, 5,047 | 11,880, 11,855, 8,108 |
| 21,000 frames at 1,050/s | 2,161, 3,533, 3,731 | 8,773, 10,928, 7,797 |

Once shedding has begun, the four readers' prefixes mostly differ by 10 to 60 of 500 frames.

**What remained.** Shedding started only after two overflows, which a reader sees up to 1,000 frames late, and which differ between ports. The next sections replace that. Starting on the lag alone would lose frames that a larger `rx_zmqhwm`, or a sender that waits, would have delivered.
The suspension has [met a running slsReceiver](../measurements/real-sls-receiver.md), but no physical module's timestamps. If those fall behind by themselves, one suspension without any image restarts the measurement.

## No rule can precede the first overflow

The aim was a rule that makes all ports lose the same frames, and sheds nothing that a buffer would have held. No rule has both properties.

Take two histories with the same detector and the same slow readers. In the first, the queues have space for every image: `rx_zmqhwm` is high, or the overload ends just before a queue is full. In the second, one port's queue overflows at frame F.
No header has the size of a queue, and a PUB socket reports no drop. So the gateway gets the same bytes at the same times in both histories, until that port's reader has read the images before F. A rule must shed nothing in the first history, so it sheds
nothing in the second until then either. By that time the detector is one queue length past F. Each port has meanwhile queued or dropped those frames by the state of its own queue, and a dropped image cannot be requested again.

To remember the size from an earlier overload does not help. A rule that acts any time before a queue is full sheds needlessly if the overload ends in that time, and the gateway cannot see the moment itself, because an unknown number of images is in the kernel's buffers.

So the ports can lose different frames for one queue length, and a rule can only choose what it does next. It can act at the first gap, and it can keep the backlog, which is saved after the acquisition's end and offsets that loss.
The loss is marked: status warns, and each incomplete frame is listed. Nobody else has checked this argument yet.

## Shedding starts at the first overflow, and keeps the backlog

**The model was wrong about the queue.** The tests' queue dropped images until it was half empty. libzmq instead returns space in batches of half the high-water mark. A queue therefore overflows only after a multiple of 500 accepted images,
and each gap is the overload's share of 500 frames: the real slsReceiver left first gaps of 10 to 222 frames. Three things follow.

- Ports that have accepted equally many images overflow at the same frame. So the first overload of a connection was cheap, and later ones were not.
- Below an overload of 2%, every gap is shorter than the ten images that counted as an overflow, so shedding never started.
- The image after a gap was published when exactly half of the queue was in use. The reader counts the images that have arrived since, which gives the capacity. If they are fewer than the frames that the detector has taken meanwhile, the reader is too slow.
  That time follows any stall, because the stalled reader returned no space. So one gap tells an overload from a stall, and the second is not needed.

The figures are the whole frames minus the slowest reader's share, so 0 is the aim. They come from `SlowReceiveSimulation` (network) and `OverloadSimulation` (encoders), with batches of credit and eight ports.
Each cell has one run with equal numbers of accepted images, and then two with random ones. Each column adds one change to the previous one.

| Limit, slowest reader, frames | Before | First gap, and backlog kept | First suspension at once | No discards while lagging | Excess at most 150 |
|---|---|---|---|---|---|
| Network, 80%, 6,000 | 175; -823, -488 | 255; -204, -23 | 223; -108, -4 | The same | 245; -133, -2 |
| Network, 60%, 6,000 | -129; -903, -782 | 198; -310, -94 | 299; -135, -46 | The same | 251; -201, -93 |
| Encoders, 80%, 6,000 | 39; -368, -175 | -357; -37, 20 | -363; -46, 14 | 312; 45, 137 | Not run |
| Encoders, 60%, 6,000 | -186; -743, -647 | -102; -191, -169 | -137; -152, -162 | 309; -8, 7 | Not run |
| Network, 80%, 16,000, `rx_zmqhwm` 4,000 | 1,987; -895 | 1,236; 117 | 1,354; 360 | The same | Not run |
| Network, 98.5%, 60,000 | -1,944; -1,889 | Not run | Not run | 110; 128 | Not run |
| Four ports, network, 40%, 12,000 | -803; -1,889, -689 | Not run | Not run | -956; -1,291, -394 | -91; -569, 127 |

The first change alone made slow encoders worse, because they then discarded their whole backlog sooner. The last one was needed because half of the excess keeps a severe overload's backlog above 500 frames.
A limit of 100 gained about 300 frames more there, and cost about 100 in the moderate cases.

**Costs.** With a high `rx_zmqhwm` and ports that overflow together, the old rule saved 633 frames more in this table, because it started later. Results lag by the backlog that is kept. If the assemblers cannot hold the other ports' pieces for that long, the first late piece makes all readers give it up.
The table precedes the [check of a gap's position](../bugs/gateway/lost-packets-start-shedding.md), without which lost packets passed for an overflow.
