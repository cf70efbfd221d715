# A command that wrote a parameter file failed for ever

**Found by** an independent tester (a model), with `cp {attachment:cell} lyso.cell && cat lyso.cell`, which works in 0.2.0.

**Cause.** The file was part of the code digest, and each attempt changed its modification time, which counts as an edit.

**Fix.** The target of `>`, `cp`, `mv` or `tee` on the command line is an output, and not in the digest. If any other parameter file has a new
time and its original content, the program runs again. If that run writes the file too, the slot takes the program for the writer, and
from then on compares only the content.

**Rejected.** Comparing only the content from the start accepts the result of an edit that is reverted during the attempt.

**Cost.** One more run of the program in each slot process. A script that writes differing content to a named file needs `--no-hash-code`,
as the failure says.

**Tests.** `tests/faults/test_worker_evidence.py`: `test_program_may_rewrite_a_parameter_file_with_the_same_content` and
`test_reverted_edit_of_a_parameter_file_reaches_no_result`. `tests/unit/test_command_files.py`.
