# Status and `wait` accepted runs that were short, unprocessed or without an attachment

**Found by** an independent tester (a model). A series that lost its last 30 of 250 images was complete and ok. So was a run that was processed without its unreadable mask. `wait` gave 200 for an ambiguous run without a processor, and `is_complete` for one that lacked 26 of 30 frames.

**Cause.** Only the log or the gateway's memory had these facts, and `wait` returned the registry's `is_complete`, which ignores excluded gaps.

**Fix.** A run without an attachment has no processor, and `attachment_error`. The read is not repeated, because a file that appears later may be that of the next point. A count below the armed one is a warning until a client other than a gateway finishes the run. The stored finish already says that, as `until_next_sender`, so earlier runs get the warning too. `wait` takes each problem from the run itself, and so also knows it after a restart of the gateway.

**Tests.** `test_short_series_warns_until_its_count_is_confirmed`, `test_run_without_its_attachment_is_not_processed` and the two tests of `wait` in `tests/integration/test_series_accounting.py`.
