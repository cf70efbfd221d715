# A reprocessed run's archive needed the directory of its deleted original

**Found by** an independent tester (a model).

**Symptom.** Removing the files of a deleted run, as the manual permits, removed the released frames of the run that reprocessed
it.

**Cause.** That run's directory had only symbolic links into the original's.

**Fix.** Each directory has hard links, and a deletion waits until they exist. The options are in
[archive-rebuild.md](../../decisions/archive-rebuild.md#a-runs-directory).

**Cost.** The archive's file system must have hard links.

**Tests.**

- `tests/faults/test_archive_files.py::test_directory_of_a_reprocessed_run_is_whole_by_itself`
- `tests/unit/registry/test_retention.py::test_deletion_waits_until_the_other_run_has_links_to_the_released_frames`
