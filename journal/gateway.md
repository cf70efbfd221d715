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

These should be repeated on an idle machine. Not tried: reading ZeroMQ's wire protocol from a plain socket,
which would receive many messages per system call and bound the queue in bytes, at the price of owning that protocol.
