# The deletion of a later run kept an unadopted run from returning

**Found by** an independent tester (a model). A forgotten run lacked `RUN_run.json`, and a run from after the restore was deleted. When the file was put back
10 minutes later, the run did not return, its warning was gone, and its released frames stayed gaps.

**Cause.** The removal of the tombstone raised the archive's `deleted_id_bound` above the id of the forgotten run, which then counted as deleted.

**Fix.** While any archive has `unadopted_runs`, the tombstones stay, and so does its bound.

**Failed attempt.** Keeping the tombstones only for the present archive. An independent tester (a model) changed `DIR`, and changed it back after their
removal. Nothing then recorded a deletion, and the deleted run returned.

**Cost.** One key for each deleted run while the present or an earlier archive has unadopted runs.

**Tests.** `test_unadopted_run_returns_after_a_later_run_is_deleted`, `test_deleted_run_stays_deleted_while_an_earlier_archive_has_an_unadopted_run`.
