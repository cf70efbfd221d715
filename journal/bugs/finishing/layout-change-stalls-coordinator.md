# A layout change stalled the coordinator

**Found by** an independent tester (a model). After 4,096 and then 2,048 partitions, status took over 60 s.

**Cause.** Each session was compared with every session of the other layout.

**Fix.** The overlapping indexes are computed. That alone was still quadratic for periods with a small common divisor, where each session
overlaps many. Such sessions have few distinct offsets, so the indexes are now computed once for each offset, as a bitmap.

**Test.** `test_overlapping_indexes_match_pairwise_comparison`.
The quadratic case: `test_layouts_with_a_small_common_divisor_need_a_linear_lookup_count`.
