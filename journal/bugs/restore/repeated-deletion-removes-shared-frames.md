# Repeating a deletion after a restore removed the frames of a forgotten run

**Found by** an independent tester (a model), who followed the manual.

**Symptom.** A run was reprocessed and deleted after a dump. The restore brought it back, and forgot the reprocessed run. The manual said to delete it
again with `--force`, which now removed the frames too. With an archive, the reprocessed run never returned.

**Cause.** The run looked like the last one over its frames, so its deletion put a tombstone on them, which the adoption obeys.

**Fix.** After a recovery, a forced deletion of the last run over earlier frames is refused until an archiver has listed the archive's runs.
A `recovered-*` run is exempt, because it stands for the forgotten ones.

If the present archive lacks any of the frames, the forced deletion leaves them to a `recovered-*` run, unless the receivers rule out an earlier
deletion: the run has a result or attachment from before the recovery, and none is lost. A lost frame counts as held until its loss is final.
A first version required a lost object and a listed frame, so it missed a run without objects, and one whose receivers were down.
The second took results from between a restore and a later recovery as evidence, as another tester (a model) showed. One object must now be
from within `EPOCH_MARGIN` epochs of the run's creation: `test_results_from_between_two_recoveries_rule_out_no_deletion`.

**A receiver that missed the first deletion** can still have all the run's objects. So the registry records the ids of deleted runs that left their
frames to a later run, and each receiver stores them in its `metadata`. A restored registry takes them from the receivers and from the registry that it replaces.
Only the 64 highest are kept, and a full list stands for every lower id too. The frames also stay while a receiver or a disk is absent, because it may have the id.
The list is an optional field of `membership`, `metadata`, `SyncReceiver` and `ReceiverDirective`.

**A deletion leaves no evidence** if no receiver learns of it and the registry's disks are then lost. The receivers' disks are then those of a cluster
in which the run was never deleted. A restore that finds no membership to replace therefore writes a full list of unused ids, which stands for every earlier run.
That is the case `none` of `test_repeated_deletion_learns_of_the_first`.

**Limit.** The same holds if the registry's disks are rolled back to before that deletion. The replaced registry then has a membership, and equals one
in which the run was never deleted. Only the rejected rule below would cover it. The case `rolled-back registry` is expected to fail.

**Rejected.** A `recovered-*` run after every forced deletion of a run from before the restore:
`--force` would free no space for any of them.

**Cost.** Such a deletion needs an archiver, or `archive --forget`. A run from before a restore needs two forced deletions if the receivers
hold none of its results and attachments, have lost one, or are not all up, and after the loss of every registry disk. `run delete` names the run that remains.

**Tests.** `test_forced_deletion_keeps_the_frames_of_a_forgotten_run_in_the_archive`, `test_repeated_deletion_keeps_the_frames_of_a_forgotten_run` and
`test_repeated_deletion_keeps_the_frames_of_receivers_that_are_down`. For the missed deletion, `test_repeated_deletion_keeps_the_frames_if_a_receiver_missed_the_first`
and `test_repeated_deletion_learns_of_the_first`.

**Later.** This case is gone with its tests, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
