# An old disk kept the frames of a deleted run

**Found by** an independent tester (a model).

**Symptom.** A disk that was rolled back to before a deletion, over 10 minutes after it, kept that run's frames. No run named them,
and `drain` of that receiver waited, because the other receivers refuse copies of a deleted run.

**Cause.** The tombstone is removed once every receiver has shown that it holds nothing of the run.

**Rejected.** Deleting frames only because the registry knows no run for them would make absence a reason to delete. Keeping every
deleted id would make the registry grow with the age of the cluster, which `test_growth.py` forbids.

**Fix.** The registry stores one number: the highest id whose tombstone it has removed. That record is later than the creation of every
frame set below it that had a session by then, and only a recovery forgets records. So frames of an unknown frame set between the last recovery and that
id belong to a deleted run, and it gets its tombstone again. Frames outside that range stay as they are. A record type of its own was tried first.
It added a read to each takeover, so the number is in the membership record.

**Tests.** `tests/unit/registry/test_expired_tombstones.py` and `test_frames_of_a_deleted_run_on_an_old_disk_are_deleted_again`.
