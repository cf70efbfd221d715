# `run import` omitted added metadata that only a stage's directory had

**Found by** an independent tester (a model). The values were added to the stage after its parent had been deleted. The import had none of them, and exited with 0.

**Cause.** It read only the parent's directory, although a run and its stages share their values.

**Fix.** It takes the directory that lists the most chunks, as the frame table does.

**Tests.** `test_added_metadata_that_only_the_directory_of_a_stage_has_is_imported`.
