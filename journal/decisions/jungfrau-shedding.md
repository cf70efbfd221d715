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
