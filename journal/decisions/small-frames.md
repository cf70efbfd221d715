# Small frames

## The problem

The baseline sent 13,000 to 23,000 frames/s of 20 kB from one process, no better than SeaweedFS with 18. The disk allowed more
than twice that. The sender spent 40 to 50 µs on each frame.

## Each change by itself

One run each, in this order, on a busy machine.

| Change | Frames/s |
|---|---|
| Baseline | 19,500 |
| Futures that share one condition and are resolved in bulk. A standard one is ten objects for the garbage collector | 25,200 |
| A short path through `send_frame`, a plain lock instead of a `Condition`, callbacks without `__getattr__` | 31,800 |
| Stripes of 256 frames instead of 64, so a quarter of the GIL handovers | 40,900 |
| One callback object in the detector instead of one for each frame | 41,200 to 42,500: within the noise |
| Raising the garbage collector's threshold. Not kept: a library must not change it for its host | 42,500 to 45,300 |

The first four together, alternately with the baseline commit on an idle VM: 19,800, 23,200 and 20,500 against 46,800 and 43,500.
The third run of the new version was lost to a hang in another benchmark of the same command.

## Stripe size and batch delay

`python -m experiments.data_path batching`, three alternating runs.

| | Peak frames/s | Median latency at 5,000/s, ms | At 100/s, ms |
|---|---|---|---|
| Stripe of 8 | 17,100, 15,200, 18,100 | 4.1 to 5.3 | 3.4 to 3.9 |
| Stripe of 64 | 35,500, 35,000, 43,700 | 6.4 to 7.9 | 3.4 to 4.1 |
| Stripe of 256, delay 4 ms (default) | 43,600, 43,700, 51,100 | 6.6 to 7.6 | 3.2 to 4.0 |
| Stripe of 256, delay 1 ms | 43,000, 40,200, 45,800 | 4.5 to 6.3 | 3.3 to 4.0 |

A frame is sent at once when nothing is in flight, so large stripes cost nothing at low rates. A delay of 1 ms saves 1 to 2 ms at
medium rates and costs about 7% of the peak. The peak matters more, so 4 ms stays.

xxhash 4.1 keeps the GIL for inputs below 64 KiB. Beside a busy thread, a checksum of 60 kB took 1.5 µs and one of 70 kB took
214 µs. Frames just above that size therefore pay a GIL handover each.

## Where the limit is now

At about 48,000 frames/s the disk is at 85 to 90% of its roofline. Frames of a few kB are limited by the sender's Python time.
