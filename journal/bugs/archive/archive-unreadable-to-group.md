# The archiver's service file hid the archive from the group

**Found by** an independent tester (a model).

**Symptom.** A run's directory had mode 700 and its files 600, so neither users nor workers of other accounts could read them.

**Cause.** Every generated unit had `UMask=0077`.

**Fix.** The archiver's unit has `UMask=0027`.

**Cost.** An installed unit must be edited.

**Tests.**

- `tests/integration/test_cluster_commands.py::test_only_the_archiver_writes_files_that_the_group_can_read`
- `tests/faults/test_archive_permissions.py::test_group_can_read_every_archived_file`
