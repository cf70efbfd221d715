# A deletion changed the labels and the optional gaps of other runs

**Found by** independent testers (models).

**Symptom.** After the deletion of a stage, a run that reprocessed it had no labels. After the deletion of an original, the gaps that one reprocessed run
had excluded became optional for its siblings, which processed a wedge without a frame that came later.

**Cause.** A deleted run handed on its source, but a stage inherits from its parent. And the oldest remaining run was taken for the original.

**Fix.** A deleted stage hands on its parent. The oldest run is an ancestor of the others only if it stored the frames.

**Cost.** None.

**Tests.** `test_run_that_reprocesses_a_stage_keeps_its_labels_after_the_deletion_of_that_stage`, and `test_deletion_of_the_original_makes_no_gap_optional_for_a_sibling`.
