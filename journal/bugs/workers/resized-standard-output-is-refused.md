# A program that only resized its standard output was refused

**Found by** an independent tester (a model). `truncate -s %512`, `dd seek=N`, `touch -m`, and `ftruncate` before `mmap` failed every
attempt as "truncated". They lose no byte, and worked in 0.2.0.

**Cause.** [The check for a truncation](reopened-standard-output.md) took each change of the size or mtime next to an open for
`O_TRUNC`. inotify reports no size.

**Fix.** The worker tests whether the file was emptied. When the file first has data, it writes a marker to a private mapping of the first
page, which the kernel discards only at size 0. A program that has read the file since its last write may empty it, as `sort -o F F` does.
The old rule applies only until the marker is written, and only if the file ends empty or is modified again.

**Rejected.** `F_SEAL_SHRINK` also fails a harmless `ftruncate`, and a memfd has no real path for HDF5. A second start with a pipe, for
comparison, blocks a program that reads its output. Removing the check would accept partial results, which is worse than a refusal.

**Left open then.** No unprivileged interface holds the first write until the marker is written. A reopen, a resize and a write in that interval are
still refused, and the wedge is retried. On a loaded host, that was 1 of 200 attempts of a `dd seek=N` loop, and 60 of 200 of one
process that does it all at once. A program that empties the file to write all of its output again, without reading it, is always refused.
So is one that empties it after `fallocate`, which has the event of a write.

**Cost.** The file system of `--scratch` must support a private `mmap`. A program that reads the file and then discards it is accepted, as in 0.2.0.

**Tests.** `test_resized_standard_output_is_accepted`, `test_truncation_right_after_the_first_write_is_refused`, and
`test_resize_right_after_the_first_write_is_accepted`, whose case `write` is expected to fail.

**Later.** The check is gone with the file, because the standard output is now [a write-only pipe](../../decisions/write-only-result-pipe.md), and a program that needs a file uses `{output}`.
