# The deletion of a parent dropped its exclusion of non-hits from the stage

**Found by** an independent tester (a model). After `run exclude` of non-hits on a hits-only run, and its deletion, a run that reprocessed its stage processed those frames.

**Cause.** A deletion hands the parent's exclusions to its stages, but skipped every frame that the stage had excluded already, even as a mere non-hit.

**Fix.** The hand-over replaces the reason of a non-hit, by the same function as an exclusion does, also in wedges that have a result.

**Tests.** `test_exclusion_of_a_non_hit_stays_with_the_stage_of_a_deleted_parent`.
