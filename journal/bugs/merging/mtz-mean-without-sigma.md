# cctbx loaded no array from the MTZ file of `merge`

**Found by** an independent tester (a model), with the tutorial's file.

**Symptom.** `as_miller_arrays` raised "Inconsistent observation/sigma pair".

**Cause.** A reflection with one observation had `IMEAN`, and a missing `SIGIMEAN`.

**Fix.** Its `SIGIMEAN` is 0, and cctbx loads the arrays. Omitting its mean, as `process_hkl` does by default, was rejected: the file
would no longer match the reported completeness.

**Cost.** A program that weights by sigma must select the rows with `N` over 1.

**Test.** `tests/unit/merging/test_merger.py::test_figures_and_mtz_equal_a_merge_of_one_reflection_at_a_time`
