# A timeout let `finish` cut off acknowledged frames

**Found by** an independent tester (a model). After a restore with one receiver down, a run was "Complete" with 300 of its 500
acknowledged frames missing. After 25 s of read errors on a crashed sender's last frames, 100 of 200 were.

**Cause.** Two waits had a limit: 60 s for frames that a recovery had forgotten, and 10 s for quarantined copies. The second had been
shortened to spare a live sender, together with the simulated read errors, and a unit test asserted the loss. A later change made the
count cover the quarantined frames that it could see. They were still final gaps, a new sender could replace them, and a finish after
a takeover missed them if their receiver was down.

**Fix.** A listed frame *may have been acknowledged* if two failure domains each have a copy, readable or not, or are uncertain. It
blocks the seal without a timeout. Any other frame had no acknowledgment, which is evidence, and keeps the short timeouts. A finish
waits for forgotten frames without a timeout too. Status names the frames, and `run finish --force` gives them up. The count then
covers them as gaps, and they are still adopted if a copy returns. A live sender sends the rows of its unreported frames with its next
request, so those are saved after 10 s and counted as lost, and its buffer does not wait for a disk.

Repeats of one stale report also counted towards clearing a suspected disk loss. Only distinct reports from after the loss count now.

**Rejected.** Covering the frames with the count and not waiting: `exclude_gaps` and a new sender could then take them.

**Cost.** A corrupt, unreported last frame of a crashed sender needs an operator if a second domain is uncertain.

**Tests.** In `tests/unit/registry/test_finish_evidence.py`, the section "Frames that may have been acknowledged".
`test_repair.py::test_sealing_waits_for_a_quarantined_frame_without_a_timeout` replaces the test that asserted the loss. Simulated read
errors last up to 16 s again, and catch the mutation `end_read_errors_by_timeout`.
