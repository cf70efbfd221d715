# An iterator stopped at one bad frame and omitted the intact ones

**Found by** an independent tester (a model). It yielded 10 of 299 intact frames.

**Cause.** It skipped only the losses that the registry called final when it fetched the table. That excludes a loss that the read
itself finds, and every loss while any receiver is down.

**Fix.** After a failed read it asks for the status. If that lists the record as lost, it skips the listed records and raises at the end.
Otherwise the fault is the reader's own, and it raises at once instead of waiting for each block in turn.

A result whose receiver may return is skipped only by a full pass without `follow`. A caller that resumes at its last cursor would
otherwise miss that result for good, which is worse than a stop.

**Test.** `tests/faults/test_lost_records.py::test_iterator_that_finds_a_loss_yields_the_intact_records_first`.
