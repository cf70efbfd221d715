# With 192 receivers and 16 senders, each takeover caused the next

**Found by** the loss of 32 of 192 receivers in [the repeated main job](../../measurements/main-job-repeated.md).

**Symptom.** A standby took over 46 s after the loss, and 50 more takeovers followed, one every 7 to 57 s, until the run had drained. Claims and commits took 18 to 20 s at p99, and repair 1,000 s. No frame or result was lost.
The first takeover was not caused by a slow host: the hypervisor took 1% of the active coordinator's host at the time. Later it took up to 65% of one registry host.

**Probable cause.** Each change of a receiver's liveness, and each new inventory, marks every series of that receiver for a full assessment. `assess_dirty_series` does that work in bounded steps.
But `find_lost_frames`, which claims and status call, and `UnreportedFrames.scan_sessions` assess all series of a run at once. A standby takes over when the head has not changed for 0.8 s. The new coordinator
then receives 160 inventories, and each of them marks the series again.

| Receivers | Senders | CPU time of a full assessment of 1.32 M frames, after the loss of a sixth of the receivers |
|---|---|---|
| 6 | 1 | 0.002 s |
| 6 | 16 | 0.09 s |
| 192 | 1 | 0.03 s |
| 192 | 16 | 0.45 s |

Each row is one run of `Locations` alone, on a loaded machine, with every 16th frame in each of 16 series. In a profile of all three coordinators over 150 s of the takeovers, `assess_series` had 19% of the samples, and over half of
those came from the two unbounded callers. Handshakes of clients had 17%. The profile has no durations of single steps, so it does not prove that an assessment caused each takeover.

**What a fix needs.** Those callers must wait for the bounded steps, as a parked request does, or use the last assessment. The second is not safe everywhere: status must not show two copies after a loss that the coordinator knows of.
A change of one receiver could also mark only the records that it holds. Neither was tried.

**Test.** `test_request_after_the_loss_of_a_receiver_stays_within_the_assessment_budget`, which is expected to fail.

**Later.** Fixed: [the takeovers had four causes](receiver-loss-causes-takeovers.md), and `test_request_after_the_loss_of_a_receiver_stays_within_the_assessment_budget` passes.
