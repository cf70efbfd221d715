# Failing run jobs occupied every slot of the archiver

**Found by** an independent tester (a model), after a restore that brought back deleted runs while a receiver was down.

**Symptom.** No frame of a new run was archived in 60 s, so none could be released.

**Cause.** Run jobs precede wedge jobs. A slot waits up to 4 s after a failure, and a failed job is due again within 8 s.

**Fix.** While two or more run jobs fail, only the first run job precedes the wedges. That alone left the other run jobs and the adoption
behind the failing ones, as a second tester (a model) showed. So a run job that has failed follows those until it commits, and such jobs take turns.

**Rejected.** Ordering by the failures that status shows: each is forgotten after 10 s, so enough such runs would still fill every slot.

**Cost.** During such failures, the master and results files of other runs wait for the backlog of wedges.

**Tests.** `test_failing_run_jobs_leave_the_slot_to_new_wedges` and `test_failing_run_jobs_leave_the_slot_to_other_run_jobs_and_the_adoption`
in tests/unit/registry/test_archive_files.py.
