# Repeating a deletion after a restore removed the frames of a forgotten run

**Found by** an independent tester (a model), who followed the manual.

**Symptom.** A run was reprocessed and deleted after a dump. The restore brought it back, and forgot the reprocessed run. The manual said to delete it
again with `--force`, which now removed the frames too. With an archive, the reprocessed run never returned.

**Cause.** The run looked like the last one over its frames, so its deletion put a tombstone on them, which the adoption obeys.

**Fix.** After a recovery, a forced deletion of the last run over earlier frames is refused until an archiver has listed the archive's runs.
A `recovered-*` run is exempt, because it stands for the forgotten ones.

If the present archive lacks any of the frames, the receivers show the earlier deletion: they lack a result or attachment of the run, but hold its frames.
The forced deletion then leaves those to a `recovered-*` run.

**Open.** If the dump has no result or attachment of the run, or a receiver that was down still has them all, nothing shows the earlier deletion.
Nor can a frame count as held while its receivers are down. `--force` then removes the frames.

**Rejected.** A `recovered-*` run after every forced deletion of a run from before the restore:
`--force` would free no space for any of them.

**Cost.** Such a deletion needs an archiver, or `archive --forget`. A run from before a restore that has lost a result for another reason needs two deletions.

**Tests.** `test_forced_deletion_keeps_the_frames_of_a_forgotten_run_in_the_archive` and `test_repeated_deletion_keeps_the_frames_of_a_forgotten_run`,
whose case without objects is expected to fail.
