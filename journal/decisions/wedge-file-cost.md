# A wedge file checks its images without decoding them

## The problem

Every scratch file, draft, archive file and export decoded each image, so that a corrupt chunk could not fail a program's reads. That made an image cost 12 to 13 times
the CPU of a plain `write`. The aim was 2.5 times, with the same checks.

## The changes

CPU milliseconds for one modelled photon-count image (1.6 MB as bslz4) in a wedge of 100, medians of seven, on an AVX-512 VM at a load average of 42. A plain `write` took 0.56.

| Change | ms |
|---|---|
| None | 6.61 |
| Only decode with the [kernel](image-kernels.md) | 2.91 |
| Only parse the LZ4 sequences in place of decoding | 1.80 |
| Only Fletcher-32 as a kernel | 6.32 |
| Parsing and Fletcher-32 | 1.29 |
| And copy the chunk next to its checksum in the pass that sums it | 1.26 |

The fused copy gains little here. It is for chunks that exceed the cache: with it, and with the XXH3 moved next to the parsing, raw values (7 MB) went from 2.9 to 2.0 times
the `write`, at a load average of 170 to 245. The Fletcher-32 kernel runs at 10 GB/s from memory and 18 GB/s from the cache, which is the speed of XXH3.

The parser is bound by latency, and XXH3 on a cold chunk by memory. So the parser runs first and prefetches three cache lines for each sequence. Their sum fell from
0.34 ms to 0.27 (0.30 with two lines, 0.34 with one; one run each, load average 41). What remains is 0.5 ms for the write, 0.2 for parsing, 0.07 for XXH3, 0.15 for
the copy with its sums, 0.1 for the structures that each file has once, and 0.25 for Python.

Not built: writing the chunk and its checksum without the copy. HDF5 takes one buffer, so a file object would have had to recognize a placeholder buffer by its address
and write other bytes. That would save about 0.1 ms, and a mistake would store wrong data. Passing in the frame's known checksum would save only the 0.07 ms.

## The result

`python -m benchmarks.wedge_files files` on an idle AMD Zen 3 VM, alternately with 0.4.0. The ranges are of the medians of three runs:

| Image | 0.4.0, ms | Times a `write` | Now, ms | Times a `write` |
|---|---|---|---|---|
| Photon counts | 4.5 to 4.7 | 12.4 to 13.0 | 0.85 to 0.89 | 2.1 to 2.3 |
| The same in a detector's blocks of 8 KiB | 4.8 to 5.8 | 13.1 to 13.3 | 0.93 to 0.96 | 2.4 to 2.6 |
| Raw values | 6.7 to 6.9 | 4.3 to 4.4 | 2.8 to 3.2 | 1.7 |
| Uncompressed | 4.6 to 4.9 | 2.2 to 2.3 | 3.6 to 4.1 | 1.7 to 1.8 |
| Photon counts, rewritten in tiles | 22 to 24 | 58 to 61 | 17 to 19 | 43 to 45 |

On the AVX-512 VM, in one run at a load average of 60, the five ratios were 15.1, 15.5, 4.6, 2.7 and 63 before, and 2.4, 2.7, 1.8, 1.7 and 22 after.
Only that run includes the last change, which checks the tile encoder's buffers once for each file. It took tiles from 16 ms to 11 on that host.

A detector's chunks have more sequences, and are at the limit or just above it. `bszstd` chunks are still decoded.

An export of 800 such images with two jobs, including their start and the read-back, took 13.0 to 14.6 CPU ms an image before and 6.5 to 6.6 after (load average 40).

**Tiles miss the aim by far.** The scratch file of a detector with several panels is rewritten in 289 chunks an image, because CrystFEL decodes every chunk that a panel
overlaps. The kernels replaced HDF5's filters there, but each tile still costs an h5py call and two calls of kernels. One chunk for each panel would
need about 5 ms (an estimate), and the bounds of the panels from the user's geometry file. That was [built later](archiver-cost.md#tiles-for-jungfrau).

## The share of a real program's wedge

`python -m benchmarks.wedge_files programs --repeats 3`: 100 modelled images of 9 MB, of which 10 have a crystal. Medians in core-s, at a load average of 30 to 40.
The program must find exactly those 10. The fetch from the receivers is not included.

| Program | Its time | 0.4.0 | Share | Now | Share |
|---|---|---|---|---|---|
| CrystFEL 0.13, peakfinder8 only | 18.7 | 1.17 | 5.9% | 0.53 | 2.8% |
| The same with four panels | 18.1 to 19.2 | 3.15 | 14.1% | 1.57 | 8.0% |
| CrystFEL with asdf | 22.4 | 1.08 | 4.6% | 0.66 | 2.9% |
| DIALS 3.26, `stills_process` | 53.0 | 1.25 | 2.3% | 0.42 | 0.8% |

In a profile of the first row, the file was under half of our share. Most of the rest was the worker's polling of `/dev/shm` while the program ran, on a host with many files there.
