# A program's output was read before its end, or was truncated by a full disk

**Found by** an independent tester (a model). A wrapper with `exec > >(filter)` got empty results, and a scratch disk that was full for
3 s left 28 of 100 lines.

**Cause.** The standard output was a scratch file, which the worker read when the first process exited.

**Fix.** Both streams are pipes, read to their end of file. `{output}` and `{report}` have the same race with a background writer, so they are
read after the end of both pipes. The signal trace lasts as long. The worker cannot see a failed write to `{output}`, but it checks the free space every
0.1 s and at the end, and fails an attempt during which the disk was full.

**Rejected.** Waiting for the processes that have `{output}` open misses one that appends line by line. Waiting for every descendant never ends with a daemon.

**Cost.** A daemon that keeps the streams open now delays the attempt until its timeout. The log says so after 10 s. The standard output is not seekable.

**Tests.** `tests/unit/test_program_run.py`.
