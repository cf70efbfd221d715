# `finish` omitted frames without listing a gap

**Found by** independent testers (models), in four ways. Each ended with a "Complete" run that refused the omitted frames for good.

| Trigger | Cause | Fix |
|---|---|---|
| A takeover after a sender's crash | The sender's highest frame was only in memory | It is stored in the session before the receipt |
| `finish(100)` with 100 to 199 buffered and 200 refused | Only the highest frame was examined | Every number from the count on is |
| A paused partition, and `finish` from its client | Senders were judged by their client | Each is judged by its own session, and an idle one reopens |
| `close` timed out in an outage | The abort discarded the unreported failures | It sends `CloseSender`, which the client repeats while it is open |

A derived count also waits for a fresh report from a paused sender. A stored `finish(frame_count)` that later frames contradict grew
to cover only the saved ones; it now covers buffered and failed ones too. A sender whose run was deleted could not reopen its session,
although a reprocessed run shared the frames; it now can.

**Cost.** One more etcd key of about 150 bytes in each transaction that has a report with new frames.

**Tests.** `tests/unit/registry/test_finish_evidence.py` ("The frame count"), `tests/unit/sender/test_seal_answers.py`, and rule 1 of
`tests/simulation/finishing.py` with the mutation `ignore_buffered_frames`.
