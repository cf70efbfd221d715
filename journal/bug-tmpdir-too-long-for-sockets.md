# A program's `TMPDIR` was too long for Unix sockets

**Found by** an independent tester (a model). Every wedge of `dials.stills_process mp.nproc=2` failed with "AF_UNIX path too long".

**Cause.** The worker added 50 bytes, the user id and the host name to `--scratch`. `multiprocessing` adds 32, and Linux allows 107.

**Fix.** The directory's name holds a hash of the user id and host, so the worker adds 37 bytes on any host. Stale directories with the
earlier names are still removed. A `--scratch` of over 38 bytes is still too long for such a program. A path through `/proc/PID/fd` would
always be short, but a container with its own process namespace cannot resolve it.

**Test.** `test_tmpdir_is_short_for_any_host_name`.
