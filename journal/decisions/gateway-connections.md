# Link outages, several connections, and when a missing image is final

## An outage of the detector's link

A PUSH socket destroys a peer's queue when that peer disconnects (ZeroMQ RFC 30). Our keepalive closed the connection after 12 s of
silence, so a 15 s outage cost 151 of 200 images. A libzmq PULL socket beside it, which has no keepalive, got all.

| Option | Outcome |
|---|---|
| No keepalive, as libzmq | A PULL socket sends nothing, so it never learns that the detector restarted, and all later series are lost |
| More probes | `TCP_KEEPCNT` ends at 127: four minutes at 2 s. A longer interval delays the reconnection |
| ZMTP PING | Needs version 3.1 in the detector, and unacknowledged data backs off to two minutes between attempts |
| A second connection, to test the path | The detector would deal images to it, which closing it destroys |
| Probes every second, and `TCP_USER_TIMEOUT` at its maximum, which overrides the probe count | Chosen: 200 of 200. A restarted host resets the first probe that reaches it |

The cost is a detector that returns under another address: its old connection never ends. `link_down` and `connected_endpoints` show that.
The handshake had the same fault, in its 30 s timeout, which now covers only the start of the greeting.

Keeping the connection was not enough. The backlog arrives at the speed of the link, and a reader that never waits dropped what the detector
had kept safe: with a buffer of 1 MiB and a backlog of 400 images of 33 kB, it saved 26, in three runs of three. Always waiting for space would move an overload's
drops into the detector, which scatters them over every wedge. So a reader waits only after `link_down`, for ten times the outage, which is what
a cluster at 90% load needs. It then saves 400 of 400. Silence alone cannot be the sign, because a triggered detector is often silent;
an outage under 3 s is therefore not recognized, and its backlog must fit the buffer.

## Several connections to one port

The detector deals messages to its clients in turn, so one connection gets `start`, and perhaps another `end`. The series tracker already
joined endpoints by their ids. What was new is lag: each connection has its own retransmission timer, so after an outage one can be minutes
behind another, holding the start message and every second image.

## When a missing image is final

`--exclude-gaps` excluded gaps after a series was saved. That needed space, which needed a release, which needed the exclusion, so a series
larger than the receivers never ended. The run now has `on_gap="exclude"`, and the gateway only reports gaps. A dropped image is certain.
A skipped one is a guess, and an exclusion is permanent.

| Rule for a skipped image | Outcome |
|---|---|
| A higher id arrived some time ago | Excludes every image of a lagging connection |
| A fixed number of higher ids arrived | The same, and the last gaps before a pause never become final |
| Each connection's highest id is higher | One wrong id of a million excludes the rest of the series |
| Count time only while images flow | Safe if an outage separates two swapped images, but a gap before a pause never becomes final |
| Each connection's latest id has been higher throughout `reorder_timeout` | Chosen |

A connection that has sent nothing of the series counts as lagging, unless it is in a later series or carries another detector's. The same rule
keeps a series with gaps open after its end message. What remains: an image that one connection delivers more than `reorder_timeout` after
its successor is saved but excluded, and so is one that lags by more than `silence_timeout`. Status then says to reprocess.
