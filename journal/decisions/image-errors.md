# An image error must fail the attempt

## The problem

With `--peaks=cxi` and no peak list, `indexamajig` logs "Peak search failed", writes `hit = 0` for every image and exits with 0. The worker
required only one chunk for each frame, so these frames became non-hits, which a stage skips and `archive --keep hits` may discard.

## Every path, from the source

CrystFEL 0.13.0-135 (`process_image.c`, `image.c`, `image-hdf5.c`, `peaks.c`, `peakfinder8.c`, `filters.c`, `im-sandbox.c`):

| Error | Chunk | What catches it |
|---|---|---|
| The pixels, a mask, the wavelength or the camera length cannot be read, a wrong Fletcher-32 included | None | The missing chunk. The log gives the cause |
| A worker process crashes or hangs, or `chdir` fails | None | The missing chunk |
| Any peak search returns no list: no stored list, no memory, no peakfinder9 support | `hit = 0`, `num_peaks = 0` | The log |
| A stored peak is on no panel | It lacks that peak, so it may be a non-hit | The log |
| The saturation map cannot be read; the return value is ignored | Ordinary | The log |
| An allocation fails in a filter, for a crystal or in integration | It lacks that step | The log |
| The stream cannot be written | Absent or broken | The parser, and the log |
| Over 10,000 peaks on a panel, reflections that cannot be integrated, a header of `--copy-header` that is absent | Ordinary | Nothing. None makes a non-hit, and no retry would change it |

DIALS 3.26 (`stills_process.py`) records the last event of each image. Only `not_enough_spots` and `too_many_spots` make a non-hit, and both follow a spot
finding that returned. Every exception up to there has its own event or leaves none, and the worker's list of accepted events already refused those. A test with
the real program and a corrupt chunk now shows it. An exception in indexing, refinement or integration leaves a hit, so no frame is lost. DIALS gives a
`MemoryError` there the same event as an image that cannot be indexed, so the two are counted alike.

## Options

| Option | Verdict |
|---|---|
| Search the last 800 bytes of the standard error | One failed image among 100 scrolls out of it, and `2>&1` moves it |
| Refuse a stream in which no image has a peak | Dark frames are like that, and one failed image among good ones passes |
| Fail on any line with "error" or "failed" | CrystFEL prints harmless ones, such as "Radius determination failed" |
| Search every line of both streams for the messages above | **Chosen** |

## A log that the worker never gets

`image_feature_count` returns 0 for a missing list, so the chunk of a failed search equals that of a blank image. If a wrapper redirects the log, the two
executions give the worker the same bytes and exit status, and no rule can accept one and refuse the other. But the line "Final: N images processed" proves that the log arrived. A stream from CrystFEL
with a non-hit and without that line is therefore stored as not complete, and makes no frame a non-hit. Refusing it would have stopped wrappers that have always kept the log in a file.

The first rule asked for the log only if an image had no peak, because a peak proves that the search returned a list. That was wrong, as the table above already showed: an image whose stored peaks
were dropped can keep a few, and become a non-hit. An independent review found it. The worker knows that it lacks the log, so it must not vouch for any non-hit.

Two limits remain. A wrapper that filters the errors out and passes the last line on gives the bytes of an execution without errors, so it must not filter the log. And the messages are those of CrystFEL 0.13.
`test_failed_peak_search_of_crystfel_gives_no_non_hit` runs the real program, and would show the last.

## Reflection tables

DIALS also writes its tables as HDF5, or gzipped as `.refl.gz`. Forcing MessagePack through the environment would not reach a container, and converting in the worker would
need DIALS's encoding of shoeboxes. So a table is stored as written, and one module reads all three. It was tried with DIALS 3.26 and its switches; no later version was available.
