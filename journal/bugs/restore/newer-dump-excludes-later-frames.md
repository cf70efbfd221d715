# A newer dump erased or hid frames that were sent after the restore of an older one

**Found by** an independent tester (a model), on real processes.

**Symptom.** A run is deleted or finished between two dumps. The older dump is restored, the run takes frames, and the newer dump is restored.
Its tombstone erased the acknowledged frames, or its frame count hid them. Status was healthy.

**Cause.** A tombstone applies to a whole collection, and sealing adopts no frame at or past a fixed count. Both assumed that a dump
is an earlier state of the history that the receivers hold.

**Fix.** If the replaced registry has had a recovery since the dump, the restore reads its frame sets before it changes anything. It is refused
if a session from after the dump is active in, or has saved frames of, a frame set that the dump has as deleted.
Released frames do not count, because a tombstone leaves their files for `run import`.

**Cost.** The restore is also refused for an open sender without frames, or for a corrupt archived frame that was adopted as lost. Deleting the run, which the dump
has as deleted anyway, ends the refusal. No format changes.

**Failed attempts** (656757e, undone in part after the report of a second tester, a model).

- Refusing a dump with a lower frame count too. The way forward, deleting the run, then erased results that only the newer dump knew. That is worse than hidden frames.
- Omitting each tombstone that the replaced registry could not confirm. Deleted runs then returned from the archive without any later frame, and replaced their archived results.

**Still open.** A frame count in the dump hides later frames. They stay on disk, and the older dump or `--without-dump` brings them back. A tombstone still erases
them if the replaced registry is lost, has a damaged record of that run, or has not adopted them yet. Those tests are expected to fail; none covers the damaged record.

**Rejected without a trial.** Clearing the count would reopen every finished run of the dump. Raising it at the adoption would leave
the committed result of a short last wedge, and the closed master file, without the added frames.

**Tests.** `tests/faults/test_restore_conflicts.py`.

**Later.** This case is gone with its tests, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
