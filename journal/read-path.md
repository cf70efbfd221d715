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
