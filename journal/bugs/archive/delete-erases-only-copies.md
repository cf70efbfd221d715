# `run delete` erased the only copies without `--force`

**Found by** an independent tester (a model).

**Symptom.** After a restore, with one of two receivers down, a deletion erased 200 frames. After `--keep hits` and `archive
--forget`, it erased 990.

**Cause.** A deletion checked only the frames that the registry knew, and discards outlived the archive that had decided them.

**Fix.** `LastCopyGuard` decides every removal, and refuses while frames may await adoption. Discards end with their archive. A
first draft refused too much and deadlocked: [retention.md](../../decisions/retention.md#one-decision).

**Cost.** After a restore, a deletion waits for absent receivers.

**Tests.**

- `tests/unit/registry/test_retention.py::test_deletion_waits_for_the_adoption_of_forgotten_frames`
- `tests/unit/registry/test_retention.py::test_discards_end_with_their_archive`
