# A restore made released frames unreadable

**Found by** an independent tester (a model).

**Symptom.** After `registry restore` of a dump from before a release, 0 of 1,000 archived frames were readable. Status called
them lost or never saved.

**Cause.** Only the registry knew that the frames were in the archive, and it was believed over the files.

**Fix.** Wedge files name their cluster and frame set, and archivers adopt what the registry has forgotten. Two mistakes on the
way are in [archive-rebuild.md](../../decisions/archive-rebuild.md#adoption).

**Cost.** Forgotten results are computed again. A finish waits for the adoption.

**Tests.**

- `tests/faults/test_archive_files.py::test_restored_registry_adopts_forgotten_runs_frames_and_discards`
- `tests/unit/registry/test_archive_files.py::test_forgotten_frames_are_adopted_from_the_archive`
