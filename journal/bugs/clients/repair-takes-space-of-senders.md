# Repair took the space that a sender's expected frames needed

**Found by** an independent tester (a model): a sender that was paused for 25 s saved 111 of 170 frames, and one with frames of
64 KiB saved 2,444 of 2,520. A developer (a model) found the third cause by reading.

**Cause.** [The space that repair leaves](../finishing/repair-takes-last-frames-space.md) omitted a sender whose session had been sealed for
silence. It allowed 2% for entries, whose padding is up to 4 KiB. A repair of up to 1% of a receiver ignored it altogether, even if
the sender's frames fit without that repair.

**Fix.** Awaited senders count. Each expected frame counts with [its measured overhead](../receivers/small-frames-block-repair.md).
A small repair proceeds only if the senders lack more than 1% of the receiver anyway.

**Cost.** On nearly full disks, records keep one copy for longer while a sender is paused. Status names the shortfall.

**Tests.** `test_small_repair_leaves_the_space_of_an_open_sender_whose_frames_fit` and
`test_repair_leaves_the_space_that_an_open_run_expects`, in `tests/unit/registry/`.
