# The first run of a repeated scan was paused one timeout after the second had begun

**Found by** an independent tester (a model): a port missed the first acquisition and led the other by 0.1 s. All 20 mixed frames had results before the pause.

**Cause.** The check ran only when a segment of the joining port was assigned. The other port's repeat arrived later, and stayed pending for `--reorder-timeout`.

**Fix.** The first image of a repeat marks its port's open acquisition at once. The frames that the leading port delivers before that still precede the pause, and the guarantees now say so.
Making a port's first image wait with any numbering was rejected, because it would delay the short acquisitions of every healthy scan by up to 0.5 s.

**Test.** `test_first_run_of_a_scan_is_paused_as_soon_as_a_port_begins_the_second`.
