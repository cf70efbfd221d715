# A successor counted incomplete frames that it had not stored

**Found by** an independent tester (a model): after about three of four overlaps, status warned of incomplete frames in a run whose frames were all whole.

**Cause.** A successor's first frames lack the ports to which it has not subscribed yet. It discarded them as duplicates, and still added them to the run's count.

**Fix.** In a resumed run, a writer counts only the incomplete frames that it has saved itself. It reads its predecessor's count again whenever it reads the saved ids.

The [partial frames of a stopping gateway](hand-over-stores-partial-frames.md) were a bug of their own.

**Test.** `test_successor_that_overlaps_with_its_predecessor_continues_the_run`, which counted 5 for 2.
