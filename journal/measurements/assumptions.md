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
| A virtual dataset reports a source that it cannot open | **Mismatch, fixed for HDF5 2.0 only.** Sources are opened on first use and stay open until the virtual dataset closes, and a failure to open one reads as the fill value. [export.md](../decisions/export.md) has the layouts that were tried |
| Mappings of a virtual dataset do not overlap, which would be undefined | True: one for each wedge |
| A relative file name resolves beside the master file | True for the external links too; a test moves the directory |
| Closing a file makes it durable | Not assumed: the export syncs the file and its directory itself |
| Readers and writers need HDF5's file lock | Not assumed: a file gets its name only when it is complete, and is replaced by rename |

## etcd and gRPC

Checked against copies of etcd's server source (`v3_server.go`, the transaction and range code, the gRPC interceptor; not
all from one release) and gRPC's description of its connection backoff.

| The code assumes | Finding |
|---|---|
| A transaction with a write in its unused branch goes through the Raft log | Confirmed: it is read-only only if both branches hold nothing but ranges |
| A comparison of values fails if the key is missing | Confirmed. So a wiped store refuses a running coordinator |
| A serializable read at a revision is exact or refused | Confirmed: a later revision and a compacted one are both errors |
| A member without a leader refuses a request that asks for one | Confirmed for unary calls |
| The backoff options bound the delay of a reconnection | Only after a refused attempt. An attempt that gets no answer may last 20 s. Requests go to the next member meanwhile, so this is left as it is |

## Files

Checked against fsync(2), open(2), posix_fallocate(3) and glibc's `posix_fallocate.c`.

| The code assumes | Finding |
|---|---|
| `fdatasync` covers the file's size and flushes the disk's cache, but not the file's name | Confirmed. A new segment's directory is synced before its first acknowledgment |
| A file system without `O_DIRECT` fails the `open` with `EINVAL` | Confirmed. The receiver refuses that directory at startup |
| 4,096 bytes is enough alignment | For logical blocks up to that size. Larger ones are not supported |
| `O_DIRECT` from a private mapping is safe | Only without a concurrent `fork`. A receiver never forks |
| Without `fallocate`, `posix_fallocate` fails with `EOPNOTSUPP` or `EINVAL` | **Mismatch, fixed.** glibc emulates it, and reads the file to do so, which fails with `EBADF` on a write-only descriptor. That failed the whole data directory. Reproduced by injecting the error, not on such a file system |

## Memory and sockets

Checked against madvise(2), tcp(7), socket(7), recv(2) and the kernel's `tcp_cong.c`. Both mismatches were reproduced by
injecting the error.

| The code assumes | Finding |
|---|---|
| `MADV_HUGEPAGE` is only advice | **Mismatch, fixed.** A kernel built without transparent huge pages refuses it, and the receiver could not start |
| `MADV_POPULATE_WRITE` needs Linux 5.14 | Confirmed. Its result is ignored |
| Any user may select Reno | **Mismatch, fixed.** Only by default: writing `tcp_allowed_congestion_control` can remove it, and then every connection failed |
| `TCP_USER_TIMEOUT` ends only connections to dead peers | It also ends one whose peer has had a zero window for that long. That is harmless, because the batches are sent again; the comment was corrected |
| With `MSG_WAITALL`, a timeout or a signal can return fewer bytes; with none, `SO_RCVTIMEO` gives `EAGAIN` | Confirmed, and every read loops. Silence after a partial read is therefore noticed after up to twice the timeout |

## pyroaring

| The code assumes | Finding |
|---|---|
| `BitMap.deserialize` refuses invalid bytes | **Mismatch, fixed.** 1.0.0 crashes on them (its issue 124), and the requirement allowed that release. It is now 1.2, which refused unsorted values, unsorted keys, an overflowing run and a false cardinality in an experiment |

## `concurrent.futures`

`FrameFuture` relies on `_condition`, `_state`, `_waiters`, `_result` and `_exception`. The tests in
`tests/unit/client/test_future.py` pass on Python 3.11.7, 3.12.1, 3.13.0 and 3.14.8. It no longer uses `_invoke_callbacks`.
