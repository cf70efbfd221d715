# Duplicates fill a sender's buffer during a registry outage

**Found by** an independent tester (a model). With the registry paused for 6 s, a 16 MiB buffer and every fifth frame submitted twice,
up to 49 of 300 new frames were refused. 0.3.1 refuses none.

**Cause.** A duplicate that is submitted before its original is acknowledged used the buffer of new frames, not that of repeats.
It kept that space while it [waits for its report](../receivers/unreported-repeat-in-the-original-session.md).

**Failed attempt.** New frames displaced the waiting repeats. 8 to 17 of 300 first submissions still failed. In the two runs that listed them, each had a duplicate,
which was probably stored first. The attempt also counted repeats in the separate buffer as free space, and did nothing for `on_overflow="block"`.

**Fix.** When the core holds a repeat back for its report, it emits `DeferRepeat`, and the intake moves the batch to the buffer of repeats.
If that is full, `on_overflow` applies as to any repeat: the batch is refused, or it stays and blocks the caller. The wait itself is unchanged,
because removing it would lose acknowledged duplicates again.

With real processes and a paused registry, 0 of 300 new frames were unsaved, against 4 before, and 8 before if every frame was submitted twice.

**Limit.** In about half of these pairs the duplicate was stored first. The future of the first submission then waits or is refused, although the frame is saved.

**Rejected on paper.** Charging a duplicate to the buffer of repeats at its submission. If it is stored before its original, the original is the one that waits.

**Tests.** `test_unannounced_repeats_leave_buffer_space_for_new_frames`, `test_duplicate_that_exceeds_the_repeat_buffer_is_refused_unless_the_sender_blocks`.

**Cost for distinct frames.** One process sent 500,000 frames of 4 KiB with `send_frame` to three local receivers on a 32-core VM, five times for each commit.
The median was 251,000 frames/s on 94150ef (212,000 to 260,000), and 252,000 on 7f09d3f (227,000 to 264,000). Repeats were not measured.
