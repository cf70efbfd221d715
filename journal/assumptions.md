# Assumptions about other software

## ZeroMQ

Checked against libzmq's manual pages (`zmq_setsockopt`, `zmq_socket`, `zmq_socket_monitor`, `zmq_ctx_set`) and
`session_base.cpp`.

| The code assumes | Finding |
|---|---|
| A connecting socket reconnects by itself | **Mismatch, fixed.** Only after a connection error or a timeout. After a protocol error, such as a peer of another socket type, the session ends for good, and the gateway received nothing more and logged nothing. It now connects again if a disconnection is not followed by a retry event. `test_gateway_reconnects_after_a_protocol_error` failed before |
| The receive high-water mark bounds memory | It counts messages, for each peer, and the real limit can be higher over TCP. The budget therefore charges the queue at the largest image so far, and the manual says what is left out |
| The high-water mark and keepalive options are set before `connect` | They are |
| PUSH gives each message to one peer, and blocks instead of discarding | Confirmed. So the gateway must be the only client, and `simulate --stream-v2` drops images itself when the socket is not writable |
| An oversized message can be discarded after it has arrived | Confirmed, but it is allocated in full first. `ZMQ_MAXMSGSIZE` would disconnect the detector and lose the images behind it, so it stays unset |
| A socket is used by one thread | Required, and true: `stop` and `get_metrics` touch no socket |
| `simulate` delivers its last messages before it exits | Yes, within its linger period, which it sets to the send timeout. What is left after that is discarded without an error |

## HDF5

Checked against the reference manual's direct chunk write, `H5Dvirtual.c`, the HDF Group's tracker, and by experiment.

| The code assumes | Finding |
|---|---|
| A direct chunk write stores the bytes untouched, and readers apply every filter | Confirmed, for the default filter mask of 0. Nothing checks the chunk against the filter, so `to_array` validates the block framing first |
| A virtual dataset reports a source that it cannot open | **Mismatch, fixed for HDF5 2.0 only.** Sources are opened on first use and stay open until the virtual dataset closes, and a failure to open one reads as the fill value. [export.md](export.md) has the layouts that were tried |
| Mappings of a virtual dataset do not overlap, which would be undefined | True: one for each wedge |
| A relative file name resolves beside the master file | True for the external links too; a test moves the directory |
| Closing a file makes it durable | Not assumed: the export syncs the file and its directory itself |
| Readers and writers need HDF5's file lock | Not assumed: a file gets its name only when it is complete, and is replaced by rename |
