# An archiver still wrote into a run's directory after `run delete` had returned

**Found by** a run of CI on the unchanged 0.4.1: in `test_run_is_not_deleted_while_it_has_the_only_file_of_another_run`, `rmtree` of the deleted run's directory found it not empty.

**Cause.** The race was the product's, and a user's `run delete RUN && rm -r DIR/RUN` has it too. A job that was granted before the deletion goes on until it next calls the registry.
The capacity qualification knew that, and worked around it for itself.

| Option | Outcome |
|---|---|
| Park the deletion until no job is leased | Not built. Overlapping slots could starve it, and `--force` must free space at once |
| Poll `deleted_run_job_count` of the cluster's status | Not built. It counts other runs' jobs, misses a wedge job whose lease the deletion has revoked, and a status is costly with 10,000 runs |
| Delete at once, then wait with `AwaitArchiveJobs` | Chosen |

**Fix.** A slot counts as a writer of its job's runs until its next claim or its expiry, even if its lease was revoked. `Run.delete` returns when the run has no such slot.

**Cost.** One more request for each deletion, and up to 10 s of waiting if an archiver is paused. A paused archiver that resumes after that, or a job across a takeover, can still leave a stray file. That loses nothing.

**Tests.** `test_deletion_awaits_the_jobs_that_write_into_the_directory` and `test_deletion_returns_only_after_the_job_that_writes_into_its_directory`.
