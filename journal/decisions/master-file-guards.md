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

## Cost

`experiments/master_file_open.py`, 13,200 wedges, CPU time on a loaded host. A read reopens the dataset, as dxtbx does.

| Run | Write, before | After | Read on HDF5 1.14.6, before | After | On 2.0.0, before | After |
|---|---|---|---|---|---|---|
| Every wedge has a file | 1.12 s | 1.13 s | 2.1 ms | 3.8 ms | 1.2 ms | 1.7 ms |
| Every second wedge has one | 2.13 s | 0.91 s | 62.9 ms | 4.1 ms | 30.3 ms | 2.1 ms |

The layout's version is part of the master file's source checksum, so an archiver, an export or `wedgeline migrate` replaces a master file of 0.4.0.
