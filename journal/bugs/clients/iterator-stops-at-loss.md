# An iterator stopped at one bad frame and omitted the intact ones

**Found by** an independent tester (a model). It yielded 10 of 299 intact frames.

**Cause.** It skipped only the losses that the registry called final when it fetched the table. That excludes a loss that the read
itself finds, and every loss while any receiver is down.

**Fix.** After a failed read it asks for the status. If that lists the record as lost, it skips the listed records and raises at the end.
Otherwise the fault is the reader's own, and it raises at once instead of waiting for each block in turn.

**Left open then.** A result is skipped only once no receiver can return with it, so `iter_results` still stops at a lost one while any receiver is
down. The first fix skipped it in a pass from the start. An independent tester (a model) showed that a reader which starts there and
resumes at its last cursor then misses 128 of 400 intact results for good, so that was undone. The last inventory of the receiver that is
down proves nothing, because it can lack the newest results: repair, or a worker's failover, may have written a copy there just before the
crash. The registry and the reachable receivers are in the same state whether or not that happened. If it did, yielding a later result gives
the caller a cursor past one that will return. So only a placement record that is durable before each write could decide, at the price of a registry
write for every copy. Yielding later results with the cursor from before the loss would skip nothing, but a caller that resumes would get
them twice, and out of commit order. Expected to fail:
`test_results_after_a_lost_one_are_yielded_while_an_unrelated_receiver_is_down`.

**Test.** `tests/faults/test_lost_records.py::test_iterator_that_finds_a_loss_yields_the_intact_records_first`.

**Later.** The stop at a lost result became [a deliberate limit](../../decisions/archive-limits.md), which [the guarantees](../../../docs/guarantees.md#the-receivers) state.
