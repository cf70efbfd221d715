# A JUNGFRAU's pieces: join by number, mark every doubt, and keep the rest

## The problem

The matcher inferred a piece's acquisition from arrival times and majorities: bursts, common counts, nearest start times and witnesses. Independent testers (models) broke it in both directions.
It joined two acquisitions or exposures in frames that looked whole, and it detached a healthy port for a whole run or scan after twelve lost frames. The pieces that it could not place were thrown away, and the exit status was 0.

The headers say little. Each module counts `frameNumber` and `timestamp` by itself, `frameIndex` and `progress` derive from the port's first received frame, and the end message is empty. Only a bunch id names a pulse.
Nobody here has seen a physical module's timestamps, so a wrong verdict must be cheap: a run that is paused in error costs a `run resume`, but a module that is detached in error costs the run.

## The rule

| Module | Decides |
|---|---|
| `matching.py` | Each port's oldest pending sequence joins the oldest acquisition with its numbers. After a restart of the numbering, other parameters, armed counts or bunch ids veto that. Time only ends a wait, or separates |
| `repeats.py` | Acquisitions with the same name are paused, the earlier one too |
| `exposures.py` | Every frame's clocks are compared. One disagreement removes the piece, and a second one names the port and pauses the run |
| `side_runs.py` | Every piece that joins no frame is stored |
| `run_pause.py` | A pause is in the registry before the frame that needs it is sent. A run that is doubtful from its start is created paused, also if the registry binds its grant by itself |

`outliers.py` stays, since its evidence is in the headers. What it rejects now goes to a side run.

## Tried

| Option | Result |
|---|---|
| Compare the clocks on the leader | It would need every timestamp before the frame is assembled, or could not remove a piece |
| One running time base for each assembler, reset at each new start | An assembler emits frames out of order. With starts of six frames, 3 of 400 schedules with only a missed trigger granted a mixed frame. Each reader now states the start of its piece, and the check does not depend on the order |
| Any open acquisition may take a late port | An acquisition whose end message was lost stays open for minutes, and took the next acquisition's pieces. Only one whose frames still wait is preferred to a new one |
| Mark only the nearest acquisition with the same name | An unknown armed count equals every other, so a sequence joined an unmarked one. All are marked now |
| Hold every jump of the numbers until another port reaches it | It delayed an overloaded reader, which skips 500 frames at a time. Three consecutive headers are believed |
| Ids of side runs for each assembler | One incident would give 20 runs. An image has its id in its bytes, so the assembler reserves ids from the leader first |
| Move a silent assembler's stripes after 150 s | It split the frames of a paused one. Now they wait for the end of its link, and so does the finish of the run |

## What it costs

- A scan that sets `frameNumber` back with equal headers is paused. If a port misses one of its acquisitions, the following frames mix two, where the old rule often gave that port runs of its own. The reason of the pause says so.
- If a whole module loses the first frame, and has neither bunch ids nor synchronized timestamps, the run is paused until its end, or for good after an early stop.
- The pieces that are queued for a lost host are stored after up to 5 minutes, in place of 150 s.
- Side runs yield in the gateway's buffer, but not on the receivers' disks.

## What cannot be known

[The limits](jungfrau-limits.md) have their proofs in an entry of their own.

## Tests

`test_sls_property.py` runs the real readers, matcher and assemblers on seeded schedules with lags, drifting and restarting clocks, lost and padded pieces, missed triggers and acquisitions, unequal counters, reboots, wrong headers and a late gateway.
It asserts that each piece is stored once, that no mixed frame reaches a writer while its run is not paused, and that healthy streams give whole runs. It found a crash on a piece before frame 0. 800 seeds of each of four namings pass.

slsReceiver 10.0.1 ran once with its defaults, two virtual modules and a packet filter. Three frames that one port had lost, and one lost packet, cost exactly those rows. A lost first frame left a whole, resumed run.
A module with its own numbering got a run of its own, and two acquisitions after `nextframenumber 1` were paused. The virtual modules' timestamps are 0, so the comparison of clocks has met only the simulator.

A review of the first version found three faults, each now with a test. The history of acquisitions kept their calibrations in memory. A port whose slsReceiver was restarted got a run of its own. And a trigger that was missed while a reader restarted went unnoticed.

## The rate

`python -m benchmarks.jungfrau rate --rates 560 --seconds 8` ran alternately on one 32-core VM, before those three fixes. A frame took 38.7, 37.2 and 36.4 ms of CPU time before the new rule, and 39.3, 38.0 and 35.6 ms with it.
The rate held in one of three runs of each. In the run with the most withheld CPU time, which had the new rule, the detector dropped 27 pieces.

## Longer sweeps

2,500 seeds of the property test passed. The older random schedules with restarted numbers found two faults in 1,600 seeds. A number that fell without an end message was merged into the earlier acquisition because a lagging port
still delivered that; it now starts a new one. And a port counted as past an acquisition whose numbers it had yet to reach.

Under overload (`rate --rates 760 --seconds 18`, alternately), 7,355, 7,438 and 6,938 of 13,680 frames stayed whole before the new rule, and 6,119, 6,634 and 8,204 with it. No piece was late, and no run was split. The shedding is unchanged, and remains a known issue.
