# The gateway's receive path

The gateway stopped at 2.2 GB/s with 9 MB images, and at half of bare ZeroMQ with small ones ([gateway.md](gateway.md)).

## Passes over memory for a large image

| Pass | libzmq | Plain socket |
|---|---|---|
| The kernel zeroes new pages for `malloc` | Whenever the heap has been trimmed | No: the pool is reused |
| Copy from the detector's socket | Yes | Yes, into the pool |
| Checksum | Yes | Yes |
| Copy into the receiver's socket | Yes | No: `sendfile` |

libzmq cannot receive into a caller's memory: `recv_into` copies out of a message that its I/O thread has allocated. Its queue is
also bounded by count, so a seventh of the buffer had to be set aside for it, and each small message costs a call that releases the GIL.

## Reading ZMTP from a plain socket

The PULL side is a greeting, one READY command, frames with a size, and PONG: about 100 lines, checked against RFC 37 and tested
against libzmq with heartbeats and multipart messages. An earlier prototype was rejected because it reached only 65% of bare ZeroMQ.
It still had a future, a callback and a budget update for each frame. Now one read of up to 1 MiB is one batch all the way, and the sender
reports one outcome for each of its batches. The libzmq source remains in `experiments/libzmq_gateway.py`, behind the same batches.

What it costs:

- ZMTP 2 peers (libzmq 3) are refused with a message. So is libzmq's `SOURCE;HOST` address syntax, which the manual never showed.
- A pooled buffer is up to 25% larger than its image, and the budget counts that. For 9 MB it equals what libzmq's queue took.
- Reading needs the GIL, so only the socket's buffer covers a pause of the interpreter. On a host with twice as many runnable
  threads as cores, a profile showed the reader waiting for the GIL twice for each 600 kB image: after the header and after the body.
  One `recvmsg_into` for the body and the next header gave 1,273 images/s against 747 (one pair, on that host).

Small messages are copied out of the read buffer. Views would save that copy, but one buffered image would pin 1 MiB, and
shedding would free nothing. Enlarging the socket's buffer with `SO_RCVLOWAT` changed nothing: reads of 20 kB messages were full
without it (50 against 51 messages a read).

The pool faulted its pages in under its lock, so while the buffer grew, as it does in every failover, all endpoints waited for one.
Eight threads got 310, 350 and 400 new 9 MB buffers a second, a third of the detector's rate. Outside the lock they get 1,140, 1,420
and 1,430 (alternately, on a loaded host), with as many huge pages.

The layout of an image allowed only its times to vary, so a `pulse_id` in `user_data` sent each message through the full parser.
Any scalar outside the ids may now vary.

## Results: the goal of 90% is missed in every case

`python -m benchmarks.gateway --discard` on an idle 32-core VM, three times, alternately with 0490d7a. Cores are the gateway's.

| Case | 0490d7a | libzmq, in batches | Plain socket | Reference |
|---|---|---|---|---|
| 9 MB, one endpoint, GB/s | 2.19, 2.29, 2.23 on 1.8 cores | 2.22, 2.23, 2.38 on 1.9 | 2.09, 2.15, 2.24 on 1.2 | Raw TCP 2.55, 2.86, 3.66; ZeroMQ 2.79, 2.96, 3.87 |
| 9 MB, eight endpoints, GB/s | 3.68, 3.97, 3.46 on 3.6 | 3.99, 3.41, 3.98 on 3.9 | 4.44, 4.21, 4.12 on 2.7 | Sender 7.38, 7.33, 7.19; ZeroMQ 13.7, 13.2, 12.8 |
| 20 kB, thousand images/s | 19.0, 21.6, 20.9 | 27.6, 27.2, 23.7 | 36.1, 31.8, 39.2 | ZeroMQ 50.6, 54.4, 49.4 |
| 2 kB, thousand images/s | 31.6, 34.1, 34.4 | 48.0, 55.5, 56.6 | 118, 124, 136 | ZeroMQ 315, 260, 229 |

For small images, batches alone gain 1.3 to 1.6 times, and the plain socket another 1.4 to 2.4. One interpreter is then the limit.

The guess for large images was that libzmq's allocation and the second copy set the rate. They set only the cost: the plain socket
takes a third less CPU for each byte, but one endpoint is 3% slower, and eight are 15% faster. The plain socket is kept for
its cost and for small images.

With eight endpoints the interpreter does not seem to be the limit. Two gateway processes with four endpoints and a run each gave 4.1
and 4.8 GB/s together, and one process 3.7 and 6.3 (alternately, on a shared host). Receiving and sending one after the other would
give 4.7 GB/s by the table's references, and the gateway reaches 90% of that. This suggests a resource that the emitters and the
receivers share on one VM, such as memory bandwidth; it was not isolated. Several gateways that share a run were therefore not built.
They would help small images, and a detector that is faster than one host's link.

On the shared host, one endpoint reached 114% and 89% of raw TCP. Reads of 4 MiB, and `mallopt` against heap trimming, each won two
of three pairs with small images while equal runs differed twofold, so neither was adopted.
