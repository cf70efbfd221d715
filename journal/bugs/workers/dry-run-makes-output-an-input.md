# After a dry run, a slot takes its program's output for an input

**Found by** an independent tester (a model). The command wrote `refined.geom`, and a run of the earlier code had a backlog. The worker executed
a dry run on that run, and then discarded every result of a new run with "refined.geom has changed".

**Cause.** A named output that does not exist yet counts as a missing file. `_execute_dry_run` always restarts the child, which loses
`_generated_paths`, so the new child hashes the output.

**Rejected.** Keeping the old child unless the new fingerprint is the one in the refusal. A refusal names only the last run with a backlog,
so the slot would miss an earlier run that it serves today, and every later worker would still hash the output.

**Workaround.** Write the output below `{scratch}`, or put `{wedge}` in its name.

**Test.** `test_dry_run_does_not_add_an_output_to_the_digest`, expected to fail.

**Later.** The dry run is gone, because [commits now carry the digests](../../decisions/code-identity.md), and a write to a named file fails the attempt, which is [a stated limit](../../../docs/guarantees.md#programs).
