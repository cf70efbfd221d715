# A reprocessed run in a new archive lacked the wedge files without hits

**Found by** an independent tester (a model).

**Symptom.** With `--keep hits`, after a change of `DIR`, a reprocessed run was `is_archived` although its directory had
only the wedge files with a hit. Deleting the original and its directories lost the metadata of 20 of 40 frames.

**Cause.** The planner, `has_whole_directory` and the deletion's check for links all subtracted the discarded frames, so
nothing copied or required a file that holds only stubs.

**Fix.** All three use the stubs that the registry has recorded for each directory. Absent stubs are also part of a
directory's version, so that the master file and the linked files follow when such a file arrives.

**Cost.** Those files are copied too. They are small.

**Tests.** `tests/unit/registry/test_archived_stubs.py`, and
`test_reprocessed_run_in_a_new_archive_gets_the_files_without_hits` in `tests/faults/test_whole_directories.py`.
