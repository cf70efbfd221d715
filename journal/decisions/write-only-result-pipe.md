# The standard output is a write-only pipe

## The problem

Version 0.3.3 gave a program a regular file as its standard output if it seemed to need one, found that out by running it up to three times, and watched the file with
inotify and a private mapping. Four known issues remained. A program that overwrote its output through a second descriptor, or emptied it within milliseconds of the
first write, had the rest accepted. One that reopened `/dev/stdout` for each line always failed. The events of a harmful and a harmless write are the same, so no watch could be right.

## Options

| Option | Verdict |
|---|---|
| A plain pipe | Nothing can be truncated or overwritten. But `/dev/stdout` can be opened for reading: the reader waits for ever, or takes bytes that the worker then lacks |
| A socket | It cannot be opened through `/proc` at all, so `echo x > /dev/stdout` fails, and a script without `set -e` goes on without that line |
| A terminal | A read gets no output, but programs then add colour or refuse to write binary data |
| A pipe with mode 0200 | **Chosen.** An open for reading fails with EACCES, a seek with ESPIPE, and an open for writing works even with O_TRUNC |

Only the last was built. It deletes the watch and the repeated executions. A program that writes HDF5 to its standard output now fails at once, and is told to use `{output}`.

## Root

Root bypasses the mode through `CAP_DAC_OVERRIDE` and `CAP_DAC_READ_SEARCH`, and workers in containers often are root. The program's process drops both before its exec,
and sets `no_new_privs` so that the exec does not return them. That needs no privilege, unlike a change of the bounding set. A user namespace in which the pipe's owner is not
mapped would keep the override for other files, but container runtimes often forbid it. The cost is that such a program cannot open another user's private files. It applies only if the
result is the standard output. `tests/unit/test_standard_output.py` runs each case as root and as `nobody`.

## What cannot be known

The result is every byte that the program wrote, in order. Take a program that writes "a", tries to truncate or seek, ignores the error, writes "b" and exits with 0, and one that
just writes "a" and "b". The worker gets the same bytes and the same status from both, and the second is correct. So a program that ignores such an error has its earlier bytes in
the result. None is ever lost or changed. Reopening `/dev/stdout` with truncation gives no error, so a program that rewrites its output gets all versions concatenated.
