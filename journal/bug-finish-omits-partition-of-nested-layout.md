# A finish does not await a partition of a nested layout

**Found by** an independent tester (a model). With 4 partitions after 2, a finish took effect before 1/4 and 3/4 started.

**Cause.** The closed 1/2 overlaps neither 0/4 nor 2/4, so it still covers their frames.

**Fix.** Open, not attempted.

**Test.** `test_finish_awaits_unstarted_partitions_of_a_nested_layout` (xfail).
