# A backlog of series in the gateway

A raster scan sends five series a second. After a 20 s registry outage, 100 series each had a thread, and each then opened a
sender with 18 connections and 36 threads: 3,500 threads, and more than 1,024 descriptors. No sender could connect to two
receivers, so none finished, and the backlog only grew.

| Option | Outcome |
|---|---|
| Raise the descriptor limit | Moves the collapse to a longer outage |
| A semaphore around `open_sender` | Still a thread for each series, so the limit of 512 series stays, which drops images after 100 s with an empty buffer. Idle series, which stay open for five minutes or while armed, can hold every permit |
| One thread for all series | Creating, opening, closing and finishing are eight blocking registry calls, and one stuck series stops the live one |
| A bounded pool, in which an idle writer gives up its thread if another waits | Chosen |

A writer that continues an earlier series is parked until that one is saved. Waiting on a thread of the pool, as it did before,
could fill the pool with writers that wait for a queued one. With the pool, 400 of 400 series were finished within the scan.
The limit later came to count [only the writers that do not wait for the registry](../bugs/gateway/blocked-writers-stop-new-series.md).

## The rate of series

An independent tester (a model) sent 500 series of three images at 25 a second, without a fault, and killed the gateway 1 s later. The gateway had fallen behind, and the queued
series left no record. At 10 a second none was lost. Samples of the stacks showed about 19 of the 24 active writers waiting for the lock of the connection pool, which was held while a
surplus connection was closed. About 40 more waited for the registry, to which each series also sends a `GetClusterStatus` for the check of its size.

| Change | Series without a run, of 500 |
|---|---|
| None | 118, and earlier 173 and 184 |
| The connection is closed outside the lock (kept) | 53 |
| No check of the size (an experiment only) | 33 |
| Both | 20 |

Each is a single run, on a shared 32-core machine with a load average of 65 to 85 and the cluster in memory, so the order is only suggestive. The gateway used about 0.6 cores in all of them.
With the first change and the cluster on that machine's disk, `benchmarks.gateway_outage --fault none --series 300 --images 3 --rate 90 --frame-size 32768 --endpoints 1` finished about 8 series a second.
That command pauses 0.1 s for each series, so it cannot exceed 10 a second. With `--series 600 --rate 3000 --arming-seconds 0` on an idle 32-core VM, the last image was saved at
45.7, 44.5 and 45.1 series a second, and the last run finished 8.1, 8.6 and 6.4 s later.
The limit remains, and the manual states it. The next steps are one shared status call for the series that start together and more than four idle connections
to each receiver, since each surplus one costs a handshake.

## The start message that filled a disk

Creating a run stores the start message under newly reserved ids. That write timed out after 30 s when only one failure domain was
up, and each retry reserved new ids. Idempotent writes on the receiver cannot see that these are the same object, so the gateway
now waits under one reservation.

## Is this the series of the open run?

After a restart the gateway has only the ids in the images. One simulator reuses ids, and another writes the present time into each
image's `series_date`, which was taken for a reuse. To trust the ids alone would mix two samples in one run, which is worse than
splitting one. So another date counts as evidence only if it is constant both in the saved frames and in the new ones. With one frame
on each side nothing shows that it varies, and the series is split; no frame is lost.

An unreadable `--attach` file is omitted from the run, with an error. Its previous content would be the silent wrong geometry that
reading anew is meant to prevent, and waiting for the file would fill the buffer.
