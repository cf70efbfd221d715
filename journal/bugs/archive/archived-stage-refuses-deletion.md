# An archived stage could not be deleted after its parent

**Found by** an independent tester (a model). Under `--keep hits`, a stage that marks no hits had `is_archived`, but after the deletion
of its parent `run delete` refused it for the discarded frames.

**Cause.** A deletion confirms each discard again, and no discard was confirmed unless some remaining run had a hit.

**Fix.** Without such a run, the recorded discards stay valid if each remaining run excludes those frames as non-hits. No further frame is discarded.

**Rejected.** Cancelling the discards with the parent's deletion: the whole run would be archived before the stage could be deleted.

**Cost.** None. A reprocessed run still cancels the discards.

**Test.** `test_archived_stage_is_deleted_without_force_after_its_parent`.
