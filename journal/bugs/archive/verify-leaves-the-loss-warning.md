# `verify` reported lost results, but never cleared the report

**Found by** an independent tester (a model), who checked [the earlier fix](verify-does-not-report-lost-results.md).

**Symptom.** Without an archiver, status stayed critical after `RUN_results.bin` was put back and `verify` had passed.
One changed `worker_id` in the index made `verify` report a loss, although every result was readable.

**Cause.** Only an archiver's run job reset `lacks_objects`. The count of lost results used the deletion's comparison of index entries.

**Fix.** A `verify` that reads every released result, attachment and stub from the archive reports them. The registry resets the flag
if they cover all that is released by then. A result is lost only if its payload is unreadable.

**Failed attempt.** A loss report kept the version of a directory in a forgotten archive, which no job would restore. Another tester put back an older
results file, and the run was then `is_archived` with 10 of 15 results. Such a run now needs its archive opened again.

**Cost.** Two optional fields in `ReportFiles`. As with frames, a file that is lost during a `verify` may need another read to be reported.

**Test.** `test_verify_reports_a_lost_object_to_the_registry`, and `test_verified_objects_do_not_make_a_forgotten_archive_current`.
