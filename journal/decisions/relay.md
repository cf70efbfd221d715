# The relay, and one registry client

## The problem

A coordinator that etcd can reach stays active, whether or not clients can reach it. Cutting only the sender from it
sealed the session after 10 s, and half of a run was refused while every receiver and both standbys were reachable.
Workers lost their leases the same way. The simulation could not show it, because it ran its own model of the client.

## Options

| Option | Outcome |
|---|---|
| A standby takes over when clients complain | Not built: two groups of clients with different partitions would depose coordinators in turn |
| One multiplexed link from each standby, with the client's id and role in each message | Not built: it needs its own messages for a client's death and its own flow control, and the role becomes a claim |
| One upstream connection for each relayed client, authenticated in the client's role | Chosen. The active coordinator treats it as any other connection, so roles, limits and disconnects need no new code |

The client asks for a relay, because only it knows that the direct route is silent. It returns to the direct route when
that answers, so the count of relayed clients in status describes the present.

## Time to resume

A proxy on loopback held the bytes between two workers and the active coordinator. Three trials of each, at load average 50:

| Fault | Commit | Parked claim |
|---|---|---|
| Requests held | 0.83 to 0.84 s | 0.83 to 0.86 s |
| Replies held | 0.84 to 0.86 s | 1.33 to 1.42 s |
| Both held | 0.83 to 0.85 s | 1.40 to 1.45 s |
| Connections closed and refused | 0.12 to 0.22 s | 0.12 to 0.17 s |

No lease was lost. The lease of a worker that then closed behind the relay was revoked after 0.53 to 0.58 s.

## Details that the first sketch got wrong

- **The old connection hid a dead client.** Behind a silent partition it stays open at the coordinator for 10 s. It could
  also win a grant for a parked claim that nobody would read. `Hello` now carries a route number, and closes older routes.
- **An idle client lost its lease.** Pings were sent only while a call was open, so the coordinator's TCP keepalive ended
  the connection of a worker with a long lease. An idle client now pings every 3 s.
- **Closing the old route at once could mark a receiver down**, if the close overtook the new `Hello`. It is closed when
  the new route has answered.
- **A large report on a slow link looks like silence**, since the ping queues behind it. The timeout doubles with each repeat
  of such a call.
- **The search was sequential**, so each hung node cost 0.5 to 2 s. All nodes are now probed at once.

## Sessions that only receivers hear from

If no registry node is reachable, the relay does not help. Receivers list the sessions that they have heard from in each
sync. A silent session is sealed after 10 s without either contact. A disconnected one is sealed 1.5 s after its last
heartbeat, where it was 0.5 s after the disconnect: that second is the price of not sealing a sender whose connection was
reset by a firewall.

## One driver

`ControlChannel` holds the decisions. A second driver with `select` for blocking callers was considered and dropped: it
would repeat the non-blocking connect, the handshake and the write buffering of an event loop. `RegistryClient` runs the
asyncio driver on a thread, so starting a call never blocks on a stalled socket.

The incremental parser is in `protocol/codec.py`, not in `rpc/`, because the blocking connection below `rpc` needs it too.

## Joining workers

A new worker waited for three confirmed round trips: the membership, the claim and the run. Its first grant now carries the
run. The gain is not established. With 150 clients joining in one second, no ingest and etcd in memory, on 32 cores at a load
average of up to 120, the p99 of connect and claim was 116, 243 and 126 ms for 0490d7a, and alternately 73, 119 and 337 ms
now. One run of `join-storm` with ingest, after the parallel search but before this change, gave 188 ms.
