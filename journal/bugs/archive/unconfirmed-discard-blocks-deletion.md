# A discard that no result confirmed any more blocked the run's deletion for good

**Found by** an independent tester (a model). It is a regression of two fixes. After an upgrade from 0.4.1, or after an operator had excluded a non-hit from a stage, an archived run could not be deleted, not even after the export that the error advised.

**Cause.** The plan of a deletion asked only for the metadata of each discarded frame, while the deletion itself asked whether the frame is still a non-hit. The two answers had always agreed, until [old results](upgrade-trusts-undeclared-results.md) stopped counting as declarations, and an exclusion began to replace the reason of a non-hit.

**Fix.** The plan asks the same question as the deletion, so an export always suffices. An exclusion no longer undoes a discard. The first archiver after an upgrade from before 0.4.2 cancels the discards that are not released, so it archives those frames at once.

**What remains.** A cluster that has run an archiver of 0.4.2 or 0.4.3 keeps such old discards until the scrub or a release reaches their wedge. Its deletion needs `export frames` until then.

**Tests.** `test_discard_without_a_declaration_needs_its_frame_and_ends_at_the_upgrade`, `test_exclusion_of_a_discarded_frame_keeps_its_discard`.
