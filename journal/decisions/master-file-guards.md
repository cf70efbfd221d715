# Each source of the master file has a guard

## The problem

HDF5 1.x discards every error of opening a source of a virtual dataset, and returns the fill value. For wedge files, [an intermediate dataset](export.md#an-error-instead-of-the-fill-value)
turns that into an error. But the intermediate dataset is itself a source. A flipped bit in its object header, in its mappings, or in a group on its path made its images read as masked.

The first guess was that these bytes lack a checksum. Nearly all of them have one, and it fails as it should: HDF5 then discards that error too. More checksums cannot help.

## Options

| Option | Verdict |
|---|---|
| Newer library version bounds | The file already has checksummed object headers and link storage |
| An outer fill value that fails | The outer dataset needs the real type, and HDF5's conversions from an integer type cannot fail. An undefined fill value returns uninitialized memory |
| External links `data_000001` and so on, as DECTRIS writes | Not built. `/entry/data/data` would be gone, and dxtbx follows such links only for an EIGER firmware version |
| Map the wedge files directly | An absent file reads as masked again, and an open takes 60 to 98 ms |
| Embed the intermediate datasets in the outer dataset's checksummed header | Not built. It needs edited bytes and overlapping structures, which any tool that changes the file would break |
| Map each frame twice, through independent paths | Not built. Each read would decompress its image twice |
| **Map each frame a second time, to a guard that opens the intermediate dataset and writes nothing** | Chosen |

A guard is a virtual dataset with a fill value that cannot be converted. It maps the second half of its intermediate dataset, which maps a dataset without storage and with the fill time
"never". Reading that leaves the buffer unchanged, so the order in which HDF5 reads overlapping mappings does not matter.

Two details came from reading how HDF5 works, not from the sweeps:

- HDF5 writes the fill value only if the mappings of a read have fewer elements than the read. With guards, a read of one present and one unmapped frame would get no fill value.
  So masked frames are mapped too, to a dataset that has only a fill value. That also lets an intermediate dataset span the holes of a sparse run.
- A global heap collection has no checksum; only each mapping list has. One flipped size or index can hide several lists, or exchange those of two channels. So the file is reopened
  between the intermediate datasets and the guards of each channel, which starts a new collection.

## A lookup that fails only once

The first version had its intermediate datasets in `/entry/frames/sources`. Flipping every used bit gave no wrong pixel on HDF5 1.14.6, and we took that for proof.
CrystFEL, on 1.10.8, then returned uninitialized memory, which is worse than the masked images before. All sampled cases were in continuation chunks of `/entry/frames`. That version
fails the first lookup through such a header, and lets the second succeed. So the outer dataset missed its source, the guard found it, and nothing wrote to the buffer.

The sources are now in `/sources`, and no header on their path has a continuation chunk, which a test checks. h5py cannot set a group's thresholds for link storage, so nine padding links move the links out of the header.

The first sweep could have missed this on any version: h5py zeroes its buffer, the first image that was read had only zeros, and the file stayed open. It now reopens the file for each read, and fills the buffer first.

## Flipped bits

A master file of two channels, two wedge files and a masked wedge between them. `tests/support/flip_master_bits.py` reads with h5py, and `experiments/flipped_bits.py`, restricted to the master file, with the others.
"Hang" is no answer within 1 to 2 s, on a loaded host.

| Layout | Reader | Flips | **Wrong** | Error | Right | Crash | Hang |
|---|---|---|---|---|---|---|---|
| 0.4.0 | h5py on 1.14.6, first sweep | 1,055 | **318** | 249 | 483 | 3 | 2 |
| 0.4.0 | CrystFEL 0.13 on 1.10.8 | 2,005 | **260** | 342 | 1,400 | 3 | 0 |
| First version | h5py on 1.14.6, first sweep, every used bit | 183,560 | 0 | 82,691 | 98,861 | 1,750 | 258 |
| First version | CrystFEL | 2,880 | **61** | 688 | 2,113 | 9 | 9 |
| First version | dxtbx 3.26 | 474 | 0 | 62 | 204 | 2 | 206 |
| Final | h5py on 1.14.6 | 3,778 | 0 | 1,337 | 2,416 | 22 | 3 |
| Final | CrystFEL, one bit of every third byte | 10,541 | 0 | 2,770 | 7,704 | 45 | 22 |

The final layout was sampled, not swept exhaustively. The crashes are those of 0.4.0: HDF5 decodes a list of mappings before it verifies its checksum. The lists of gaps and all text still have no checksum that HDF5 verifies.

## No layout removes the hang of DIALS

dxtbx reads every NXmx file with `swmr=True` (`FormatNXmx._start`). HDF5 then takes a failed checksum for a concurrent write, and retries. 62 of 142 flips in a wedge file gave no answer within 2 s through `ExperimentListFactory`.
One flipped bit in an object header gave an error without SWMR, and no answer within 4 s with it, for superblock versions 2 and 3, on HDF5 1.14.6 and 2.0.0.
A second reading repeated that with superblock version 0, which predates SWMR, on 1.14.6, by flipping the byte order of a dataset's type. With a checksummed object header the SWMR read gave no answer
within 6 s. Without one, both modes returned byte-swapped pixels, which the chunk's Fletcher-32 cannot notice.
The number of attempts is a property of the reader's file access list, which a file cannot set. So a structure either has a checksum and hangs dxtbx, or has none and
[gives wrong pixels](pixel-checksums.md). The hang is the lesser fault. In a worker, the attempt timeout ends it.

While we tried the remedy, `wedgeline migrate` turned out to mask the frames of a wedge file with damaged metadata, and to exit with 0. It now names the file, and exits with 3.

## Cost

`experiments/master_file_open.py`, 13,200 wedges, CPU time on a loaded host, one run each, with the first version. A read reopens the dataset, as dxtbx does.

| Run | Write, before | After | Read on HDF5 1.14.6, before | After | On 2.0.0, before | After |
|---|---|---|---|---|---|---|
| Every wedge has a file | 1.12 s | 1.13 s | 2.1 ms | 3.8 ms | 1.2 ms | 1.7 ms |
| Every second wedge has one | 2.13 s | 0.91 s | 62.9 ms | 4.1 ms | 30.3 ms | 2.1 ms |

The layout's version is part of the master file's source checksum, so an archiver, an export or `wedgeline migrate` replaces a master file of 0.4.0.
