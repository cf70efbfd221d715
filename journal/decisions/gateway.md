# Gateway

A detector neither waits nor resends, its messages can arrive out of order around `start` and `end`, and a finished run
accepts no frame past its frame count. All timings are from a shared 32-core VM at a load average of 30 to 110, where two
runs of the same code differed by up to 50%.

## Parsing without a copy

| Per image message | 20 kB | 9 MB |
|---|---|---|
| `cbor2.loads`, which copies byte strings | 5.7 µs | 701 µs |
| Our reader, which returns views | 46 µs | 46 µs |
| A regular expression compiled from the first image of the series | 2.2 µs | 2.1 µs |

The reader alone would cap the gateway near 20,000 frames/s, so it runs only for the first image and for any message that
does not match. Comparing a fixed prefix would be simpler than the expression, but would store a truncated message, whose
wedge then fails for ever. The gateway does not check the pixel encoding: an unknown compression is still data.

`dectris-compression` has no wheel for this platform, so decoding goes through hdf5plugin and an in-memory HDF5 file: 90 ms
for the real 16 Mpixel image. The block sizes are checked against the chunk's length first.

## One budget

ZeroMQ's high-water mark counts messages. The first version started it at 1 and raised it once the image size was known.
The integration tests then hung after a few images, with no error. Reduced to two sockets on libzmq 4.3.5, raising `rcvhwm`
from 1 to 64 on a live connection stalled it in 10 of 10 trials, against 0 of 10 without the change. The mark is now fixed
from the buffer size, and the queue is charged to the budget at the largest image seen.

The budget is released by each frame's acknowledgment, so the sender needs no share of its own. With a 32 MiB buffer and
524 MB offered during an outage, the peak memory of the process grows by less than 48 MiB, which a test checks.

Buffered frames have no timeout. Failing a frame would free space only for another frame that cannot be saved either.

## The frame count, and frames after the finish

| Option | Why not |
|---|---|
| Finish at the armed count | Every early stop becomes a gap, and the last wedge is never processed |
| Never finish on silence | The short last wedge is never released |
| A continuation run numbered by `image_id` | It starts with a false gap, which also blocks its first wedge |

So a run is finished at the highest image that arrived, dropped ones included, with expected against saved in the reason,
and a continuation run counts from 0 and records `first_image_id`. Closed series are not remembered in the process: a late
image looks its runs up in the registry's metadata, so a late image and a restart take the same path. Diamond's simulator
repeats its ids after a restart, so a run is continued only if the image agrees with the saved ones in bytes or `series_date`.

The silence timeout starts at the first image. Otherwise a detector that is armed long before its trigger would leave an
empty run under the expected name, and its data in a continuation.

## Small frames: the goal of 90% is missed

Large frames reach the lower of bare ZeroMQ and the sender. At 20 kB the gateway reaches 53 to 70% in the benchmark, and
reached 42 to 49% of bare ZeroMQ in three later pairs with discarding receivers. Per frame, with
discarding receivers, bare ZeroMQ took 26 µs of CPU, the sender 19 µs, and the gateway 65 to 75 µs. Every `recv` releases the
GIL, which the writer and the sender's threads then take.

| Change, each alone | Frames/s without | With | CPU per frame | Kept |
|---|---|---|---|---|
| The reader waits while the writer passes a batch to the sender | 11,400 and 8,500 | 19,400 and 12,700 | Unchanged | Yes |
| A ZeroMQ queue of 1,000 instead of 64 | 19,400 and 12,700 | 19,800 and 11,100 | 73 to 59 µs | No: 9 GB with large frames |
| No garbage collection | 19,400 | 17,300 | 74 to 63 µs | No |
| `mallopt` against heap trimming | 17,300 and 18,300 | 22,800 and 17,900 | 70 to 65 µs | No: within the noise |
| One completion callback per 1 MiB instead of per frame | 17,300 and 18,300 | 23,600 and 17,400 | 70 to 68 µs | No: within the noise |

A second series of trials ran at a load average of 7 to 19, with discarding receivers and 50,000 frames. Bare ZeroMQ took
44,000 frames/s, and the sender alone 83,000 to 89,000. The unchanged gateway varied from 14,000 to 22,600.

| Change | Frames/s without | With | Kept |
|---|---|---|---|
| A view instead of a copy of each 20 kB message | 21,900 | 19,600 | No |
| No wait for the writer | 21,900 | 22,500 | No: within the noise |
| Batches of 64 messages instead of 256 | 21,900 | 20,600 | No |
| A queue of 1,000 with `mallopt` | 21,500, 22,600, 20,600 | 27,300, 28,300, 27,700 | No: that queue breaks the memory budget |
| Batches of 1,024 messages and 32 MiB | 19,000, 17,100, 19,700 | 20,200, 18,200, 21,600 | No: see below |
| Those batches, and one completion callback per 64 frames | 19,000, 17,100, 19,700 | 19,700, 22,400, 24,000 | No: one stalled frame would hold the budget of 63 saved ones |
| ZeroMQ's wire protocol, read from a plain socket (a prototype of 30 lines) | 22,600, 20,600 | 30,200, 27,500 | No: 65% of bare ZeroMQ does not pay for owning that protocol |

The larger batches won all of eight such pairs, so they were built. In the benchmark itself, alternately, they gave 24,000,
18,000 and 20,700 frames/s against 18,200, 23,300 and 20,200, and with 9 MB frames 79% to 90% of bare ZeroMQ against 92% to 95%
(three runs each, not alternated). They were removed again.

The guess was that one step dominates. A profile of the thread that holds the GIL is flat: the largest entry is `recv` with
16%, and the completion callbacks together have about 12%. The process needs about 37 µs of user time per frame, nearly all
under the GIL, and 90% of bare ZeroMQ allows 25 µs. Reaching it would take a second process, or a sender that accepts
batches of frames with one future.

## The parser against the Stream V2 specification

`formats/stream_v2.py` was compared with DECTRIS's Stream V2 and compression tag documents and its decompression library.

| Fault | Effect |
|---|---|
| Integers of the start message could be negative; the specification's are unsigned | A `saturation_value` of -2^64 stopped every export of the run with a `TypeError` |
| A CBOR `true` passed as an integer | It was image 1, or a `TypeError` as a dimension |
| One malformed channel discarded a whole map | The other channels lost their pixel mask, flat field or threshold |
| A block size from 1 GiB to 2 GiB was refused, though it is only an upper bound | The image was stored, but could not be decoded |

Blocks that decompress to too few bytes were already errors in both filters. Left as they are: big-endian arrays, pixels in
an indefinite-length byte string, and the library's `bszstd` and `trpx`, which the specification does not list. Such images are
stored and exported byte for byte, and are masked and listed in the master file.
