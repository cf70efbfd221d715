# Frame numbers near 2^28 and one absent sender caused takeovers

**Found by** an independent tester (a model): 11 takeovers in 45 s, and a coordinator of 1.8 GiB.

**Cause.** Every fourth lower number was a gap of another class, so each class was a bitmap of 32 MiB. Each class also kept the bounds of all its ranges, and the metrics computed a status every second, even without a metrics port.

**Fix.** Ranges are found in windows, only as far as they are listed. The metrics need a port, and take at most a twentieth of the loop's time. [A busy coordinator keeps its epoch](../../decisions/busy-is-not-dead.md).

**What remains.** One status of such a run still takes about 0.4 CPU seconds.

**Test.** `test_status_finds_only_the_ranges_that_it_lists`.
