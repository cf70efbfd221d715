# Forgotten repeats count as discarded while their archive is unmounted (open)

**Found by** an independent tester (a model), in a test of [an earlier fix](bug-restore-discards-repeats-in-earlier-archive.md). Status named the
frames and the unreadable archive, but `iter_frames` skipped them, and `run delete` needed no `--force`. Their file stayed intact.

**Cause.** The registry learns of such a frame only when a wedge job has copied it.

**Not tried.** A run job would have to report these frames separately, and the registry store them as lost until the copy.

**Test.** `test_read_of_a_forgotten_repeat_raises_while_its_archive_is_unmounted`, expected to fail.
