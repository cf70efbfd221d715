# The export and the import erased a recorded loss

**Found by** an independent tester (a model).

**Symptom.** The archiver had listed a corrupt frame as lost. `export cluster` then reported 200 of 200 frames, and removed the entry. `run import` said nothing of lost added metadata.

**Cause.** The export took a wedge file's index for proof of its frames, and rebuilt the manifest without `lost_metadata_frames` and `earlier_wedges`. The import never read the first of those.

**Fix.** A frame that any source lists as lost is read back, and stays lost unless it is intact. A manifest records lost chunks by id, so their loss ends exactly when they are found.
The import names those frames and exits with 1. A frame is no longer called "never saved" while a receiver is unread.

**Regression.** A second tester (a model) restored the chunk from a backup, and every import still exited with 1. A reader now drops each lost chunk that it has just read
(`test_loss_of_added_metadata_ends_when_a_backup_restores_its_chunk`).

**Cost.** None.

**Tests.** `test_recorded_loss_stays_until_the_frame_is_intact`, `test_lost_added_metadata_is_named`, `test_frame_is_not_called_unsaved_while_a_receiver_is_unread`.
