# Repair reserves a declared amount, for a fixed time

## The problem

On nearly full disks, repair and a running acquisition compete for space. A refused frame is lost for certain, so repair
left free what the senders *would* write, and predicted that from the senders: their rate, the numbers that they had
skipped, the ratio of those skips in each half of the run, their buffered frames, and whether they seemed alive.
Each prediction had a case in which it was too low, so that repair took the space and frames were refused:

| Sender | Wrong prediction |
|---|---|
| Paused, without an expected count | Its rate decayed to zero, and 20 s of that rate is nothing |
| Interleaves distant blocks | Its unsent frames counted as skipped: 61 of 100 frames were refused |
| Paused across a takeover | It was presumed dead |

## Options

| Option | The three cases | Cost |
|---|---|---|
| A further rule for each case | Not tried. The second case was itself caused by [such a rule](../bugs/finishing/reported-gaps-block-repair.md), and until a sender sends a frame it looks exactly like one that skips it | |
| Reserve the rest of the declared count, or a tenth without one, until the run is drained or has had no frame for ten minutes | All pass. The tests are in `test_repair_reservation.py` | A sender that declares far more frames than it sends delays a large repair |
| The same, but a reservation that does not fit falls back to the tenth | Rejected by reading: two of the three cases have a reservation that does not fit, and repair would make their refusals begin earlier | |

The second was chosen. It reads no state of a sender, so the prediction of skips (55 lines) went.

## What it costs

A sender that passes `expected_frame_count=2000` and sends every hundredth frame reserves a hundred times what it needs.
If that exceeds the free space, a repair of more than 1% of a receiver waits until the run is drained, or for ten minutes
after its last frame. Status says that repair lacks space, and needs action. Before, that repair went ahead. We accept it,
because the delay is visible and bounded, and the user can avoid it by declaring no count. The earlier error was neither.

The time of the last frame is not stored, so a takeover starts the ten minutes again for each undrained run. Storing it
would cost a write for each report, to shorten a rare wait.

## A wrong guess

The first version of the tests expected repair to stop at exactly the reserved byte. It stopped 940 bytes short, because
the packed part of the finished run is copied too. The tests now require less than one frame of slack.
