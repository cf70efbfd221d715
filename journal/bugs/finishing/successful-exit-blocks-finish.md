# `sys.exit(0)` in a partition's `with` block blocked the finish

**Found by** an independent tester (a model). All 45 expected frames were saved, but `finish()` never took effect, and the short last
wedge was not granted. `GeneratorExit` did the same.

**Cause.** A regression of [bug-failed-partition-truncates-run.md](failed-partition-truncates-run.md): every exception marks the
partition as failed, and `awaits_partitions` ignored `expected_frame_count`.

**Fix.** A finish awaits no retry if the saved frames are exactly the expected ones.

**Rejected.** Treating these two exceptions as success. A SIGTERM handler can call `sys.exit(0)`, and a generator is also closed when
its caller fails, so the run could be truncated.

**Limit.** Without a matching `expected_frame_count`, such a run still needs a finish with `frame_count` or `stopped_early`.

**Test.** `test_finish_awaits_no_retry_if_exactly_the_expected_frames_are_saved`.
