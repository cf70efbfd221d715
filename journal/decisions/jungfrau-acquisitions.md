# Which pieces of a JUNGFRAU's ports belong together

## The problem

`slsReceiver` sends each port on its own PUB socket. No message names its acquisition. The end message is all zeros, can be dropped like any other, and is repeated
when a client asks for it. A port can omit frames, and `nextframenumber` lets a user give every acquisition the same numbers. Joining the wrong pieces gives an image
that looks valid.

## What the stream does prove

| Fact, from the receiver's source and its recorded headers | Use |
|---|---|
| `frameNumber - frameIndex`, the origin, is the port's first frame of the acquisition | A boundary needs no end message. A gateway that starts late still numbers its frames from the true start |
| `progress` is `100 * (frameIndex + 1) / armed frames`, with six digits | The armed count, where only one integer fits. It shows a lost tail, and never declares a count alone |
| A lost packet's rows are 0xFFFF only with `rx_padding 1` | If fewer rows are padded than packets are missing, the rest are stale, and the whole piece is masked |
| `flipRows` is always 0 for a JUNGFRAU, which flips in its firmware | Rows are stored as sent |

`timestamp` could date an acquisition, but the virtual detector sends 0, and we have no physical one to check it against. Bunch ids are compared where they are nonzero.

## Restarted numbering

While the numbers continue, overlap proves the acquisition. Otherwise only order and time remain. `tests/unit/gateway/sls_simulation.py` runs the real state machines
with lost and repeated ends, omitted and dropped frames, ports that miss whole acquisitions, and lags of up to 0.4 s against pauses of 0.1 s. Each piece carries its true identity.

| Rule | Schedules with restarted numbers that mixed acquisitions |
|---|---|
| Equal numbers of *later* sequences on both ports. A port that skips frames after another has restarted begins a new sequence | 197 of 500 |
| The same index in a *burst*, and equal counts when the burst ends. The skipping port's segment is held, and is not counted | 4 of 1,500, and 11 of 1,500 with kills |
| The count must be that of most ports. The schedules keep within the limit below | 1 of 4,000, and 4 of 4,000 with kills |
| **A late port joins a running acquisition only if another port has delivered a frame well after it** | 0 of 8,000, with and without kills |

After the later rules for late ports, stray end messages and lost boundaries, 4,000 seeds of each of the four kinds of schedule passed.

The first rule failed through its own caution: each doubtful split added a sequence, and so shifted the count on which the next decision rested. The last failures came from
taking a port that had lost its end message and then fallen silent for one that was running. The first two rows also had schedules in which several ports missed different acquisitions.

Two cases cannot be decided, and are stated as limits. A port may miss a whole acquisition while another lags by more than a pause: equal counts then look like agreement, and a long
acquisition cannot wait for the end of its burst. Or most ports may miss different acquisitions. In any other doubt a port's pieces get a run of their own. Masking them was the
alternative, and would discard irreplaceable data on a guess.

The cost falls only on restarted numbering. In a scan of five acquisitions a second on eight modules, a run was finished 0.14 s after its end message (median; at most 0.44 s) with
continuing numbers, and 2.2 s (2.5 s) with restarted ones. All 860 frames were whole in both, on a machine with a load average of about 40.

## What independent tests found

| Fault | Rule now |
|---|---|
| A port that was over a second late at the start got its own run for the whole acquisition | It joins if no acquisition lies between its last one and the running one |
| With restarted numbers, an overflow on every port hid a boundary, and two samples shared a run | Other parameters, another armed count, or ten frames that no port has had begin a new run |
| Whole short acquisitions were dropped without a trace | The numbers between two acquisitions are reported |
| A quotation mark in one parameter cost all, so a frame was converted with another photon energy | `addJsonHeader` is split as the text that it is, and is not parsed as JSON |
| The armed number and a second of silence ended a run, but one `rx_start` can cover several starts of the detector | The armed number ends nothing by itself |

## Resuming after a restart

Stream V2 resumes a run by its ids. Here the only id is the first frame number, and 1 is what both a fresh detector and a habitual `nextframenumber 1` give. So a run that began at 1, or with
restarted numbers, is not resumed: two runs with gaps cost little, and one run with two samples is a wrong answer.

## The calibration of short runs

A 4M calibration has 79 MB, which is 0.8 GB/s on the receivers for five runs a second. The first answer attached it only to the first short run. A review deleted that run, as one does
with a test shot, and no run held the calibration of the lossy runs that followed: the gateway had inferred that a copy existed. A scan's calibration now gets a run of its own, and a short run goes
without the attachment only while the gateway finds that run in the registry.
