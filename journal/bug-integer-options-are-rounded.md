# An integer option rounds a fraction (open)

**Found by** an independent tester (a model). `run finish --frame-count 1.300` fixed the count at 1.

**Cause.** Cyclopts converts text with a decimal point by rounding.

**Not fixed.** No fix was tried.

**Test.** `test_fraction_is_refused_as_a_frame_count`, which is expected to fail.
