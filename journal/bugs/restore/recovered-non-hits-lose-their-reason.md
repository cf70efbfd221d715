# `export cluster` turned a stage's non-hits into permanent exclusions

**Found by** an independent tester (a model). After a reset, an export and an import with a better hit finder, the stage got 4 of its parent's 20 hits, and status said that it was complete. No released version has this bug.

**Cause.** A recent fix gave every other reason of an exclusion precedence over that of a non-hit. That included the fallback "no sender saved it", which is meant only for frames without a reason, but covered every exclusion of a completed wedge. An import classifies again only the frames with the reason of a non-hit.

**Fix.** The fallback covers only the frames for which no source has a reason.

**Test.** `test_non_hits_of_a_completed_wedge_keep_their_reason`.
