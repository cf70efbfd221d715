# The first run of a repeated scan was paused one timeout after the second had begun

**Found by** an independent tester (a model): a port missed the first acquisition and led the other by 0.1 s. All 20 mixed frames had results before the pause.

**Cause.** The check ran only when a segment of the joining port was assigned. The other port's repeat arrived later, and stayed pending for `--reorder-timeout`.

**Fix.** The first image of a repeat marks its port's open acquisition at once. The frames that the leading port delivers before that still precede the pause, and the guarantees now say so.
Making a port's first image wait with any numbering was rejected, because it would delay the short acquisitions of every healthy scan by up to 0.5 s.

**Second fix.** The tester's case with a lost end message still had two mixed frames with results. An image that may follow a loss now waits while a port that has had its number is silent, for as long as its own port appears to lag, and at most for 0.5 s.
That needs neither an end message nor numbers that are known to repeat. A healthy port appears to lag by milliseconds, so it waits only that long. Each segment has its own wait, so that frequent losses do not prolong that of the first.
[Some lead always remains](../../decisions/jungfrau-limits.md#a-port-that-leads-into-the-second-acquisition) that no wait covers.

**Cost.** A port that lags in a short acquisition delays it by its lag again, up to 0.5 s. After a loss, it waits for the next report of a port that is ahead, which takes up to 0.05 s.

**Tests.** `test_first_run_of_a_scan_is_paused_as_soon_as_a_port_begins_the_second`, and the seeded `test_leading_port_that_loses_the_first_boundary_of_a_scan_mixes_no_frame_before_the_pause`.
