# An import took an outdated label, or dropped added metadata that it could read

**Found by** independent testers (models), by reading and on a cluster.

| Case | Before | Cause |
|---|---|---|
| A stage or a reprocessed run is deleted, and its source's label is then corrected, or gets added metadata | The import had the old label and lacked the values, although `open_archive` showed them | It read only the run's own directory and those of its stages |
| The directory with the most added metadata is damaged | The import had none at all, and exited with 1 | It tried only that directory |

**Fix.** The import finds the run's sources beside it with the code of `open_archive`, and applies the same rule for labels. It takes the added metadata of the fullest intact directory, and fails only if a damaged one had more.

A further tester (a model) found that a stage kept a label that was corrected again after its deletion, because we compared it with its parent before either had inherited the correction. `test_stage_that_was_deleted_after_its_parent_inherits_the_latest_label` has that case.

**Cost.** The import of a stage or a reprocessed run lists the directories beside it once.

**Tests.** `test_import_of_a_deleted_run_has_the_later_labels_and_added_metadata_of_its_source` and `test_added_metadata_comes_from_the_fullest_intact_directory`.
