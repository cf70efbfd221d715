# A JUNGFRAU's ports through readers and assemblers

## The problem

A JUNGFRAU 4M sends 8,800 messages of 1 MB a second on eight sockets, and a 10M 46 GB/s on forty. No process can take that, and no host the second. Yet a frame needs one
piece of every socket, and its run needs one buffer, one sender session and one decision on its end.

## Options

| Option | Verdict |
|---|---|
| `slsFrameSynchronizer` in front of the Stream V2 path | Not built. Every raw byte passes through one process on one host |
| Assemblers that receive raw pieces, and convert whole frames | Not built. The exchange carries 5.7 times the bytes, and each assembler needs the whole calibration |
| Assemblers with a sender and a partition each | Not built. The leader would do nothing for a frame. But each assembler needs its own buffer, overflow rules and run handling, and a dead one holds its partition until its session is sealed |
| **Readers convert, assemblers join and hold, and one leader decides** | Chosen. To the leader an assembler is [a reader that holds images](gateway-readers.md), so the buffer, the writers, the runs and the failover are shared |

A piece is whole rows of a stack, and starts at a multiple of 64 KiB. So the pieces' bslz4 blocks are the image's chunk, and nothing is decoded. An absent piece is a constant.
The decisions are in four state machines without I/O: `port.py`, `matching.py`, `tracker.py` and `assembly.py`. [The matching of acquisitions](jungfrau-acquisitions.md) has its own entry.

## What each change gains

`python -m benchmarks.jungfrau rate --rates 500 --seconds 6 --slots 10`, on a 32-core AMD EPYC VM, in three alternating rounds. Figures are CPU ms for a 4M frame. Each row adds to the one before.
The host took CPU time from the VM in some rounds, and one run of the first row failed without a figure.

| Variant | Readers | Assemblers | Leader | Receivers |
|---|---|---|---|---|
| Each piece is a message, and each frame a batch | 14.6, 14.7 | 4.06, 4.05 | 0.99, 1.00 | 5.24, 4.94 |
| Ten frames of one assembler go to the receivers as one batch | 14.5, 14.8, 17.4 | 3.45, 3.50, 3.92 | 0.64, 0.65, 0.78 | 2.62, 2.59, 3.32 |
| The ten pieces of a stripe go to the assembler together | 16.0, 13.3, 14.7 | 2.94, 2.53, 2.75 | 0.78, 0.63, 0.70 | 3.22, 2.55, 2.80 |
| The thread that received a piece encodes it, if no other has arrived (**not kept**) | 11.2, 10.9, 12.3 | 2.56, 2.59, 2.67 | 0.66, 0.64, 0.69 | 2.58, 2.55, 2.80 |

The last change saves a fifth of the readers' time, but loses frames. While the thread encodes, nothing reads the socket, and an empty socket does not prove that the publisher has no backlog. So the
backlog forms in the publisher's queue, which drops, and not in the reader's. Two modules, `--rates 1100 1600 --seconds 6 --slots 6`, in three alternating rounds:

| Variant | Whole frames of 6,600 at 1,100/s | Of 9,600 at 1,600/s | Readers at 1,100/s, ms a frame | Seconds that the host withheld the CPUs |
|---|---|---|---|---|
| **Only encoder threads encode** | All, three times | All, three times | 2.22, 2.39, 2.33 | 54, 14, 29 |
| The receiving thread too | All, three times | 8,411, 6,060, all | 2.38, 2.70, 1.68 | 49, 82, 0 |

So one reader takes a module's 1,100 frames/s with room to spare, and the leader then needs 0.3 cores. Six workers did not keep up at 1,600/s.

Watermarks first went from every reader to every assembler twenty times a second, which is 16,000 messages a second for 40 ports. They now travel with pieces, and alone four times a second.
With 40 modules at 30 frames/s on a loaded machine, in one run each, that took the readers from 130 to 56 ms a frame, the assemblers from 90 to 33, and the leader from 15 to 8.

## Faults that changed the design

| Fault | First design | Now |
|---|---|---|
| An assembler is paused for 3 s | Its stripes moved after the timeout. Pieces in its sockets and the rerouted rest made two partial frames: 30 of 700 lost rows | The route changes 1,000 frames ahead, and earlier frames wait: 0 of 1,800 |
| Readers are too slow | Each PUB queue overflowed at other frames: 7,443 whole and 4,227 incomplete of 12,000 | The leader names wedges that every reader discards: 7,905 whole, 695 incomplete, and the rest gaps. Both are single runs, with three ports at 200 frames/s and a sleep of 12 ms in the encoder |
| One of 800 connections stalls for over a second | The assembler took the port for dead | The leader tells it which ports still deliver |
| Twenty hosts share the leader's default buffer | It overflowed while a calibration of 396 MB was stored | The default is the sum over the assemblers' hosts |

[A later design](jungfrau-shedding.md) has replaced this shedding. Shedding starts only after a port has really overflowed. A full queue alone would also shed the frames of a simulator that waits for its reader, and loses nothing. So the first overflow still gives incomplete frames.

It also needs most ports to be overloaded, so a slight overload of a few leaves frames incomplete. Shedding as soon as any port is overloaded was tried in the model of `test_sls_overload.py`, and **not kept**.
With six ports, 60,000 frames, 1,000 images in each PUB queue and 128 in each reader, one seed gave:

| Readers slower than the detector | Most ports (kept): whole, incomplete, gaps | Any port: whole, incomplete, gaps |
|---|---|---|
| One, by 5% | 57,896, 2,104, 0 | 51,674, 526, 7,800 |
| Three, by 4 to 6% | 54,708, 5,292, 0 | 49,869, 531, 9,600 |

It leaves fewer whole frames, and discards the pieces of healthy ports. The likely cause is that shedding continues until the reader has worked off its PUB queue, so the frames that arrive meanwhile are all shed,
and the reader then idles. A fix has to shed a fraction of the wedges that follows the slowest reader's rate.

## What stands in the way

On one VM with the simulator, the receivers and the workers, 620 to 680 frames/s hold, and the probe reaches 750 to 770. Both take twice the CPU time for a frame there that they take at a low rate on another
machine, which points to memory bandwidth. The 1,100 frames/s of a 4M have not been shown on one host.

The leader took 0.31 cores and 0.5 ms a frame with 40 modules, measured at 120 and 270 frames/s. Its cost is that of a batch, and such frames fill a batch of 16 MiB with two. With ten frames in a batch, all its work
came to 0.14 to 0.25 ms a frame at about 1,000 frames/s. By extrapolation, a 10M at 2,200 frames/s, with four in a batch, takes most of the leader's one core. Beyond that, assemblers need senders of their own.

A killed reader is away for 1 to 1.5 s, most of it imports and compilation. A spare process would shorten that.
