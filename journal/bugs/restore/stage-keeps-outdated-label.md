# After a reset, a stage can keep a label that its parent has corrected

**Found by** a developer (a model), by reading. **It is open.**

**Symptom.** A dump has a run and its stage. A label is corrected, only the parent's directory gets a new manifest, and the registry is lost. The export gives the stage the old label.

**Cause.** A manifest has a run's own labels and the inherited ones in one map, so the export cannot apply the parent's newer labels without perhaps overwriting the stage's own.

**A fix to try.** Store a run's own labels in its manifest, and apply them to the newest labels of its parent. A comparison of the two maps would be a guess.

**Test.** `test_stage_gets_a_label_correction_that_only_its_parent_has`, which is expected to fail.

**Later.** Fixed: [a manifest now records which run has set each label](inherited-label-stayed-outdated.md), and that test passes.
