# A new host gets no wedge if its local copy has the name of the original

**Found by** an independent tester (a model). With `cp -u /shared/detector.geom . && cat detector.geom`, a worker in an empty directory got
no dry run and no wedge of a run that another host had started. The same holds for an executable that the command unpacks.

**Cause.** `has_missing_files` compares base names, so the original hides the missing copy. It also ignores names without a code suffix.
Separately, `_execute_dry_run` searches the refusal's reason, which names only the last run with a backlog, so a later paused run prevents the dry run.

**Fix.** None was attempted. More dry runs would also widen [another bug](dry-run-makes-output-an-input.md). Create the copy before the worker starts.

**Test.** `test_staged_copy_counts_as_a_missing_file`, expected to fail. The case of the paused run has no test.

**Later.** A new host needs no dry run any more, because [the fingerprint has no digest of files](../../decisions/code-identity.md) (`test_worker_on_a_new_host_creates_a_missing_file_and_serves_the_run_if_it_is_equal`).
