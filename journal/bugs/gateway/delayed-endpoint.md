# A series was closed while a lagging connection held a part of it

**Found by** an independent tester (a model). A delay of 3 s split a series, or excluded saved images. Later, a paused reader split short
series, and a last image that was lost after a stall of 2 s left a complete run.

**Cause.** A series first closed one second after any end message. Then it waited for missing ids below its highest one, but not for its
last images, its start message or its end message. It also closed at a resumed reader's first heartbeat, before the backlog.

**Fix.** A series stays open while a connection that may carry it could hold any of these. Between two messages of one connection the
detector deals one to each other connection, so a connection that is ahead of the one with the end message holds nothing more. An aborted
series therefore still closes after one second.

**Cost.** With an idle connection, an aborted series closes at the next series or after `--silence-timeout`, and its count is then
uncertain.

**Tests.** `tests/unit/gateway/test_series_assignment.py::test_round_robin_with_any_delays_gives_whole_series`,
`test_endpoints_with_any_delays_give_whole_series` and `test_last_image_that_is_lost_after_a_stall_is_skipped`.
