# Pixel chunks carry a checksum that HDF5 verifies

## The problem

Only wedgeline verified the frames of a wedge file. h5py, DIALS and CrystFEL returned a flipped bit as wrong pixels, and LZ4 has no checksum of its own.

## The filter alone is not enough

HDF5's Fletcher-32 filter covers a chunk. By default h5py writes the oldest file format, in which the data type, the chunk addresses and each chunk's filter mask have no
checksum. One bit there swaps the byte order, returns another image, or turns the filter off. So every file now has the structures of HDF5 1.10, whose superblock,
object headers and chunk indexes have checksums. Small numeric fields, such as the saturation value and the wavelength, are stored in their object headers.
Only the global heap has none. It holds text, and the mappings of virtual datasets, which have a checksum of their own.

`experiments/flipped_bits.py` flips one random bit of every nth byte, unused padding aside, in a file of three images. It compares the pixels and the mask that a reader gets.
Each cell has the flips, and how many of them gave wrong pixels or a wrong mask:

| Reader | HDF5 | Format 1, bslz4 | Format 1, uncompressed | Format 2, bslz4 | Format 2, uncompressed | Master file | Link files |
|---|---|---|---|---|---|---|---|
| h5py 3.16 | 2.0.0 | 4,825: 188 | 5,897: 1,331 | 20,772: 0 | 28,330: 0 | 9,334: 0 | 237: 0 |
| CrystFEL 0.13, `image_read` | 1.10.8 | 4,825: 190 | 5,897: 1,335 | 20,772: 0 | 28,330: 0 | 9,334: 0, but see below | 158: 0 |
| dxtbx of DIALS 3.26 | 1.14 | 555: 24 | 678: 155 | 512: 0 | 697: 0 | | |

The format 2 columns of h5py and CrystFEL cover every used byte. In the master file, 15 flips crashed or hung h5py: HDF5 decodes a virtual dataset's mappings before it checks them.
dxtbx opens files for SWMR reading, in which HDF5 retries a structure that fails its checksum. So 242 of its 697 flips in format 2 gave no answer within a
second, and one that was left alone had none after five minutes. That follows from any structure with a checksum, and is better than a wrong pixel. A worker's attempt timeout ends it.

**Open: a damaged master file under HDF5 1.x.** 937 of CrystFEL's 9,334 flips in the master file gave other images. In a second sweep that classified them, all 255 of 2,559 were wholly masked images.
HDF5 1.x takes any failure to look up a source of a virtual dataset for an absent source, and returns the fill value. The two-level dataset turns that into an error for
wedge files, by an inner type that cannot be converted, but the outer level must have the real type. An undefined fill value would return uninitialized memory instead. HDF5 2 reports the error.
The master file is derived, so an archiver or `wedgeline migrate` replaces it. Wedge files and link files, which results name, are not affected.

## Computing it

The stored bytes become the chunk without passing the filters, so wedgeline appends the checksum itself. Medians in microseconds, from `experiments/fletcher32.py`:

| Method | 5 kB | 100 kB | 1 MB | 9 MB |
|---|---|---|---|---|
| A copy, for comparison | 1 | 6 | 97 | 1,140 |
| XXH3, for comparison | 1 | 5 | 47 | 1,017 |
| HDF5's filter, through a file in memory | 570 | 770 | 3,309 | 26,195 |
| `cumsum` of the words | 18 | 212 | 5,592 | 28,417 |
| A matrix product in floating point, sums only | 10 | 31 | 525 | 10,771 |
| Sums of rows and of columns, sums only | 9 | 41 | 345 | 3,882 |
| **Columns of 65,535 words, whole checksum** | 11 | 85 | 417 | 2,591 |

A word's weight repeats after 65,535 words, so one pass of column sums suffices. That is 3.5 GB/s, 2.3 times the time of a copy, and not memory speed: NumPy widens
the words through a buffer. Sums of 32-bit words (2,439), two wrapping sums without widening (2,383) and `einsum` (2,854) were within 13% of the plain form (2,729) in a second run.
A compiled loop would be faster, but none of the dependencies offers one.

CPU milliseconds for each image of 9 MB, as the range of six runs on a loaded host:

| Step | bslz4 (1.4 MB), format 1 | Format 2 | Uncompressed, format 1 | Format 2 |
|---|---|---|---|---|
| Write | 8.9 to 10.8 | 10.4 to 11.7 | 7.3 to 9.0 | 13.5 to 14.7 |
| Verify | 0.7 to 0.8 | 1.2 to 1.3 | 2.7 to 3.6 | 4.7 to 6.2 |
| Read with h5py | 8.7 to 10.8 | 10.4 to 11.4 | 2.4 to 2.9 | 6.4 to 9.0 |

Opaque frames cost nothing more. A read of frames by wedgeline skips the Fletcher-32, because each frame has its own checksum. Covering the 4 bytes by the file's
trailer would have saved the verification's pass too, but it costs a seek for each image, and would not catch a draft whose worker computed them wrongly.

## The cost of checksummed structures, and the second index

In format 1, a flipped bit in a row of the index or of the chunk B-tree cost one frame. Now HDF5 refuses the whole structure, which would cost all frames of the file,
although their bytes are intact. So a map of each frame's byte ranges, with the stubs, follows the HDF5 data. It is read only if the file's trailer does not match.
With it, no flipped bit outside a frame costs a record, not even one in the superblock, which format 1 did not survive. It also made the child process unnecessary in
which a damaged file was tried first.

HDF5 1.10 gives a chunk's size one byte more than the uncompressed size needs. A chunk with that much trailing garbage is therefore compressed again, and its frame is stored whole.
