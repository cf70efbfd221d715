# A newer dump erased or hid frames that were sent after the restore of an older one

**Found by** an independent tester (a model), on real processes.

**Symptom.** A run is deleted or finished between two dumps. The older dump is restored, the run takes frames, and the newer dump is restored.
Its tombstone erased the acknowledged frames, or its frame count hid them. Status was healthy.

**Cause.** A tombstone applies to a whole collection, and sealing adopts no frame at or past a fixed count. Both assumed that a dump
is an earlier state of the history that the receivers hold.

**Fix.** If the replaced registry has had a recovery since the dump, the restore reads its frame sets before it changes anything. It is refused
if a session from after the dump is active in, or has saved frames of, a frame set that the dump has as deleted, or as finished below those frames.
Released frames do not count against a tombstone, which leaves their files for `run import`.
If a recovery has followed the dump, and then a second one or the loss of the registry's disks, the replaced registry may not know those frames.
The restore then omits each tombstone that the replaced registry lacks.
The frames then return as a `recovered-*` run, or from the archive.

**Cost.** In that second case, any run whose tombstone was in the dump can return, and must be deleted again. No format changes.

**Still open.** If the replaced registry is lost, or has not adopted later frames yet, a frame count in the dump still hides them. They stay on disk, and the older dump or
`--without-dump` brings them back. The refusal was tried, and has no evidence there: the case `finish` of `test_restore_on_empty_disks_keeps_later_frames` is expected to fail.

**Rejected without a trial.** Clearing the count, as the tombstones are omitted, would reopen every finished run of the dump. Raising it at the adoption would leave
the committed result of a short last wedge, and the closed master file, without the added frames.

**Tests.** `tests/faults/test_restore_conflicts.py`.
