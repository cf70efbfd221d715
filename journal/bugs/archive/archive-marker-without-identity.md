# Frames were released onto the wrong file system

**Found by** an independent tester (a model).

**Symptom.** One start before the mount left a marker under the mount point. After a later unmount, 1,000 frames were released
into that directory. An archiver on a host without the mount did the same at its first start.

**Cause.** The marker was an empty file, so any marker passed for the archive's.

**Fix.** The marker holds a random id. The registry keeps the first id for each path, and refuses jobs under another. The rejected
options are in [archive-rebuild.md](../../decisions/archive-rebuild.md#identity).

**Cost.** Releases stop while archivers disagree, unless the dissenting host lacks the mount that has the marker
([archive-weaknesses.md](../../measurements/archive-weaknesses.md#the-first-start-on-an-empty-mount-point)). Two first starts still put frames on one
host's disk, where they stay readable: a single archiver on an empty mount point that no configuration names, and a host that has
a local disk mounted over the archive's path.

**Tests.**

- `tests/faults/test_archive_files.py::test_marker_of_another_archive_is_refused`
- `tests/unit/registry/test_archive_files.py::test_path_without_a_marker_gets_one_only_once`
- `tests/unit/registry/test_archive_files.py::test_job_on_another_file_system_releases_nothing`
- `tests/unit/registry/test_archive_files.py::test_marker_conflict_stops_releases_until_it_is_resolved`
