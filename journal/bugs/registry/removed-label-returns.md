# A label that a stage had removed came back

**Found by** an independent tester (a model). That took the removal on the parent too, a change of another label on the stage, and the label's return on the parent.

**Cause.** Each change dropped every removal whose key was not inherited at that moment.

**Fix.** A stored removal stays until that key is set. A run can have 1,024 own and hidden keys.

**Tests.** `test_label_that_a_stage_has_removed_stays_hidden_after_a_change_of_another`.
