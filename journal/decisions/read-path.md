# The read path

## `O_DIRECT` with our own cache, against the page cache with `sendfile`

`python -m experiments.data_path cache`, 9 MB frames, four workers that read every byte, three alternating runs. In "far behind",
the workers read 5.4 GB that no cache holds while 4.5 GB more arrive.

| | `O_DIRECT` and our cache | Page cache and `sendfile` |
|---|---|---|
| Keeping up: ingest, GB/s | 1.22, 1.07, 1.13 | 0.64, 0.60, 0.64 |
| Keeping up: receiver core-s/GB | 1.8, 1.7, 1.6 | 9.7, 10.2, 9.6 |
| Far behind: ingest, GB/s | 1.27, 1.51, 1.30 | 0.49, 0.54, 0.64 |
| Far behind: seconds for both | 5.4, 4.9, 5.1 | 9.3, 8.5, 7.1 |

`O_DIRECT` stays. This VM is slow to touch memory for the first time, which the page cache does for every byte, so the margin would
be smaller on a physical host. The other reasons hold anywhere: a receiver's memory is fixed, a failed sync cannot leave clean
pages that never reached the disk, and the receiver verifies what it reads, so it can drop a corrupt copy at once.

Only the primary caches a frame, since readers ask it first. That doubles what the pools hold.

## Who gets the disk

150 workers that join a backlog want far more than the disk has, and ingest must win.

| Policy | Acknowledgment p99, storm over calm |
|---|---|
| Four reads at a time unless a write has waited 30 ms, and always ten a second | 74 |
| A byte rate that halves when writes slow down, same benchmark | 42, 87 |
| The same, with the benchmark below the 25 GB at which this VM's disk slows to a fifth | 2.1, 0.8; later runs are in the performance page |

The first two rows mostly measured that disk ([write-path.md](write-path.md)), so they do not rank the policies. What did differ
is that readers took 139 wedges of 45 MB during the stream under the first policy, and 20 to 31 under the second. The first also
had a floor of 540 MB/s over six receivers, a quarter of this disk, where a stream at 90% leaves a tenth.

Rejected: reading only when no write is pending. A receiver at 3.3 GB/s always has one, so workers would starve on a disk that has
room for both. For the same reason a slow write counts only when more than 16 MiB are in flight: otherwise the noise of a slow but
idle disk would throttle the workers for nothing.

Pacing exposed two faults. Reads from memory waited behind paced reads for the eight threads, so they now have their own. A paced
read was silent, so the reader took the receiver for hung; it now gets `Queued` messages, and its timeout is extended.

## Small frames of mixed sizes

Frames were placed by their own size, so sizes that straddled a limit alternated between two stripes, and the reader made a
request for every second frame. Placement is now fixed for a frame set. For older runs, and for tiny frames that share a batch
across stripes, the reader cuts its table into blocks of about 2 MiB and asks each receiver once for a block. The receiver looks a
table up as arrays: 512 rows take 25 us, against 650 to 910.

`python -m benchmarks.receiver_cost`, an idle VM, three alternating runs, thousands of frames a second. Half is read from disk.

| Frame size | Read before | Read now | Written before | Written now, with the new sender |
|---|---|---|---|---|
| 2 kB | 146, 158, 139 | 136, 120, 96 | 127, 140, 123 | 502, 488, 421 |
| 7.5 to 9 kB | 2.1, 2.2, 2.2 | 74, 70, 68 | 78, 77, 73 | 196, 196, 130 |
| 30 to 36 kB | 2.1, 2.1, 2.1 | 23, 32, 30 | 29, 30, 30 | 56, 39, 44 |
| 9 MB | 0.20, 0.21, 0.22 | 0.13, 0.15, 0.18 | 0.08, 0.09, 0.09 | 0.14, 0.13, 0.11 |

Those reads lasted one second and began right after the last write. Reads are paced for 0.5 s after it, and were for 0.2 s, which
probably explains the two rows that fell. The benchmark now waits.

The first reader used NumPy, which workers must not import, and put a 256 MiB frame into one request with its neighbours, past the
limit of a request. Existing tests caught both.
