# A program that reopened its standard output had a truncated result accepted

**Found by** an independent tester (a model). A loop of `dd of=/dev/stdout` left 3 of 30 lines. In a script it did so after one transient
failure whose traceback contained "seek".

**Cause.** Both cases [make the standard output a file](bug-unseekable-standard-output.md), which each open with `O_TRUNC` empties.

**Fix.** inotify shows whether the file was opened and modified after an earlier write. The result is then discarded, and the program is
started again with a pipe. If it fails there, the attempt fails and names `{output}`. Without inotify, or after an overflow of its queue,
the file counts as reopened.

**Rejected.** Trying a pipe first for every wedge still truncates the wedge with the transient failure. Polling the size misses most truncations.

**Cost.** One more start in each slot process. inotify does not report an open's flags, so a program that both seeks and reopens its output
to append needs `{output}`. HDF5 files are exempt, because they are commonly reopened and cannot be concatenated: a program that creates
one twice gets the second, as with `{output}`. Older kernels report the truncation before the open. The watch measures that order, but
was tested on one kernel only.

**Tests.** `tests/unit/test_command_files.py`, from `test_reopening_the_standard_output_truncates_nothing` on.
