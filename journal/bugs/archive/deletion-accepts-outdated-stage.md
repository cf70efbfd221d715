# `run delete` accepted a stage whose only directory lacked its exclusions

**Found by** an independent tester (a model). With the archiver stopped, frames were excluded from a stage, and the stage was deleted without `--force`. A later import processed those frames without a warning.

**Cause.** The manifest was compared with the run only while frames were read from its directory, and the deletion of a run that shares its frames reads none. Only the labels had a check that did not depend on the frames.

**Fix.** That check now covers the whole manifest: if the run has any directory, one must have its labels, frame count, exclusions and pause.

**Cost.** Such a deletion waits for the archiver's next run job, which takes up to 10 s.

**Tests.** `test_run_that_shares_its_frames_needs_a_current_manifest`.

A second tester (a model) found a remaining case: the exclusion of a non-hit changes only its reason, and the check compared only frame numbers. It now also compares which frames are non-hits, and the text of a pause. `test_manifest_that_lists_an_excluded_frame_as_a_non_hit_is_outdated`.
