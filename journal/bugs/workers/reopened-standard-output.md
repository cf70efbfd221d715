# A program that reopens its standard output has a truncated result accepted

**Found by** an independent tester (a model). A loop of `dd of=/dev/stdout` in `--command` left 3 of 30 lines. In a script it did so after
one transient failure whose traceback contained "seek".

**Cause.** Both cases [make the standard output a file](unseekable-standard-output.md), which each open with `O_TRUNC` empties.

**Fix.** A slot keeps the file only after a failure with the pipe, a success with the file, and the same kind of failure with the pipe
again. If the third start succeeds, its output is the result. Any other error, such as a failed read of a frame, leaves the slot on the pipe;
it used to leave it on the file.

**Cost.** A program that needs the file is started three times for the first wedge of each slot process.

**Failed attempt.** inotify showed whether the file was opened and modified after a write, and the program was then started again with a
pipe. inotify reports neither an open's flags nor its process. A second tester got 0 of 9 correct results from programs that update a header
or rewrite a table, which 0.2.0 ran correctly, and one `cat` of the growing file had the same effect. The change was undone. A program that
rewrites its table and one that means to append make the same system calls, so the worker cannot choose between them.

**Second fix.** The worker does not choose: it fails the attempt if an open truncates the file after a write, and names `{output}`.
inotify can tell a truncation from a write after all. With `IN_EXCL_UNLINK`, a watch gets only the truncations of an unlinked name, so the
standard output is such a name of the result file. Header updates, appends, HDF5 and readers of the growing file are accepted.
Rejected: tracing system calls slows every program, and a file lease cannot be taken again before the next open.

**Its cost.** A program that rewrites its whole table through `/dev/stdout` now fails and needs `{output}`.
It also [refused programs that only resize the file](resized-standard-output-is-refused.md).

**Left open then.** A write over earlier output, by two descriptors with their own offsets, is the same as a header update. Through the file's real
path, or on NFS, which renames an open file instead of unlinking it, a write and a truncation still give the same events. A kernel that
reports the truncation before the open can merge it with a write to descriptor 1 just before it. Neither NFS nor such a kernel was tested.

**Tests.** `tests/unit/test_command_files.py`: `test_seek_error_that_a_file_does_not_cure_keeps_the_pipe`,
`test_program_reopens_its_standard_output_to_update_it`, `test_transient_seek_error_truncates_nothing`,
`test_read_error_before_the_second_start_keeps_the_pipe`, `test_result_is_refused_if_reopening_the_standard_output_truncates_it`,
`test_reopening_the_standard_output_without_data_loss_is_accepted`, and the expected failures `test_overwritten_standard_output_is_not_accepted`
and `test_reopening_the_standard_output_truncates_nothing`, which requires the whole result instead of a refusal.

**Later.** These cases are gone, because the standard output is now [a write-only pipe](../../decisions/write-only-result-pipe.md), whose bytes no program can change (`test_written_bytes_cannot_change`).
