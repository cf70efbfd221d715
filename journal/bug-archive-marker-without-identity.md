# Frames were released onto the wrong file system

**Found by** an independent tester (a model).

**Symptom.** One start before the mount left a marker under the mount point. After a later unmount, 1,000 frames were released
into that directory. An archiver on a host without the mount did the same at its first start.

**Cause.** The marker was an empty file, so any marker passed for the archive's.

**Fix.** The marker holds a random id. The registry keeps the first id for each path, and refuses jobs under another. The rejected
options are in [archive-rebuild.md](archive-rebuild.md#identity).

**Cost.** At the very first start, a mount point that the host's configuration does not list cannot be told from an empty archive.
Frames then stay readable on that host's disk, and status shows the conflict.

**Tests.**

- `tests/faults/test_archive_files.py::test_marker_of_another_archive_is_refused`
- `tests/unit/registry/test_archive_files.py::test_path_without_a_marker_gets_one_only_once`
- `tests/unit/registry/test_archive_files.py::test_job_on_another_file_system_releases_nothing`
