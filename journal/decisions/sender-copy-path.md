# The sender's cost for each byte and each frame

All figures on this page come from a 32-core VM with a load average of 25 to 100 from other jobs. Compare only
within a row.

## Passes over memory

| Payload | Before | Now |
|---|---|---|
| `bytes` | Checksum, copy into the socket | The same |
| A mutable array | Copy under the GIL into new pages, checksum, copy into the socket | Copy without the GIL into the pool, checksum, `sendfile` |
| `allocate_frame` | | Checksum, `sendfile` |

The checksum is a seventh of the sender's profile, so checksumming in pieces during the copy was not built.

A pooled buffer is freed by its reference count, not by a call. A view that the caller keeps then never aliases another frame, and an
unsent buffer cannot leak. Holding a buffer until a stalled receiver answers was rejected: the checksum is fixed before the first send, so a
late copy with other bytes is refused, as it already was with `copy=False`.

The first version called `os.memfd_create`, which conda-forge's Python lacks. Only the free-threaded trial showed that.

## Each change by itself

| Change | Before | After |
|---|---|---|
| `sendfile` instead of `sendall`, one stream, core-s/GB | 0.33, 0.30 | 0.21, 0.18 |
| Huge pages by `MADV_COLLAPSE`, the same | 0.21, 0.18 | 0.14, 0.13 |
| Huge pages, first touch, GB/s | 1.2 | 9.1; 0.27 in another run, probably on memory that the host had taken back |
| One thread reads all replies; calls that cannot block keep the GIL. Context switches for each 9 MB frame | 19, 20, 19 | 11, 10, 10 |
| The same, frames/s | 313, 347, 385 | 358, 395, 399 |
| The same with stripes of 8, 1 MB frames/s | 1,160, 820, 1,070 | 1,720, 1,820, 2,200 |
| Two or three times the credit; two streams instead of three | | No gain above the noise. Not kept |

**The longer stripes were taken back.** On separate machines with capped links, at 90% load with a receiver lost, stripes of 4 frames of
1.1 MB raised the median acknowledgment from 0.16 s to 0.35 to 0.42 s. The backlog grew to 87 to 96 wedges instead of 19 to 54, and repair
never ended. Frames from 512 KiB on have a stripe each again, so 1 MB frames cost a batch each.

The wrong guess was that large frames are limited by memory traffic alone. With the copy gone, the sender reached 10 GB/s where a
probe without replies reached 18. Wake-ups were a fifth of its profile, and a thread that wakes another holds the GIL meanwhile.

Small frames were changed in one step: lazy futures, one call for each stripe in `send_frames`, a short path for consecutive frames
in `send_frame`, and one `struct.pack` for each table. The first version sent a stripe frame by frame whenever the buffer was full, which at
the peak is always.

## Free-threaded CPython

The sender ran unchanged on conda-forge's 3.14.7 against receivers on 3.11. msgspec, xxhash and pyroaring all leave the GIL off.
One bitmap was read without a lock, which only the GIL made safe; the callers' side now has its own copy. The test suite was not run on it.

| Frames/s, discarding store, three alternating runs | 3.11 | 3.14 without the GIL |
|---|---|---|
| 9 MB, pooled | 358, 395, 399 | 658, 868, 452 |
| 1 MB, with stripes of 8 | 1,720, 1,820, 2,200 | 5,390, 5,640, 3,590 |
| 2 kB, `send_frame` | 167,000, 182,000, 197,000 | 365,000, 434,000, 490,000 |
| 2 kB, `send_frames`, at a quieter time | 500,000, 557,000, 603,000 | 730,000, 728,000, 780,000. With the GIL on: 522,000 to 568,000 |

So on a busy host the GIL still limits every size. Partitioned senders in several processes avoid it on 3.11.

## Against commit 0490d7a

`python -m benchmarks.sender_cost`, alternately. No quiet machine was available, so only the CPU costs are informative.

| 9 MB frames, two runs | GB/s before | GB/s now | Sender core-s/GB before | Now |
|---|---|---|---|---|
| `bytes` | 4.8, 6.9 | 3.8, 5.2 | 0.41, 0.50 | 0.48, 0.36 |
| `bytes`, three runs at a load average of 140 | 1.9, 1.2, 1.9 | 1.8, 1.4, 1.7 | 0.47, 0.49, 0.41 | 0.42, 0.48, 0.39 |
| Arrays | 1.5, 2.7 | 2.0, 1.7 | 0.84, 0.85 | 0.57, 0.56 |
| Pooled | | 5.2, 4.5 | | 0.27, 0.25 |
| A plain `sendfile` probe of the same path | | 5.3, 4.9 | | 0.28, 0.27 |

`bytes` gained nothing, and were slower in four pairs of five. That needs a repeat on a quiet machine.

On a separate VM with a contended host, synced 2 kB frames went from 132,000, 57,000 and 34,000 a second to 274,000, 234,000 and 277,000
with `send_frames`. With `send_frame` they went from 133,000, 59,000 and 31,000 to 90,000, 87,000 and 123,000. Only the first old run had
the host to itself.
