# An archiver unlinked a results file that was being put back

**Found by** an independent tester (a model). A released result was corrupt, and `cp` took 25 s to put the backup over `RUN_results.bin`.
It exited with 0, but no archive file had that result.

**Cause.** A run job replaced the file meanwhile. It kept no link to it, because the unfinished copy was a prefix of the new file.

**Fix.** A prefix is dropped only if the new file has every result. Otherwise it stays as `*.superseded-*`, where the copy ends and the next job reads it.

**Cost.** A file that is merely truncated is kept too while a result is lost.

**Test.** `test_results_return_with_a_backup_whose_copy_outlasts_a_replacement`.
