# The frame count omitted gaps that were reported after a sender's abort

**Found by** an independent tester (a model). A replaced sender's `report_gaps` returned normally, but the count was 101 of 300.

**Cause.** The extent that [an aborted sender repeats](frames-after-an-abort-are-no-gaps.md) covered only frames.

**Fix.** It covers reported gaps too. **Limit.** Status does not show their reason.

**Test.** `test_frame_count_covers_the_gaps_that_are_reported_after_an_abort`.
