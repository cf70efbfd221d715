# The loss of a failure domain started a series of takeovers, which stopped repair

**Found by** the run at full size (51 takeovers, and 180 GB on one copy for 17 minutes), and with 24 receivers by an independent tester (a model).

**Cause.** There were four.

1. A change of one receiver marked every record of each series that it held, and any request assessed whole series: 2 CPU seconds for 13.2 M frames.
2. The election took [busy for dead](../../decisions/busy-is-not-dead.md).
3. After each takeover, repair waited another `repair_delay` for receivers that had been down for minutes.
4. A receiver whose call waited in the coordinator's own queue counted as silent, and its expiry marked everything again.

**Fix.** A change marks the receiver's own bitmaps, by reference, so marking costs nothing for each frame. `AssessmentQueue` hands them out in slices of a few containers, in passes, so new frames cannot hold back old ones.
The membership record names the receivers that have been down for `repair_delay`. Only repair uses that. Expiries compare with the time up to which calls have been handled.

**Why requests may still assess.** With assessment by the timer alone, a small cluster's status would be outdated for a tick after each event, and every caller would have to wait for it. Requests instead share one budget for each tick.
Past it they get the last assessment, `are_copies_counted` is false, and no loss is final.

**Cost.** A large cluster shows "Counting copies" for some seconds after a loss. Repair still pauses for the 3 s in which a new coordinator awaits the inventories.
With 24 receivers and 13.2 M frames, the longest step fell from 2 to 0.2 CPU seconds, with no takeover at a load average of 186. With 96 receiver processes, 16 senders and 1.32 M frames,
the loss and return of 16 receivers caused no takeover, no call waited over 0.3 s, and every frame had two copies again within 30 s.

**Test.** `tests/unit/registry/test_assessment_budget.py`.
