# A truncation long after the open was accepted

**Found by** an independent tester (a model). Of three concurrent `sort -o /dev/stdout`, only the last output was committed, as in 0.2.0.

**Cause.** `sort` opens the file at its start and truncates it later. Only a truncation next to an open counted.

**Fix.** [A marker](resized-standard-output-is-refused.md) shows that the file was emptied, by whichever call.

**Left open then.** An `ftruncate` before the marker is written has the events of a file that grows, as HDF5's does. A program that opens the file
once, before any output, and empties it later has the events of a sole writer that rewrites its own result. Both are accepted.

**Tests.** `test_truncation_long_after_the_open_is_refused`, and the expected failures
`test_ftruncate_right_after_the_first_write_is_refused` and `test_overwritten_standard_output_is_not_accepted`.

**Later.** These cases are gone, because the standard output is now [a write-only pipe](../../decisions/write-only-result-pipe.md), whose bytes no program can change (`test_written_bytes_cannot_change`).
