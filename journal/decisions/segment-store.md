# The segment store

## Problem

Every frame is synced on two disks, so the store must run at the raw disk's rate for little CPU. Small results must not wait
behind frames, and a receiver with 8 million records must restart in seconds, in Python.

All figures are from a 32-core virtual machine with one ext4 virtual disk, shared with other work (load 2 to 8). Each is
three alternating runs of about one second, in GB/s, with the ratio of the median to the raw disk in the same series. The raw
disk itself ranged from 2.9 to 3.7 with six processes, so **a difference under 10% is noise**. Variants run with
`python -m experiments.store_variants DIRECTORY VARIANT...`.

## Write path: each option by itself

Six processes, 9 MB entries. Series A used one mapping per buffer and one reused buffer for the raw disk; B used a pool for both.

| Option | Series A ratio | Series B runs | Series B ratio | One process (A), ratio |
|---|---|---|---|---|
| Raw disk | 1.00 | 3.33, 3.64, 3.37 | 1.00 | 1.00 |
| Default: two lanes, preallocation, 1 GiB segments, fdatasync | 0.93, 0.99 | 3.47, 3.43, 3.12 | 1.02 | 0.89 |
| One lane | 0.96 | 3.72, 3.45, 3.52 | 1.04 | 0.76 |
| Four lanes | 0.94 | 3.04, 3.81, 3.25 | 0.96 | 0.87 |
| No preallocation | 0.90 | 3.79, 3.80, 3.38 | 1.12 | 0.78 |
| 64 MiB segments | 0.90 | 3.20, 3.48, 3.35 | 0.99 | |
| `RWF_DSYNC` in place of fdatasync | 0.93 | 3.23, 4.40, 2.51 | 0.96 | 0.77 |
| Raw disk, overwriting written blocks | 1.18 | | | |

Six processes, entries of 64 x 20 kB, series B:

| Option | Runs | Ratio | core-s/GB |
|---|---|---|---|
| Default | 3.22, 3.74, 3.45 | 1.18 | 0.15 |
| One lane | 3.36, 3.01, 3.03 | 1.04 | 0.14 |
| Buffers on 4 KiB pages | 2.34, 2.59, 2.28 | 0.80 | 0.21 |
| No group commit | 2.11, 2.09, 2.22 | 0.72 | 0.80 |

- **Group commit** (up to 16 MiB a sync) is the largest gain: 1.6 times the rate for a fifth of the CPU. It is also why small
  entries can beat a reference that syncs every 9 MB.
- **Huge pages** were not expected to matter. The first benchmark mapped each 1.3 MB buffer separately, too small for a huge
  page, and reached 0.39 and 0.66 of the raw disk (9 MB entries: 0.71 in that first run). Changing lanes or preallocation did
  nothing. Cutting the buffers from one `MADV_HUGEPAGE` mapping fixed it. The likely cause is the device's limit of 254 memory
  segments a request, which is 1 MB of small pages. A second guess, that the raw disk gained from reusing one cached buffer, was
  worth 2 to 6%.
- **Two lanes** gain nothing when six processes already keep one disk busy, and 17% for one process, which is the deployed
  case. Four gain no more. Each lane has its own segments, so each segment is written, synced and acknowledged strictly in
  order, with no coordination. A third lane takes only small objects.
- **Preallocation** has no demonstrated gain with six processes (0.90 against 0.93, then 1.12 against 1.02), and gained 14%
  with one. It stays for that case. It doubles from 256 KiB, so that tiny collections stay small.
- **Segment size** barely changes the rate. It is 1 GiB because restart pays for each segment.
- **`RWF_DSYNC`** gains nothing, and would not tell a failed write (no space: carry on) from a failed sync (fail the directory).
- **Recycling** segments could gain up to 18% (3.92, 4.10, 3.85 against 3.27, 3.33, 3.46, raw disk only). It is not built:
  blocks are free only after a user deletes a run, and keeping them would mean that deletion frees no space.

The store takes 0.10 to 0.15 core-s/GB against 0.05 to 0.07 for the raw loop. Timing each step of 333 appends of 9 MB found no
single cause: 145 ms in `pwritev` and `fdatasync` (90 ms for the raw loop), 47 ms in the index, 15 ms in admission, 9 ms in headers,
8 ms in preallocation, of 309 ms in all.

## Index and restart

The index is sorted arrays in pages of 16,384 record numbers, 24 bytes a record. A sealed segment's trailer is expanded with
NumPy, so Python works per segment and page, not per record.

| Records | Segments | After a crash | After a clean stop | Resident bytes a record |
|---|---|---|---|---|
| 8,000,000 | 32 | 0.94 s, 1.03 s | 0.98 s, 0.93 s | 37 |
| 440,000 | 3,436 | 1.50 s | 1.22 s | 96 |

The second row imitates 4 TB of 9 MB frames, with 100-byte records and segments sealed at 110 entries. A lookup takes 5 to 8 us
for one record, and 0.6 to 1.2 ms for 512.

Each entry records how far its segment was synced when it was written. Recovery therefore reads only the headers of an open
segment and the payloads of its last group, not up to 1 GiB.

## What the manual pages say

- open(2): `O_DIRECT` alone does not make data or metadata durable, so every group is followed by fdatasync.
- fsync(2): fdatasync covers the metadata needed to read the data, including the size, but not the file's name. So a new
  segment's directory is synced before its first append completes.
- posix_fallocate(3): it extends the file, and an unsupported file system gives `EINVAL` or `EOPNOTSUPP`. So the size of an open
  segment says nothing about its content, and a refusal is ignored.
