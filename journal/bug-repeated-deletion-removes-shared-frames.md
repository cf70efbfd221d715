# Repeating a deletion after a restore removed the frames of a forgotten run

**Found by** an independent tester (a model), who followed the manual.

**Symptom.** A run was reprocessed and deleted after a dump. The restore brought it back, and forgot the reprocessed run. The manual said to delete it
again with `--force`, which now removed the frames too. With an archive, the reprocessed run never returned.

**Cause.** The run looked like the last one over its frames, so its deletion put a tombstone on them, which the adoption obeys.

**Fix.** After a recovery, a forced deletion of the last run over earlier frames is refused until an archiver has listed the archive's runs.
A `recovered-*` run is exempt, because it stands for the forgotten ones.

**Limit.** Without an archive nothing links a forgotten run to its frames, and `--force` is the operator's decision to give them up. The manual's step was
wrong there, and now says to reprocess such a run first.

**Cost.** Such a deletion needs an archiver, or `archive --forget`.

**Test.** `test_forced_deletion_keeps_the_frames_of_a_forgotten_run_in_the_archive`.
