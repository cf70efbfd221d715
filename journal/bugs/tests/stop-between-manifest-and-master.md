# A test's deletion failed if its first archiver stopped within a job

**Found by** the full test run. `test_no_job_reads_an_earlier_archive` failed once: `run delete` called the master file of the earlier archive out of date.

**Cause.** The test stops the first archiver at any moment. Between a manifest and its master file, that leaves the master file outdated, and no job writes to an earlier archive. The refusal and its remedy are right. The moment of the stop is inferred. A manifest that is written after the stop gives the same error.

**Fix.** Both tests that delete such a run derive that directory's files after the stop, as `migrate` does.

**Tests.** The two tests of `tests/faults/test_earlier_archives.py` that call `leave_archive`.
