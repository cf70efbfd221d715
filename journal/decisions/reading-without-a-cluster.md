# One reading interface for a cluster and an archive

Scientists take archives home, where `merge`, `export results` and the library needed a cluster. All timings here are single runs of
`benchmarks/analysis.py` at a load average of 120 to 230.

## The interface

| Option | Outcome |
|---|---|
| A stand-in registry that answers control messages from a directory | Not built. `RunReader` would not change, but `RunStatus` has over 100 fields that a directory does not know, and each would be invented |
| An abstract `ReadableRun`: a source supplies records, and all that follows from them is computed once | Chosen. `ArchivedRun` reads frames and attachments with the code that a cluster's client has for released records |

A batch of results had neither the cursor nor the groups of a result, so the two sources could not agree. New entries record both. That also lets a copy without
any wedge file split light from dark. For earlier entries, the groups come from the metadata columns of the wedge files, and the order is that of the grants.
Those columns store `True` beside numbers as 1, and a list as JSON, so such values get other group names than the worker gave them.

The manifest is the truth about what *should* exist, and the files about what does. It is not always the newer of the two: the archives that 0.2.0 and 0.4.0 wrote for the compatibility tests have
discarded frames that their manifests do not list. So discards are taken from the stubs too.

## The metadata of 1,320,000 frames

| Source | Cost | Outcome |
|---|---|---|
| Whole frames | 11 to 13 ms for each frame of 9 MB, or 4 hours (extrapolated) | The last resort, and the path for frames below 128 KiB |
| The master file | One file | Not used: it is derived, and can be out of date or absent |
| The frame map at the end of each wedge file | 8 s of CPU for the whole table | Chosen for files. It has its own checksum, so neither HDF5 nor the file's trailer is needed |
| A header from one receiver | | Refused: the checksum of a frame covers all of it, so a flipped bit could turn light into dark |
| A header from two receivers, which must agree | 0.21 to 0.28 ms a frame | Chosen for the receivers |

A header is the message with each long byte string replaced. The receiver scans the heads of the CBOR items, so the order of the keys and the number of channels do not matter.
The first threshold was 32 KiB. At 39 kB, headers took 3.2 to 4.2 s for 15,000 frames, and whole frames 1.5 to 1.9 s, so it is now 128 KiB.

One mistake reached the main branch: the scan was in `formats/cbor.py`, which imports `cbor2`. The receivers' free-threaded interpreter does not have that package, and no test that
was run noticed. The scan now has a module of its own, and a test imports the receiver without the package.

## Unknown values

The columns are masked arrays. NumPy ignores the mask of an index, so `numbers[~laser_on]` would take unknown frames for dark. `find_frames` and the nullable types of `to_pandas` do not.

## Merging by label

- A run that stops matching clears the merger, and the others are read again. Subtracting it would need its results, which are gone if it was deleted.
- A value that comes after its result moves only that wedge's crystals, because a timing system can lag every result, and a restart each time would be quadratic.
- A reprocessed run inherits its source's labels. Choosing the newer one would be a guess, so the pair is refused, and `--exclude` decides.
- Three checks compared every pair of runs. Runs are now indexed by frame set and by the checksum of frame 0, and only the extreme cells are compared.
- On the cluster, 10,000 runs then still had not finished after 7 minutes: each took five serial calls of 4 to 25 ms. With 32 concurrent polls and one call fewer, they took 145 s.

## A range that ends far past the run

`iter_frames(range(18, 10**12))` asked the registry for each page of 50,000 numbers up to 2^28, which took 59 s here. A page now names the next saved frame, and the call takes 0.04 to 0.06 s.
The page omits that number while a sender may have acknowledged frames that it has not reported.
