# Status missed a lost archive file, and reported intact ones as lost

**Found by** an independent tester (a model).

**Symptom.** Reads of a removed file failed under the health "ok". An export on a host without the mount marked intact released
frames as lost, and then refused to check them again.

**Cause.** Readers told the registry nothing, and an export took an absent directory for absent files.

**Fix.** Every reader reports a loss, but only if it sees the archive's marker. Archivers scrub the files, and check each report
again: [archive-rebuild.md](../../decisions/archive-rebuild.md#losses).

**Cost.** The scrub reads the archive in the background.

**Tests.**

- `tests/faults/test_archive_files.py::test_any_reader_reports_a_lost_file`
- `tests/faults/test_archive_files.py::test_moved_archive_is_read_at_its_new_path`
