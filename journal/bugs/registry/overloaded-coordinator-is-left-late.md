# Clients left a coordinator that hung while it was overloaded after up to 9 s

**Found by** the developer of that rule (a model). The guarantees said 2 s. The rule that ended the reconnection storm at full size had caused it, and the guarantee had been weakened to 7 s.

**Cause.** Each answer states the coordinator's queue delay, and that lengthened every timer of a client by up to eight times. One of those timers starts the search for a successor, which asks
only the standbys and costs the busy coordinator nothing. A stated delay also postponed a change of route without a limit.

**Fix.** The search for a higher epoch keeps its short timer, also for parked calls. While the coordinator is busy, it asks the standbys every 0.4 s, on connections that stay open until
the overload ends. The timers for a change of route within one epoch stay long, because those cause the handshakes. A stated delay is trusted for 30 s, and the coordinator is then asked again.
A client on a relay now asks that standby too, which may be the successor.

`python -m benchmarks.scale overloaded-coordinator-pause` has 192 modelled receivers, 16 senders, 200 workers and 152 readers. It leaves the coordinator a fifth of a core for 20 s, and then stops it.
These are three alternating runs, at a load average of 55 to 190, with all clients in one process:

| | Stated delay, s | Half of the clients have the successor after, s | All of them, s | Changes of route during the overload |
|---|---|---|---|---|
| Before | 0.7, 3.1, 1.0 | 2.4, 2.5, 4.1 | 5.5, 9.0, 7.4 | 0 |
| After | 0.5, 2.2, 1.4 | 1.5, 1.5, 1.4 | 2.2, 1.8, 2.1 | 0 |

The first client had it after 1.0 to 1.3 s in every run.

**Cost.** During an overload, each client with a late call keeps a connection to each standby, and sends it 2.5 pings a second.
A client that alone is cut off from an overloaded coordinator still takes longer to move to a relay: up to 7 s, or twice the stated delay.

**Tests.** `test_successor_of_an_overloaded_coordinator_is_found_within_two_seconds` and the three tests after it, in `tests/unit/rpc/test_control_channel.py`.
