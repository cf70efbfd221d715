# Export

## The problem

`run delete` trusts the record that `export frames` leaves, so the export must hold everything that the cluster held. The
same files must open in DIALS and CrystFEL, and be written at close to the disk's rate. The aim was 80% of the lower of
the read rate and the disk's write rate. **It was missed: 48% to 51%.** [Speed](#speed) says why.

## What a file holds

The usual NXmx export keeps the pixels of one channel. That loses the other thresholds, the timestamps, `user_data`, and
every frame that is not an image, and such a file cannot be compared with the registry's checksum, which covers the whole
message. Storing the messages beside the images would double the size.

Chosen: cut each channel's chunk out of the message, write it by direct chunk write, and keep the remainder with the
offsets of the cuts. A frame that is not an image is all remainder, so it needs no second code path. Verification restores
the message and compares the pinned checksum. The file is 3.9% larger than 100 synthetic frames of about 75 kB, mostly for
the first 256 KiB chunk of the remainder dataset. External programs get the same file, so a chunk's `Event` is valid in
both, and only the directory has to be removed from its file name.

Decisions that came from asking how the record could be false:

- A deleted run's name can be used again, and its export is then the only copy. So a directory is claimed by run id and
  creation time, and files of unknown origin are never replaced.
- A file that is rewritten to fill a gap can hold frames that the cluster has since lost. So the intact frames of the old
  file are merged into the new one.
- Of two exporters of one wedge, the one with the older frame table could rename last. So each wedge has a record lock.
- A resumed export reads every existing file again instead of trusting its name. That costs a full read.
- The master file describes the directory, not the run. Otherwise a split export would show another host's unwritten
  wedges as masked images with no entry in the list of gaps.

## Surprises

- **HDF5 hides a source file that it cannot open.** With 13,200 wedge files and a limit of 1,024 descriptors, reads through
  the master file returned the fill value from wedge 995 on, with no error. The fill value is the mask
  value, so those images are not taken for blank shots, and version 0.1.0 only printed the `ulimit` to use. Three layouts were
  then read with 60 files, one of them deleted, and a limit of 30 descriptors:

  | Source of each mapping | HDF5 1.12.2, 1.14.2, 1.14.4, 1.14.6 | HDF5 2.0.0 |
  |---|---|---|
  | The wedge file, by name | Fill value | Fill value |
  | An external link to its dataset | Fill value | Fill value |
  | A path through an external link to its root group (chosen) | Fill value | **Error** |

  None avoids the limit, and HDF5 1.x needed [a fourth layout](#an-error-instead-of-the-fill-value).
  dxtbx 3.26.0, on HDF5 1.14.6, is not affected: it read an image from each of 1,100 wedge files with at most 7 descriptors
  open. A program that keeps the dataset open got the error at wedge 1,018, on HDF5 2.0.0.
- **`--follow` could succeed with frames left out.** A wedge whose receivers were down at that moment was exported
  without their frames and never selected again. Such a wedge now waits until its frames are reachable.
- **`HDF5_PLUGIN_PATH` broke writing.** The test of the indexamajig recipe sets it, and every `create_dataset` with
  bitshuffle then failed: hdf5plugin does not register a filter that HDF5 can already find. The first fix forced the
  filters that `get_config()` did not list, and changed nothing, because it lists those too, as "unknown". The second
  compares the path.
- The real EIGER2 capture has a negative z in `detector_translation`. With its absolute value, dxtbx 3.26.0 reports the
  start message's beam center (2049.38, 2163.62), a distance of 237.16 mm, equal pixels, and 0 valid pixels in a gap.

## An error instead of the fill value

A warning did not stop HDF5 1.x from returning wrong pixels. `tests/unit/export/test_master.py` reproduced it on 1.14.6, both
past the descriptor limit and for an absent or truncated file. The fill value for a missing source is documented behaviour,
and `H5Dvirtual.c` shows the rest: a source stays open until the virtual dataset is closed, every error while opening one is
discarded, and every error while reading one is reported.

| Option | Verdict |
|---|---|
| A bounded number of files, each with many wedges | Not built. It is the only way to read a whole long run through one open dataset. But an absent file, or several master files open at once, would still be silent. A CrystFEL stream names the file of each wedge, and `--follow` does not know the run's length, so its files would have to grow without bound |
| External links `data_000001` and so on, as in an EIGER master file | Not built. NXdata's signal is one field, so `/entry/data/data` would be gone. dxtbx follows such links only in a file that claims an EIGER firmware version, and then opens all of them for each image |
| An overlapping mapping to external raw storage, which HDF5 opens at every read | Not built. It would write into the image, and its path is relative to the reader's working directory |
| A virtual dataset over virtual datasets whose fill value cannot be converted | **Chosen** |

HDF5 reads a source straight into the reader's type, so the type of an intermediate virtual dataset matters only for its fill
value. A float with `H5T_NORM_MSBSET` is a legal type from which no conversion is implemented. So an unopened file becomes a
read error, while wedges without a file are not mapped and still get the outer dataset's mask value. This rests on a missing
feature, in releases that are already published; HDF5 2.0 fails earlier, at the external link. The price is an obscure message.

The tests pass with readers on HDF5 1.10.6, 1.12.2, 1.14.6 and 2.0.0. An export of 13,200 wedges by version 0.1.0 was then
resumed, which rewrote no wedge file, and both master files were read with a limit of 1,024 descriptors:

| Reader | One level | Two levels |
|---|---|---|
| h5py on 1.14.6, dataset kept open | Masked images from wedge 1,018 | Error at wedge 1,018 |
| h5py on 1.14.6, dataset reopened for each image | 98 ms an image | 1.5 ms |
| h5py on 2.0.0, the same | 61 ms | 1.6 ms |
| dxtbx 3.26.0 | 94 ms an image | 6.5 ms; 1,200 images from as many files were right, with 6 descriptors open |
| dxtbx 3.26.0, one file absent | Masked image | Error |

The time fell because an open now decodes 104 + 128 mappings instead of 13,200. That makes reopening a practical way to read any run.

## Sources that dxtbx can count

dxtbx 3.30 counts the available images by following each source of `/entry/data/data`, and raises an error for a source in
the master file that is not an external link. The intermediate datasets are such sources.

| Option | Verdict |
|---|---|
| Map the wedge files directly, or through external links | An absent file reads as masked images again (the table above) |
| Move the intermediate datasets to a second file | The same, when that file is absent: copying only the master file is the usual mistake |
| Name the master file itself instead of `.` | A renamed master file reads as masked images throughout |
| A source name that ends in `%%` | **Chosen** |

HDF5 treats a source name as a format string and opens `NAME%`, while `H5Pget_virtual_dsetname` returns `NAME%%`. The first
is a soft link to the intermediate dataset, the second an external link to the same images. This rests on dxtbx taking the
name literally. Up to 128 wedges, each has its own source, so the count sees a deleted file. Above that, wedges share
sources to keep an open cheap, the link leads to the intermediate dataset, and the count is that of the last export. The
first masked frame is left unmapped, because dxtbx counts a file's chunks and would place a hole at the end of its wedge.

## Speed

All figures are from a 32-core VM with one disk, while other jobs ran (load average 18 to 107). The disk's own rate moved
between 1.4 and 3.6 GB/s, so only ratios within a run mean much. h5py holds one lock for all calls, so the jobs are processes.

`experiments/export_direct_io.py` writes and then verifies 8 files of 450 MB, without a cluster. Three rounds; disk 2.63 GB/s:

| Method | Write GB/s | core-s/GB | Read back GB/s | core-s/GB |
|---|---|---|---|---|
| Buffered, one sync at the end | 1.30 to 1.53 | 2.4 to 3.3 | 1.73 to 2.70 | 0.9 to 1.6 |
| Buffered, `POSIX_FADV_DONTNEED` every 32 MiB | **3.08 to 3.21** | 0.7 | 2.02 to 2.28 | 0.7 |
| `O_DIRECT` through an h5py file object | 2.40 to 2.95 | 0.35 | **3.17 to 4.04** | 0.3 |

The guess was that `O_DIRECT` would win both ways. It lost on writes. The product took the two bold entries, until [CPU became the scarcer resource](archiver-cost.md).

Restoring each frame into one reused buffer, instead of joining new `bytes`, cut the read-back CPU from 1.4 to 0.3 core-s/GB
with `O_DIRECT`, and from 1.6 to 0.7 without. For small frames, slicing the remainder dataset instead of `read_direct` cut
the read-back of a 20 kB frame from 86 to 12 µs. The load differed between those two runs: the unchanged write took 34 and 25 µs.

`benchmarks/export.py`, 800 frames of 9 MB in 16 wedges, GB/s:

| Version | Jobs | Read | Disk | Verified copy | Export | Of disk | Of verified copy | core-s/GB |
|---|---|---|---|---|---|---|---|---|
| Buffered read-back, joined `bytes` | 8 | 6.74 | 3.58 | 1.25 | 1.05 | 29% | 84% | 5.0 |
| Final | 8 | 5.30 | 2.19 | 1.32 | 1.04 | 48% | 79% | 3.4 |
| Final | 8 | 5.48 | 1.74 | 1.26 | 0.88 | 50% | 70% | 3.6 |
| Final | 8 | 4.43 | 2.21 | 1.31 | 0.91 | 41% | 69% | 3.2 |
| Final | 16 | 3.74 | 1.36 | 0.90 | 0.69 | 51% | 76% | 4.0 |

End to end, these runs show less CPU for the final version but no higher rate: the versions were not timed alternately,
and the machine was busier for the later ones.

Reading back shares the disk with writing. Even with reads as fast as writes and a source that costs nothing, that caps the
export at half of the write rate; a plain `O_DIRECT` copy with read-back reached 35% to 72% of it. Verifying from the page
cache could come closer to the aim, but would prove nothing about the disk, so it was not built. Not yet measured: a separate
disk for the export, and a run long enough to hide the start of the processes.

A quieter machine changed nothing: 48% to 51% of the disk and 78% to 90% of the verified copy, with 400 frames.

### The cost of a wedge

A wedge of four tiny images took 30 ms, of which 21 ms were CPU. Four changes:

| Change | Effect |
|---|---|
| Copy the sample and instrument groups from a template, instead of creating about 30 datasets in every file | `write_wedge_file` from 15 to 8.7 ms of CPU |
| A child returns the summary of its file, so the parent does not open every file again for the master file | Removes a serial 3.6 ms a wedge, as measured under the profiler |
| A queue of finished futures, instead of `concurrent.futures.wait` on 1,024 for each one that ends | Not measured alone |
| Two jobs a core, because a job waits about 9 ms for the registry and the receivers | 26 to 18 s for the run below |

| Run, alternately | Version 0.1.0, seconds | Now |
|---|---|---|
| 1,500 tiny wedges on 2 cores | 34.5, 39.3, 35.1 | 18.9, 19.1, 21.0 |
| The same without the last change | 30.8, 30.3 | 32.5, 25.7, 26.0 |
| 13,200 tiny wedges on 32 cores, once each | 77 | 55 |
| 16 wedges of twenty 9 MB frames | 4.4, 4.6, 4.7 | 4.7, 4.6, 4.7 |

## Results

A tar file or JSON Lines with base64 would keep the boundaries of arbitrary results, but most results are lines of text,
for which plain concatenation is the file that people want. So the default is concatenation, with the offsets in an index
file. For CrystFEL, a repeated image is refused and not dropped, because nothing says which of its chunks is right. The 70
chunks of CrystFEL's own test stream, committed as 7 wedges in reverse order, were exported byte-identical to the original.
