# The archive's master file stayed or became outdated

**Found by** an independent tester (a model).

**Symptom.** After a takeover or a pause during the last wedge job, the master never got that wedge. A paused archiver put an
older master over the final one. Status said "exported" before the master was written.

**Cause.** The master was due only when a job said that it had written a wedge, and no writer was fenced.

**Fix.** The registry stores the state that the files show, and they are due while the present state differs. A writer renews its
lease after fencing the others. Comparing counts or generation numbers does not suffice:
[archive-rebuild.md](../../decisions/archive-rebuild.md#generations).

**Cost.** One more registry call for each exported wedge.

**Tests.**

- `tests/unit/registry/test_archive_files.py::test_master_is_due_after_a_wedge_whichever_job_wrote_it`
- `tests/integration/test_archive_jobs.py::test_writer_with_a_stale_lease_replaces_no_newer_generation`
- `tests/integration/test_archive_jobs.py::test_export_counts_only_once_its_master_file_is_current`
