# Duplicates fill a sender's buffer during a registry outage

**Found by** an independent tester (a model). With the registry paused for 6 s, a 16 MiB buffer and every fifth frame submitted twice,
up to 49 of 300 new frames were refused. 0.3.1 refuses none.

**Cause.** A duplicate that is submitted before its original is acknowledged uses the buffer of new frames, not that of repeats.
It keeps that space while it [waits for its report](bug-unreported-repeat-in-the-original-session.md).

**Failed attempt.** New frames displaced the waiting repeats. 8 to 17 of 300 first submissions still failed. In the two runs that listed them, each had a duplicate,
which was probably stored first. The attempt also counted repeats in the separate buffer as free space, and did nothing for `on_overflow="block"`.

**Open.** Removing the wait would lose acknowledged duplicates again, which is worse.
Not tried: charging a duplicate of an unresolved frame to `Intake.repeat_usage` at its submission.

**Test.** `test_unannounced_repeats_leave_buffer_space_for_new_frames` is expected to fail.
