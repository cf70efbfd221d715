# Forgotten repeats counted as discarded while their archive was unmounted

**Found by** an independent tester (a model), in a test of [an earlier fix](restore-discards-repeats-in-earlier-archive.md). Status named the
frames and the unreadable archive, but `iter_frames` skipped them, and `run delete` needed no `--force`. Their file stayed intact.

**Cause.** The registry learns of such a frame only when a wedge job has verified it. The adoption ended before that, because the frame is saved.
Reads of discarded frames did not wait for the adoption either, so a repeat in the present archive was also skipped until an archiver ran.

**Fix.** The adoption lasts while a run job lists a discarded frame as whole that no wedge job has verified. Until it ends, reads of discarded
and released frames wait, and so does `reprocess`, which would exclude them for good.

**Cost.** After a restore, those calls need an archiver's pass over the run, even if nothing was sent again. `read_frame` of a hit does not.

**Tests.** `test_read_of_a_forgotten_repeat_raises_while_its_archive_is_unmounted`, `test_read_of_a_forgotten_repeat_waits_for_its_wedge_job`.
