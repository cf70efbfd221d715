# A test's wait matched the event of an earlier series

**Found by** a developer (a model). At a load of 300, `test_export_after_a_reset_finds_series_without_a_run` found one run instead of two.

**Cause.** The gateway's log shows `saved_without_registry` for the first series, whose run the registry had created only 0.5 s later. So the test killed the gateway before that had read the second series. Nothing saved was lost.

**Fix.** The test waits for the event of the second series. No other test has a finished series before such a wait.

**Tests.** That test.
