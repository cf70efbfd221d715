# `merge` silently omitted the wedges that a gap blocks

**Found by** an independent tester (a model).

**Symptom.** A finished run of 250 frames lacked frame 150. `merge` merged 53 of its 103 crystals, with no warning and exit status 0.

**Cause.** It took `is_drained` to mean that every wedge has a result. A drained run has one only for each wedge without a gap.
This broke the rule "green means good".

**Fix.** Each run's progress has `blocked_wedges`, which gives a warning and exit status 3. An uncertain frame count, the other way in which
a drained run can be smaller than the acquisition, gives a warning.

**Cost.** One more status request for each poll of a run with gaps, until it is drained.

**Test.** `test_merge_reports_the_wedges_that_a_gap_blocks` in `tests/unit/archive/test_open_archive.py`.
