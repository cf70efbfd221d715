# The export dropped exclusions, and kept a pause that had ended

**Found by** two independent testers (models).

**Symptom.** A stage lacked the exclusion that it inherited, even with the reset's own dump. An exclusion of frames that had not been taken yet vanished. An import that had just ended
was exported as "in progress".

**Cause.** Only a run's own table, below its count, counted as permanent. Nothing said whether a dump or a manifest was newer, so any pause held.

**Fix.** A stage takes its parent's exclusions from every source, and no exclusion is cut at an uncertain count. A manifest records the registry positions around its status, so a
pause ends if a newer source has none.

**What remains.** A pause that no dump or archive has is lost with the registry. The import of a recovered run warns of that if its count is uncertain, or if no source had the run.
A second tester (a model) found the second condition missing, for a run that was reprocessed after the dump.

**Cost.** None.

**Tests.** `test_stage_has_the_exclusion_of_its_parent`, `test_stage_inherits_the_exclusions_that_only_its_parent_has`, `test_exclusion_of_frames_that_were_not_taken_yet_is_permanent`, `test_pause_ends_only_with_a_source_that_is_known_to_be_newer`.
