# Only a declared frame count is final

## The problem

`finish()` without a count had to decide where a run ends, for good: a frame past the count was refused, and a run that
had all frames below it was complete. It inferred the answer from two sources.

- **Liveness.** A sender whose host had closed its connection counted as crashed, and its last report as its end. One that
  only timed out was "presumed dead", which marked the count as uncertain. Outages of the registry, parked requests, relays
  and takeovers each needed a further rule about whether a close had been seen, and when.
- **Layouts.** From the sequence of partitions it guessed whether a sender was a retry, a refill, a split or a continuation,
  and from that, which partitions were still to come. That took 243 lines.

Version 0.3.3 had twelve known issues here, and each fix had added a case. Three gave a wrong answer: a sender that crashed
within 0.5 s of accepting frames, a second pass of the same partitions, and a firewall that reset a live sender's
connections. In plain use, status also advised a finish after Ctrl-C that recorded 99,285 frames which were never taken
as missing, for good, and left the last wedge unprocessed.

## Options

| Option | Result |
|---|---|
| More rules about closes and layouts | Tried up to 0.3.3. The proofs below show that no rule can be right |
| Require a count in every finish | Safe, but breaks each documented program that calls `finish()`, and a crashed sender's last wedge waits for a person |
| Wait until every sender has closed | A crashed sender never closes, which breaks the promise that its saved wedges complete |
| **Fix nothing unless the count is declared** | Chosen. A wrong guess costs the rest of one wedge, which is reported as late |

A count is declared if it is given, if it equals the expected count, or if the last writer of each frame number has closed or
answers the request. Any other count is provisional. It shortens the last wedge, and the next session withdraws it.

## Decisions within that option

- **A new session makes the run open again.** The first design kept the run finished, with a count that grew. Status would then
  have advised `--frame-count N` while frames arrived, and each pause of the sender would have released another short wedge.
  Now one provisional count costs at most one wedge, and a wedge that is not granted yet waits again.
- **The close of another client's sender of the whole run declares nothing by itself.** A script that opens one sender for
  each file would otherwise have had its second file refused, because of a finish that was meant to refuse nothing. A further
  `finish()` declares the count. The closes of partitions do declare it, as documented before.
- **An expected count that a sender has passed declares nothing.** The run has disproved it.
- **A count that was only expected can be lowered once.** The watermark may have passed the withdrawn wedges, if they were
  excluded, so it is stored at that moment. Clamping it to the new wedge count was rejected, because it must never fall.
- **Unstarted partitions still delay a plain finish.** A provisional count would have made `wait_until_complete` raise in the
  documented program in which each sender finishes when its own share is done.
- **One check of closes remains.** If a frame is saved past the extent of a closed sender, in its partition, then closes have
  not been the end of this run. A last writer that then lacks its last frame makes the count provisional. The check can only
  turn a declared count into a provisional one, which costs a confirmation. Its first version compared gaps with the extent of each session, and took
  every refill, whose extent is low, for an unfinished pass. It now asks whether a writer's highest number is a gap.

## What cannot be known

Each proof gives two histories in which the registry receives the same messages until it must answer.

**Whether closed partitions will continue.** Partitions 0/2 and 1/2 send frames 0 to 9 and close. Partition 0/2 opens again,
sends frame 10, closes, and finishes. In one history the run has 11 frames. In the other, 1/2 is about to open and send frame 11.
Every last writer has closed, and no gap exists. If the count were provisional here, it would be so for every run whose senders
have closed, since any of them may be followed by another. So it is declared. In the second history, frame 11 fails with
`FrameRefusedError`, its sender reports its extent, and the run then shows an uncertain count and is not complete
(`test_partition_that_continues_after_every_close_is_refused_and_makes_the_count_uncertain`).

**Whether a silent sender had further frames.** A sender reports 10 frames, and then sends nothing. In one history it had no
more. In the other it accepted an eleventh and crashed, or a firewall reset its connections. The count is therefore provisional
in both, however the connection ended.

**Whether a restarted receiver has lost frames.** A sender dies. Receiver A is down, and receiver B has just restarted. In one
history, frame 5 was never acknowledged. In the other it was acknowledged by A and B, and B came back with an older disk. B
sends the same inventory in both, and A sends nothing. A finish that took effect would show a drained run that omits an
acknowledged frame in the second history. So it waits, fails at its timeout with the cause, and status is critical. With `--force` it takes
effect, and the count is provisional unless it is given or expected, so the frame is saved when A returns
(`test_finish_is_refused_while_one_receiver_is_down_and_another_has_restarted`, `test_forced_finish_cuts_off_no_frame_of_a_receiver_that_returns`).

## Stored counts of earlier versions

An uncertain count of 0.3.3 stays final and uncertain. Making it provisional would have needed an exclusion after the end of
each short last wedge, for runs whose results may be packed, and the frames past it were refused long ago.

## What the simulation found

Seeds from 700,000,000 have an operator who finishes with any options, excludes, reprocesses, deletes, and kills, interrupts and
restarts senders in changing layouts. After the last fault, the operator pastes the commands of status, which must complete each run. The first
1,600 seeds and the scripted races found five faults in the new code:

| Fault | Fix |
|---|---|
| A correction that led to the same number as a provisional count left the declared count in place, and the advised confirmation did nothing | A correction always withdraws the declared count |
| A run closed, opened and closed again during one archive job. Its master file showed it as open, under a version that said closed | A job during which the frame set has changed records no closed version |
| A saved frame outdated a close, and the wedges outside that report kept their old state | A report to a finished run derives all its wedges again |
| A finish that waited for an unstarted partition of a run without frames had no finding, for ever | Status names it at once |
| A takeover lowered a provisional count, because the receiver that held its last frame had not reported yet | The same request never lowers it |

Nine mutations of these rules are caught within 47 seeds each.
