# A gateway restart between two triggers excluded the rest of the series

**Found by** an independent tester (a model). With `--exclude-gaps`, 200 of 300 saved images got no result.

**Cause.** The fix for a [killed gateway's last images](killed-gateway-tail.md) took `--silence-timeout` after a restart for the end of
the series, and finished the run at its armed count. So did the start message of another detector. An interrupted connection before
the timeout had the same effect without a restart.

**Fix.** Only an end message or the next start message, after a restart on every endpoint, proves the end.
Otherwise the run is finished at its highest image with an uncertain count,
and later images go to a continuation.

**Cost.** If the series did end while the gateway was down, and none follows in time, the tail is a warning and not a gap.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_interruption_between_two_triggers_skips_no_image` and
`tests/integration/test_gateway_continuations.py::test_restart_between_two_triggers_excludes_no_image`.
