# The deletion of a later run kept an unadopted run from returning

**Found by** an independent tester (a model). A forgotten run lacked `RUN_run.json`, and a run from after the restore was deleted. When the file was put back
10 minutes later, the run did not return, its warning was gone, and its released frames stayed gaps.

**Cause.** The removal of the tombstone raised the archive's `deleted_id_bound` above the id of the forgotten run, which then counted as deleted.

**Fix.** An archive with `unadopted_runs` is treated like one that awaits its scan: its bound stays, and if it is the present one, so do the tombstones.

**Cost.** One key for each deleted run while status shows "Runs not restored".

**Test.** `test_unadopted_run_returns_after_a_later_run_is_deleted`.
