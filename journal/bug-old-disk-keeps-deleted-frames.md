# An old disk keeps the frames of a deleted run (open)

**Found by** an independent tester (a model).

**Symptom.** A disk that is rolled back to before a deletion, over 10 minutes after it, keeps that run's frames. No run names them,
and `drain` of that receiver waits, because the other receivers refuse copies of a deleted run.

**Cause.** The tombstone is removed once every receiver has shown that it holds nothing of the run.

**Not fixed.** Deleting frames because the registry knows no run for them would make absence a reason to delete. Keeping every
deleted id would make the registry grow with the age of the cluster, which `test_growth.py` forbids.

**Test.** `tests/unit/registry/test_expired_tombstones.py`, expected to fail.
