# A reprocessed run's files had other pixels or the old geometry

**Found by** an independent tester (a model).

**Symptom.** Its master file returned the pixels of a new run with the deleted original's name. Its results named files that
lacked its hits. Its wedge files had the uncorrected distance.

**Cause.** Its files were symbolic links, resolved by name. After the original's deletion, later hits were written under a name
that no result uses.

**Fix.** Pixel files keep the original's name for good, and are hard-linked into each directory. Small files with the run's own
name and geometry refer to them: [archive-rebuild.md](../../decisions/archive-rebuild.md#a-runs-directory).

**Cost.** A copy of one wedge needs two files.

**Test.** `tests/faults/test_archive_files.py::test_directory_of_a_reprocessed_run_is_whole_by_itself`
