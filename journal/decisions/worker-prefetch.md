# Keeping workers' reads off the disk

## The problem

At 9.9 GB/s, 200 wedges are in progress, and each is read over 18 s. Six default caches held nine wedges. Nearly every byte was
therefore read back from disks that must also write it twice.

## Options

- **Prefetch:** a worker fetches its whole wedge at the grant, within a memory limit.
- **Large cache:** a receiver sizes its cache from its host's memory.

`python -m benchmarks.scale_model --frame-size 550000 --seconds 22 --wedge-seconds 10 --buffer-seconds 3 --receiver-rate 100e6
--load 0.36`, on one busy machine, **one run each**. A pool of 128 MiB caches nine wedges, as the old default did at the full
rate, and one of 512 MiB caches 36. Only 20 wedges are in progress, so the first row flatters the old design.

| Design | Options | Read from disk, keeping up | With a standing backlog of 6 s (`--join-seconds 6 --worker-count 20`) |
|---|---|---|---|
| Neither | `--buffer-pool 128MiB --prefetch 3MB` | 46% | |
| Large cache | `--buffer-pool 512MiB --prefetch 3MB` | 4.7% | |
| Prefetch | `--buffer-pool 128MiB` | 0% | 36% |
| Both | `--buffer-pool 512MiB` | | 0.2% |

A first run of prefetch with a backlog had 833 gaps, at a load average of 70 and with the data on tmpfs. The repeat, on disk, had
none. The cause was not established.

## Decision

Prefetch wins while workers keep up, whatever the time for a wedge. But the user's 200 workers are marginal, so a backlog is
normal, and nine wedges are 0.8 s of it. A quarter of a 256 GB host holds 38 s. Both are therefore the default.
`--prefetch 48MiB` and an explicit `buffer_pool` switch each off.

A worker's host is shared, so a slot takes at most 1 GiB, its share of a quarter of the job's cgroup limit, and half the memory
of one core. A receiver starts with 2 GiB and grows only once frames have filled that, each part after it is faulted in.

## What prefetch costs

One slot, wedges of 900 MB, three wedges after a first:

| | Peak memory | Worker core-s for a wedge |
|---|---|---|
| 48 MiB ahead | 119 MB | 0.50 |
| The whole wedge | 845 MB, and 30 MB between wedges | 1.14 |
| The whole wedge, in `bytes` that ask for huge pages | 846 MB | 0.72 |
| 48 MiB ahead, the same | 119 MB | 0.36 |

The difference is page faults. A frame is copied once, from the socket into the `bytes` that the processor gets.

Still open: the fetch runs on threads of the processor's interpreter, so a library that holds the GIL for long delays it.
