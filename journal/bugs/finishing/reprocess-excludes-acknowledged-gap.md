# A reprocessed run inherited the exclusion of a gap that had been filled

**Found by** an independent tester (a model). An excluded gap was sent again, and `reprocess` followed the acknowledgments. In 4 of 10 trials
it excluded 2 to 5 acknowledged frames for good.

**Cause.** The new run inherited the exclusion of every frame that no report had saved yet.

**Fix.** `reprocess` waits for a report from each sender whose partition has an excluded gap, or for its seal.

**Cost.** One report's delay, or the session timeout if that sender is paused.

**Test.** `test_reprocess_does_not_inherit_the_exclusion_of_an_unreported_frame`.
