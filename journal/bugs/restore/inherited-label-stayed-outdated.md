# A recovered stage kept a label that its parent had corrected

**Found by** an independent tester (a model). After the loss of the registry, `export cluster` left the old `sample` on a stage or reprocessed run, although its source's directory had the new one. The reverse happened too, if the archiver had reached the stage first.

**Cause.** A manifest had only the resulting labels, so nothing said which were inherited.

**Fix.** A manifest and a dump give the *record* of the run and of up to seven ancestors: what each has set or hidden, its version, and its source. The export takes the newest record of each run from any directory, and derives the labels as the registry does. `run import` gives a stage its own labels even if its parent's manifest is newer.

| Option | Verdict |
|---|---|
| Record only the run's own labels | Not built. A correction would not pass from a stage's directory to its parent's |
| Give an older manifest a record from its difference to the parent | Built first, and removed. The guess was stored, and would then have outranked the true record of a dump. Such a difference now gives only a snapshot |

**What remains.** In a manifest from before 0.4.3, an inherited value that no source has for the parent looks like the stage's own. A backup that is copied after the export corrects only its own directory, until the export is repeated.

**Tests.** `test_label_correction_in_one_directory_reaches_the_parent_and_its_stage` has both directions. `test_each_run_has_the_newest_state_of_any_source` now expects each change that any related directory has. `test_stage_gets_a_label_correction_that_only_its_parent_has` and `test_stage_of_a_manifest_without_label_records_keeps_what_differs_from_its_parent` cover older manifests.
