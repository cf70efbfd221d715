# `exclude_gaps` excluded a partition that had not opened

**Found by** an independent tester (a model).

**Symptom.** Three partitioned senders each finished and excluded gaps in turn. 202 of 600 saved frames were processed, under a
green status.

**Cause.** A gap was final if no session was open for it, which is also true before a sender starts.

**Fix.** `exclude_gaps` omits a partition whose sender has not closed. Omitting it only until the finish was not enough:
[exclusion.md](../../decisions/exclusion.md#which-gaps-are-final).

**Cost.** Giving up a partition needs `finish(stopped_early=True)`.

**Test.** `tests/unit/registry/test_gap_exclusion.py::test_senders_that_each_finish_and_exclude_leave_later_partitions_alone`
