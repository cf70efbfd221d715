# What the archiver costs for a byte, a wedge and a run

## The problem

A shift's rate is the archiver's rate. It used 5 to 8 times the CPU of fetching the same frames, and 28 ms for a wedge of tiny frames. A JUNGFRAU made that worse than any earlier benchmark had shown:
its geometry has a panel for each of 64 chips, so the NXmx instrument has 400 HDF5 objects. A run of three images cost 0.7 core-s, and verifying a worker's draft, which is meant to save work, cost 0.6 core-s for 150 MB.

The aims were 2.5 times the fetch for opaque frames and 4 times for images, 350 wedges a second, and, for 13,200 wedges, 10 s from the last result to `is_archived` and 20 s for `run delete`.
Exports were to reach half the rate of `iter_frames` and `iter_results`. No verification was to get weaker.

`python -m benchmarks.archiver` measures all of these. Its *floor* is the fetch, a buffered write with its sync, and an `O_DIRECT` read with a checksum.

## The result

Old and new alternately on an idle 32-core VM, three times each, with 8 slots. This was before the last three changes to a job: the reused checksum, the table in the grant and the 16 slots.
The runs for a byte have only 2 and 4 wedges, so the run's other files weigh on them.

| Measure | Before | After |
|---|---|---|
| Opaque frames of 9 MB, core-s/GB. The fetch took 0.31 to 0.45, and the floor 0.61 to 0.97 | 2.46, 1.72, 2.60 | 1.07, 0.99, 1.01 |
| The same over the fetch | 7.8, 5.2, 7.0 | 2.4, 2.7, 2.7 |
| Images of 1.6 MB, core-s/GB. The fetch took 0.34 to 0.43, and the floor 0.68 to 0.93 | 2.20, 2.03, 2.24 | 2.19, 1.57, 1.98 |
| The same over the fetch | 6.5, 5.9, 5.5 | 5.1, 4.4, 5.4 |
| A run of three JUNGFRAU images, five a second, CPU ms | 670, 791, 628 | 156, 179, 187 |
| A wedge of 512-byte frames, CPU ms | 28.9, 34.3, 28.0 | 21.4, 22.9, 19.5 |
| Such wedges a second, one archiver | 129, 91, 131 | 126, 110, 154 |
| The same, three archivers on that VM and its one disk | 326, 249, 260 | 379, 288, 382 |

The rate of one archiver hardly rose with its lower CPU time, which is what pointed to the waits for the registry.

The final code was at first measured only on a loaded VM, once each. [The benchmarks](../../benchmarks/README.md#archiving) list those figures. By them, the aims for a long run are met on tmpfs.
Opaque frames miss theirs narrowly, at 2.8 times the fetch, and images clearly, at 5.2 to 5.7. The fetch took only 0.26 core-s/GB there, so the floor itself was 3 to 4 times the fetch.
`export frames` misses by far, and `export results` for all but the smallest results.

Two trials of the long run with tiny images on the disk did not finish. One was stopped at a load average of 230, at about 30 wedges a second. The other reached its timeout of 200 s at 50 to 175; `send_image` alone needed 135 s for these
1.32 million images on tmpfs, at a load average of 75.

Two later trials with opaque frames on the disk did finish, at a load average of 70 to 130. `run delete` met its aim, with 14.0 and 10.1 s. `is_archived` missed it, with 44.6 and 34.2 s, because the two archivers had fallen
8,114 and 5,500 wedges behind. They worked that backlog off at 160 to 180 wedges a second, about half of the stream's rate.
One trial on an idle VM's disk met both aims: the archivers followed 345 wedges a second with a last backlog of 3, `is_archived` took 6.5 s, and `run delete` 5.7 s.

## The changes

Figures in this section are from a 32-core VM at a load average of 25 to 100, and are CPU time. They are single runs unless they say otherwise.

| Change | Gain by itself |
|---|---|
| **Write with `O_DIRECT`, and read back by byte ranges.** These were measured together | 100 frames of 20 kB: 30 ms to 21. 100 images of 1.6 MB: 271 ms to 185 |
| **Refuse an opaque frame early.** Random bytes often start a CBOR text string of gigabytes, and the parser decoded the frame's remaining 9 MB as UTF-8 before it noticed | 0.35 core-s/GB, a third of what was left for opaque frames |
| **Reuse the checksum of the fetch.** The read-back compares with the same value, so a wrong one fails there | 81.5 ms to 74.9 for writing 100 images (medians of nine) |
| **Start each file as a copy of a template's bytes**, in place of `H5Ocopy` of every object | 148 ms to 91 for a JUNGFRAU draft of 100 images |
| **Share the template between runs.** Its key is a digest of the start message without the values of one series, and the writer sees only that reduced message | Most of 0.67 core-s to 0.18 for a short JUNGFRAU run, on an idle VM |
| **Compare a draft's instrument as bytes.** If the bytes or their link differ, the objects are compared as before | Together with the new read-back, 630 ms to 110 for a JUNGFRAU draft |
| **Store the contents in the frame map**, so that the writer of a master file opens no wedge file with HDF5 | 2.6 ms to 0.2 for each wedge, under the profiler. A whole run job now takes 0.5 ms a wedge |
| **Grant a job with its frame table**, so that a first file needs two registry calls and not four | Each call waited 6 to 8 ms for etcd, of 60 ms for a wedge. Not measured alone |
| **16 slots by default**, not 8 | A slot waits for two thirds of its time with small wedges. Not measured alone |
| **`run delete` chooses processes by files as well as bytes**, and 100 wedges share a table | Tiny frames were read by one process, with a registry call for each file |
| **Keep a results file open** between parts, and skip the lookup of lost results if none is lost | 13,200 results of 100 bytes: 0.73 s to 0.44 |

A small file also shrank. Its remainders took a chunk of 256 KiB, and now take one of their own size.

### Why the read-back is as strict

It used to ask HDF5 for each frame, through a Python file object, which cost an h5py call and two copies. It now asks HDF5 once for its chunk indexes, reads those ranges with `O_DIRECT`, and hashes them where they lie.
The addresses still come from the structures on the disk and not from the writer's memory or the frame map, so a file that HDF5 would read wrongly still fails. HDF5 still parses the contents. Fletcher-32 is still computed,
and a chunk with a filter mask is now refused too. A read error is retried frame by frame.

The stored contents serve only derived files, which are never evidence, and only if the file's trailer matches. An archiver compares those of a draft with its own. Files of 0.4.0 lack them, and are read with HDF5.

`export.md` records that `O_DIRECT` lost on the rate of writes, by 5% to 25%, at half the CPU. CPU is now the scarcer resource, and more slots keep the disk busy.

### Whether `O_DIRECT` lowered the rate of large frames

It did not. This is `python -m benchmarks.export --frame-count 240 --wedge-size 15 --repeats 1`, old (a3707d1f, 8 jobs) and new (16 jobs) alternately, on an idle 32-core VM.
The first run of the old code reached its timeout after installing etcd and Python.

| Measure | Before | After |
|---|---|---|
| `archive`, GB/s | 1.15, 1.11 | 1.23, 1.19, 1.30 |
| The same, as a share of a verified copy in that run | 85%, 84% | 91%, 89%, 86% |
| `export frames`, GB/s | 0.79, 0.76 | 0.81, 0.72, 0.84 |
| `export frames`, core-s/GB | 8.2, 8.8 | 13.3, 13.4, 12.4 |

The two changes, `O_DIRECT` and 16 jobs, were not separated. The export has only 2.2 GB, and its 10 further core-s are probably the start of eight more processes: the benchmark calls `export_frames` without
`disable_blas_threads`, which the command calls. At a load average of 110 to 150, three alternating runs gave 0.43 to 0.65 GB/s before and 0.54 to 0.70 after for `archive`, and 0.27 to 0.39 and 0.28 to 0.37 for the export.

A file system without `O_DIRECT` loses nothing by the change, because the read-back needed it before. On ramfs, `archive` and `export frames` exit with status 1, name the cause, and publish no wedge file.

## What did not help

| Tried | Result |
|---|---|
| Parsing all image headers of a wedge together, so that the interpreter stays in the cache | 74.9 ms to 74.1 |
| A write buffer of 2 MiB or 16 MiB, in place of 8 MiB | 90.3 and 73.1 ms, against 74.9 |
| Read batches of 2 MiB or 15 MiB, in place of 8 MiB | 34.5 and 24.8 ms, against 25.4 |
| Keeping freed memory with `MALLOC_TOP_PAD_` | 221 ms to 199 for 100 images in one run, for 128 MB more in each slot. Not kept |

**The wrong guess** was that the 20 ms of a tiny wedge were an effect of the loaded machine. The idle VM gave the same. Writing and verifying a file in a loop takes half of that: a job sleeps about 40 times, and its code is
cold each time. The profile is flat: apart from the waits, no line has over 4% of the samples.

## What stands in the way

- **A wedge's fixed cost.** One file for each wedge, with its staging directory, two syncs and a read from the disk, is what the archive's rules and the names in stored results require. Several wedges in one job would share
  only the two registry calls, a quarter of the elapsed time and a tenth of the CPU, so it was not built. A larger `wedge_size` divides the cost.
- **`export frames` of small frames** is bound by that fixed cost. [The next section](#why-export-frames-misses-for-small-frames) has the measurements.
- **`export results` of large results** writes, syncs and reads back one file, which takes as long as the fetch. Starting the writeback during the fetch gave 1.8 to 2.9 s for 800 MB, against 1.6 to 3.8 s without, which is within the noise.
- **Images.** In a profile, the kernel has 30% of the CPU (the fetch and the disk), Python 28%, the LZ4 check and Fletcher-32 14%, copies 9% and XXH3 8%. Each chunk is copied twice: next to its checksum, and into the aligned buffer.

## Why `export frames` misses for small frames

These figures are for 1,000 wedges of 100 frames of 20 kB, with the receivers on tmpfs, at a load average of 40 to 50 on 32 cores. `iter_frames` read them in 1.25 s, so the aim allowed 2.5 s. Six exports with 16 jobs took 4.4 to 8.6 s, and one took 14 s while the coordinator was profiled.

| Part | Elapsed, in the two fastest exports |
|---|---|
| Imports, and the start of 16 processes, until the first file | 0.8 to 0.9 s |
| The wedges, at 300 a second | 3.3 s |
| The master file | 0.25 s |

So the wedges would have to fit into 1.4 s, which is 22 ms for each in each job. A job that runs alone takes 32 ms, of which 16 ms are CPU. Under `cProfile`, writing the HDF5 file has 41% of that CPU, the read-back 23%,
the fetch 9%, and the staging directory, the publication and the registry calls most of the rest. No function has over 4% by itself. The coordinator spent 2.7 ms of CPU on a wedge at that load, mostly in its calls to etcd and its replies.

| Tried | Result |
|---|---|
| Writing to tmpfs | 4.4 s, the same as the fastest export to the disk. So the disk is not the limit, which was the first guess |
| 32 jobs | 7.4 s, against 7.1 s for 16 in the same minute |
| Not parsing opaque frames at all, as the bound for any faster test of "is this an image" | 17.3 ms of CPU to 16.5, and 19.7 to 19.5 in a second run (medians of ten alternating rounds, at a load average of 110) |
| No garbage collection | 17.3 ms to 18.4, and 19.7 to 19.5 |
| Avoiding page faults | There are only 2 for a wedge |

None was kept. Reaching the aim takes fewer files, or files without HDF5's fixed cost, or no read-back. The first two change the format, and the third weakens the verification.

## Tiles for JUNGFRAU

CrystFEL decodes every chunk that a panel overlaps, so a scratch file is rewritten in tiles. They are now the panels themselves, if those form a grid. CPU ms for one 4M image with 64 panels, in three rounds, with
CrystFEL 0.13 and peakfinder8. The file before the rewrite takes 1.0 ms, and a plain `write` 0.5:

| Chunk | Rewrite | CrystFEL |
|---|---|---|
| The whole image, as in the archive | 0 | 262 to 304 |
| 128 x 128, as before | 6.7 to 7.1, after a first round that compiled the kernels | 100 to 116 |
| 256 x 256, one chip (chosen) | 4.7 to 5.0 | 100 to 116 |
| 256 x 1024, a row of chips | 3.7 to 4.1 | 106 to 120 |

That is 11 times a `write`, against an aim of 2.5. The rest is one decoding and one encoding. A row of chips is a whole number of the stored blocks, so it could be cut out without either, in under 1 ms (an estimate).
But CrystFEL then decodes each pixel four times, which took it 4 to 9 ms longer in each round, and so more than we would save. That was not built.

The first row also shows a limit: CrystFEL takes almost three times as long on the archive's own files as on a scratch file, because the archive keeps each image as the one chunk that was sent.
