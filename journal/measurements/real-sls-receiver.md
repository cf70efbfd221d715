# The gateway behind the real slsReceiver

**Question.** Do the matching and the shedding work with the vendor's program, and not only with the simulator?

**Method.** `slsReceiver` and the virtual JUNGFRAU were built from slsDetectorPackage 10.0.1, and from its development branch after 10.1.0. They ran in a network namespace with loopback alone, with `rx_zmqstream 1`, `rx_zmqfreq 1`, `rx_fifodepth 100` and otherwise
the defaults. The virtual detector sends timestamps of 0 and loses nothing. So for the losses and the overload, a scratch copy of it sent timestamps, kept to a schedule, and omitted chosen packets. `slsReceiver` was unchanged. The machine had a load average of 130 to 270.

| Case | Version | Result |
|---|---|---|
| Two modules; 300 frames, one frame, and a `stop` after about 95 of 200 | 10.0.1 | Every frame that both receivers had caught is whole. The three that only one module took are listed as incomplete |
| One module loses all packets of three frames, and three packets of three others | Both | Exactly those six frames are incomplete, with 1,572 masked rows |
| A subscriber with only the prefixes of a suspended reader | Both | It gets the end message, and no image. The prefix for 10.1 [was missing](../bugs/gateway/suspended-reader-misses-end-message.md) |
| Three modules, and each port's link limited to 70 to 78% of its rate | Both | The suspensions take effect. The first gaps begin at frames 2,000 or 2,500, and the next ones 500 accepted images later. The tests' model [lacked that](../decisions/jungfrau-shedding.md#shedding-starts-at-the-first-overflow-and-keeps-the-backlog) |

**The overload, before and after [the new rule](../decisions/jungfrau-shedding.md#shedding-starts-at-the-first-overflow-and-keeps-the-backlog).** Each gateway got three acquisitions of 4,000 frames in a row, at 30 frames/s, from its own three receivers. The two ran at the same time, once.
The links carried 70, 72 and 74% of the rate, so the slowest reader's share is 2,800 frames. The receivers lost no packet.

| Whole frames | First acquisition | Second | Third |
|---|---|---|---|
| 0.4.3 | 2,852 | 2,425 | 2,647 |
| After | 3,019 | 2,846 | 2,866 |
| With the [check of a gap's position](../bugs/gateway/lost-packets-start-shedding.md), in a later trial at 40 frames/s | 3,019 | 2,846 | Not run |

As the model predicts, all ports first overflow at frame 2,000 in the first acquisition, and at different frames in the later ones. The suspensions of a period began within two frames of each other.
Three earlier trials at 60 and 100 frames/s gave no usable figure: single receivers lost most of their UDP packets, probably because a virtual module that had fallen behind on the loaded machine sent without a pause.

The simulator needed no change: its sockets are libzmq's, and it sends the messages of 10.0.1.
