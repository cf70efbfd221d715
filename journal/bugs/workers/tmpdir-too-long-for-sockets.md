# A program's `TMPDIR` was too long for Unix sockets

**Found by** an independent tester (a model). Every wedge of `dials.stills_process mp.nproc=2` failed with "AF_UNIX path too long".

**Cause.** The worker added 50 bytes, the user id and the host name to `--scratch`. `multiprocessing` adds 32, and Linux allows 107.

**Fix.** The directory's name holds a hash of the user id and host, so the worker adds 37 bytes on any host. Stale directories with the
earlier names are still removed. A `--scratch` of over 38 bytes is still too long, so a program that fails with that message is started again,
and the slot's `TMPDIR` is from then on a symbolic link in `/tmp`. The link is in a locked scratch directory, so the next attempt removes that of a killed one.

**Rejected.** A link for every long path, or a path through `/proc/PID/fd`, would break programs that work today: a container with its own
`/tmp` or process namespace, or a job step on another host, cannot resolve it.

**Cost.** One more start of such a program in each slot process.

**Tests.** `test_tmpdir_is_short_for_any_host_name`, `test_multiprocessing_works_with_a_long_scratch_path`.
