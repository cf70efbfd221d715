# A slow uploader costs only itself

## The problem

An independent tester (a model) gave a worker with five slots a 1 Gbit/s link and results of 10 MB. Each result crossed the link
5.5 to 5.8 times instead of twice. On a slower link, other clients' commits and `create_run` took up to 33 s instead of 12 ms.

There were three causes.

1. The client called a transfer late after 0.25 s plus its size at 100 MB/s, although it advanced. Each hedge slowed the others on
   the same link, so the result went to every receiver. No surplus transfer was cancelled.
2. A receiver took an object's whole buffer from a first-in, first-out pool at its header, and held it and one of 32 threads until
   the last byte. Results, attachments, descriptors and packed parts share that pool.
3. Two limits made a slow link fail outright: a minimum rate of 500 kB/s, and 30 s for the whole upload.

## The client

A transfer is late if nothing has happened on its connection for 0.25 s. Either an acknowledged byte or a `Queued` message counts.

| Detail | Why |
|---|---|
| The receiver sends `Queued` while it consumes the payload | Behind a proxy or a large socket buffer, acknowledgments come in bursts |
| It also sends `Queued` while its disk completes other writes | Otherwise an overloaded cluster gets up to three times the writes. A hung disk completes none |
| Nothing is late before 0.25 s plus the size at 100 MB/s | A sync is silent, and takes longer for a large object. This was the whole of the old rule, so a hung receiver costs the same |
| The silence may last four round trips | In a long queue on the uploader's own link, every connection is silent at times |
| Once one copy is stored, the other is late if its remainder needs twice as long as that copy did | By progress alone, a receiver that trickles would hold an upload for minutes, which the old rule did not allow |
| A late transfer continues, and the surplus one is cancelled when it resumes | It may be nearly done. The cancellation resets the connection, because a plain close still sends the megabytes in the socket |
| The timeout counts from the last progress of the second copy, beyond its best so far | A retry to a paused receiver fills its socket buffer again, and must not extend the timeout |

A wrong guess: the surplus transfer was first the one with the longest estimated remainder. A new connection starts with a burst,
so it displaced transfers that were half done. With 20 slots on a 100 Mbit/s link that drops packets, a result crossed it 2.69 times.
Cancelling the transfer that has sent the least gave 2.35, but later runs gave 2.69 and 2.80, so that was no cure (6.88 in version 0.4.0).
A log of the decisions showed 1,152 late transfers in 20 uploads, nearly all silent for about 0.3 s: retransmission timeouts, which look like a dead host.
But a silence that has ended is a fact about the link. So an upload allows twice the longest silence that it has recovered from, up to 3 s. That gave 2.04 and 2.06.
A hung receiver costs more than before only to an upload that has already had such a silence.

## The receiver

| Option | Verdict |
|---|---|
| A larger pool, or a share of it for each client | Twenty slow uploaders fill any pool, and each worker is another client |
| Private memory for each upload | Unbounded: 256 MiB for each connection |
| Disconnect a slow uploader when others wait | A worker on a slow link would never finish |
| Store an object as chunks | It changes the disk format, and leaves partial objects to collect |
| Always receive into a file | Every result would pay for a file and a second copy |
| **Receive into the pool, and move to a file when slow and in the way** | Chosen. It mirrors the rule for [slow readers](../bugs/receivers/slow-readers-hold-read-pool.md) |

An object never waits for the pool: with a queue, twenty stalled uploads would each have to be found slow in turn. Frames and
repair copies still wait, because that is their backpressure, but they give up their buffers by the same rule. The minimum rate is gone.

The complete spool file was first mapped and written from that mapping, which [a read error turned into `SIGBUS`](../bugs/receivers/spool-read-error-ends-receiver.md).
It is now read into a pooled buffer. The file takes disk space for the bytes that have arrived, which `capacity` does not count.

Reads of objects had the same flaw: 32 slow readers held all threads. Each read now has a thread, and holds one of 32 slots only until its
records are in memory.

## Figures

`python -m benchmarks.uploads DIRECTORY`, version 0.4.0 and this change alternately, three runs each, at a load average of 13 to 31. The slow
slots store 15 MB results over 100 Mbit/s. The times are the other client's, in ms: the range of the medians, and the worst call.

| Measure | 0.4.0 | Now |
|---|---|---|
| Transfers of a 10 MB result, five slots, 1 Gbit/s | 5.45 to 5.77 | 1.99 (the count of header bytes is an estimate) |
| That run's time over the time of two copies | 2.73 to 2.88 | 1.00 |
| Alone: commit of 20 kB; of 10 MB; `create_run` | 5; 24 to 27; 11 to 13; worst 85 | 5 to 7; 23 to 27; 11 to 16; worst 123 |
| Beside 5 slow slots | 5 to 7,287; 4,298 to 8,674; 1,656 to 17,811; worst 32,869 | 5 to 6; 23 to 25; 12 to 13; worst 120 |
| Beside 20 slow slots | 5; 24; 11; worst 1,017 | 5; 23 to 24; 11 to 12; worst 30 |
| Beside 20 paused slots | 5 to 1,010; 25 to 731; 12 to 389; worst 1,438 | 5 to 6; 23 to 25; 11 to 12; worst 39 |
| A commit to a hung receiver: 20 kB; 10 MB | 260 to 362; 383 to 951 | 247 to 273; 360 to 376 |

Twenty slow slots hurt 0.4.0 less than five, probably because their uploads fell below the minimum rate and were disconnected.
The first version of the benchmark had results of 30 MB, and showed no harm at all: they exceeded half the pool, and so queued apart from it.

**Tests.** `tests/unit/rpc/test_object_upload.py`, `tests/unit/receiver/test_slow_writers.py` and `tests/integration/test_uploads.py`.
