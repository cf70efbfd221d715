# A run and the import of its hits were merged twice

**Found by** an independent tester (a model). With one hit in 300 frames and `--keep hits`, `merge RUN IMPORT` gave 40 crystals of 20.

**Cause.** The refusal needed two distinct common frames within 100 frames of one wedge.

**Fix.** The common frames of a pair of runs accumulate over all wedges. It costs nothing. Runs with only one common image are still
merged, as documented, because unrelated runs can share a blank one.

**Test.** `test_copy_with_one_frame_in_each_comparison_window_is_refused` in `tests/integration/test_merge.py`.
