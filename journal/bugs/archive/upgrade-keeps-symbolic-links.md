# The upgrade kept the symbolic links of a run with its deleted original's name

**Found by** an independent tester (a model). The run was `is_archived`, and removing the directories of deleted runs lost 40 of 40 frames.

**Cause.** The links had the names of the new hard links, so they counted as present.

**Fix.** A run job replaces them. A run is archived only after a run job of this version.

**Cost.** `is_archived` is false from the upgrade until that job.

**Tests.** `tests/integration/test_archive_directories.py`.
