# A busy coordinator made its clients change routes, until it answered nobody

**Found by** the run at full size. After the loss of 32 of 192 receivers, no status, claim or commit was answered for four minutes, without a takeover. Each standby spent half a core on handshakes.

**Cause.** A costly scan in each sync made the coordinator's queue longer than 0.75 s. Three rules then kept it so.

1. A `Ping` on a route waits in that queue, but the first `Ping` of a new connection does not. So each client took its route for broken, found a "better" one to the same coordinator,
   and sent its calls again, to the end of the queue. With a queue over 0.85 s, no call ever reached the front.
2. Each round of a search opened new connections to both standbys, up to ten times a second for each of 450 clients.
3. A connection with a call left over from its turn stopped reading. Its next sync then waited in the socket, where the queue's delay does not count it, so the receiver expired. Each expiry and
   each return started the scan again.

**Fix.** Each answer states how long calls wait for their turn and for etcd. A client lengthens its timers in proportion, up to eight times, and keeps a route whose silence that delay explains.
A search keeps one connection to each node. A connection stops reading only at its limits of calls and bytes. Workers and other clients get equal time, where they had an equal number of turns.
The scan runs in the timer, or once before a request that shows its result.

**Wrong guesses.** A client could scale its timers by the latency of its own calls, but a parked call looks like a slow one. Taking the delay only from the route's own answers was not enough either: the route was replaced before its first late answer, and a model
client still opened 167 connections a minute. The delay in a probe's `Pong` counts too. The third cause showed only when the first two were fixed: with 10 ms added to each sync for 30 s in
`benchmarks.scale.coordinator_load`, 120 receivers were still marked down. After that fix none was, the active coordinator accepted about 1,100 connections in the first 15 s and then none, and the queue was gone within seconds of the slowdown's end.

**Cost.** A coordinator that hangs or is cut off while calls already wait over 0.125 s is found later, in proportion: after at most 6 s in place of 0.75 s. A kill closes the connections, and costs no more than before.

**Tests.** `test_busy_coordinator_causes_connections_only_until_it_has_said_so`, `test_route_keeps_its_position_in_a_queue_that_is_longer_than_any_timer`, `test_search_opens_one_connection_to_each_standby_and_closes_it`, `test_connection_with_a_few_waiting_calls_is_still_read`, `test_both_queues_get_equal_time`, `test_return_of_many_receivers_counts_the_unreported_frames_once`.
