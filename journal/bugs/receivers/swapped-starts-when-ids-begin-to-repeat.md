# Two series swapped their start messages when their ids began to repeat

**Found by** an independent tester (a model). After a series with other ids, two series with equal ids began within 1 s on two connections,
one of which lagged. Each run got the other's start message.

**Cause.** The fix for [a split series](../gateway/reordered-start-splits-series.md) took the ids for unique if the previous series had others.

**Fix.** It is undone. When the start message arrives, both cases have delivered the same messages, and a split is visible while a swap is not.

**Rejected.** Comparing the delivered images with the armed count still swaps the messages if the first series is aborted or shorter.

**Cost.** The split returned, until its decision was deferred.

**Test.** `test_series_whose_ids_begin_to_repeat_keep_their_start_messages`.
