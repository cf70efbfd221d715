# Reported gaps stopped repair on nearly empty disks

**Found by** an independent tester (a model). A sender passed 19 of each 20 frames to `report_gaps`. With 10 MB left to send and
disks 92% free, nothing was repaired, and a second disk failure lost 146 of 995 saved frames.

**Cause.** Repair reserved space for `expected_frame_count` less the saved frames, which includes reported, failed and excluded ones.
The severity of "Disks filling" used the same difference.

**Fix.** Such gaps count only while a sender buffers them again, or up to 20 s of the present ingest, which covers a sender that is
filling them.

**Cost.** On nearly full disks, repair can take the space of gaps that a sender fills later. Numbers that a sender skips without a
report or an exclusion still count, as do those that it will report later: frames can arrive in any order, so the registry cannot
tell them from frames that will be sent.

**Tests.** `test_repair_leaves_no_space_for_gaps_that_no_sender_will_fill` and
`test_repair_leaves_space_for_a_sender_that_is_filling_reported_gaps`, in `tests/unit/registry/test_repair_progress.py`.
The case `skipped` of the first is expected to fail.
