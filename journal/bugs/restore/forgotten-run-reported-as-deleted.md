# Just after a restore, an open sender was told that its run was deleted

**Found by** a developer (a model), in one of about ten runs of a tester's script on a loaded machine.

**Symptom.** The sender of a run that a restore had forgotten failed its next 50 frames with "was deleted, or was never created".

**Cause.** `_may_be_recovered` read the assessed unclaimed records. Between the last inventory and its assessment, those lacked the frames.

**Fix.** It reads the inventories.

**Test.** `test_forgotten_run_is_not_reported_as_deleted_before_its_frames_are_assessed`.
