# The hit finder tests each peak against rays, and needs no geometry

## The problem

The example hit finder in NumPy took 53 to 76 ms for a 4M frame, so 1,100 frames/s needed 60 to 80 cores. OM's peakfinder8 takes 21 ms in its fast mode.
The aim was a fifth of that, with 99% of its hits and under 0.5% false ones. Stages and `--keep hits` rest on the answer, so a missed hit is a lost frame.

The roofline is one read of the pixels: 0.39 ms for 8.4 MB on the benchmark's AVX2 host. Decoding takes 1.1 ms more.

## No radial background

peakfinder8 and our first prototype (3.1 ms) take the background from rings around the beam. We did not, for three reasons that we did not measure. Many runs have no geometry. A wrong beam center, which
`run reprocess` exists to correct, would already have cost frames by then. And a ring index for each pixel doubles the bytes to read. A local background has to reject powder rings in another way, and that was most of the work.

## The algorithm

It was tuned on the modelled seeds 0 to 599, which have 330 blanks and 163 frames with 10 true peaks by peakfinder8, and on 14 real images with their thinned copies, which have 45 hits of peakfinder8.
The first row used seeds 0 to 399. Each row is one run.

| Variant | Blanks that are hits | Missed, modelled | Missed, real |
|---|---|---|---|
| 1. Two pixels above `3.25 sigma + 3.25² / 4`. The background is the brightest of 32 lines through the peak, each as bright as its darker half | 51 of 211 | | 2 of 85 |
| 2. The brightest of 64 rays, each as bright as the darker of two segments | 0 | 7 | 3 |
| 3. Also wide peaks, by the sum of the eight neighbors | 0 | 6 | 2 |
| 3 with 32 rays | 3 | 5 | 1 |
| 3 without the factor of 1.5 on a ray's excess | 3 | 4 | 1 |
| 3 with the mean of the whole ray, and a factor of 1.25 | 0 | 5 | 3 |
| 4. Three segments | 0 | 5 | 1 |
| 4 at 2.75 sigma | 0 | 0 | 0 |
| 4 at 2.5 sigma | 20 | 0 | 0 |
| 5. The sum of the two pixels above `5 sigma + 5² / 6`, and the neighbor alone at 0.6 of that | 0 | 5 | 1 |
| 5 with the neighbor at 0.55 | 0 | 0 | 1 |
| 5 with four segments | 0 | 0 | 0 |
| **6. Four segments, and the neighbor at 0.55** | 0 | 0 | 0 |

- **Lines were a wrong guess.** A ring continues on both sides of a pixel, and a neighboring spot lies on one, so the darker half seemed right. But a ring *ends* where it enters a shadow, and at the edge of a shadow
  no line has two lit halves. Every one of the 51 false hits had a shadow. Rays remove both cases, and segments keep a neighboring spot from counting.
- **One threshold for both pixels has a narrow range.** Variant 4 works at 2.75 and fails at 2.5, and its term `z² / 4` from the square-root transform is stricter on a faint background than on a bright one.
  The Cornish-Fisher term `z² / 6` on the sum gives at most 0.5 false peaks in a flat 4M frame at each of 0.02, 0.3, 1, 3, 10, 100 and 3,000 photons, and with Gaussian noise (two frames each). `min_snr` then means what a user expects.
- **The variance comes from differences** of pixels two rows apart. That takes one pass, has no cancellation in 32-bit floats under a large offset, and ignores gradients. We did not measure the plain variance against it.

The algorithm was then fixed, and run once on 4,000 other seeds and 41 other real images. [The benchmarks](../../benchmarks/README.md#hit-finding) have the result. The tuning set had `APS_24IDC-pilatus`, `DLS_I02`, `DLS_I04-grid`,
`ESRF_ID29`, `SLS_X06SA-pilatus6m`, `centroid_0001` and `0002`, `dials-190_01`, `protk_2_0600`, `merlin0047_17000`, and `thau_3_2_0001`, `0005`, `0015` and `0018`. So 28 of the 41 share a sample with a tuning image.

Known weaknesses:

| Case | Measurement |
|---|---|
| Dense spots | Of 144 spots with Wilson intensities on a square lattice, it finds 25, 53, 66, 116 and 129 at spacings of 4, 5, 6, 8 and 12 pixels. peakfinder8 finds 100 to 122. With equal intensities it finds 0 and 4 at the first two |
| CCDs | On 32 real images of CCDs and image plates, it finds up to six times as many peaks as peakfinder8, which had only a guessed beam center. Correlated noise probably makes many of them false, which errs towards hits |
| Unmasked hot pixels | Noise beside one makes a peak. The held-out blanks had 0.8 false peaks on average and 9 at most, so a 16M detector with that density of hot pixels would have false hits |

## Cold pixels

An independent test found a missed hit that neither set had: with 0.2% of the pixels unmasked and strongly negative, 40 spots of 200 photons gave 3 to 10 peaks. A JUNGFRAU pixel in the wrong gain
stage converts to such a count. Only pixels *above* the threshold were left out of the noise, so one cold pixel raised the noise of its whole tile.

A lower limit on the pixels was rejected without a trial, because it would remove the dark half of a tile at a shadow's edge. Instead the measurement omits each pair whose difference is significant, which also covers a dead
pixel at 0 under an offset. Every count of hits in the benchmark's table stayed the same, on the 4,000 modelled frames and on the 41 real ones with their thinned copies. Two alternating runs on a loaded Zen 5 VM
had minima of 0.48 and 0.53 ms before, and 0.58 and 0.56 ms after. The figures of the idle AVX2 host predate this change.

The same test found that a spot with a saturated center counts as 3 to 7 peaks, on the rim of its invalid pixels. That erred towards hits.

| Option | Verdict |
|---|---|
| Treat a saturated pixel as valid and bright | Not built. Gaps and lost packets have the same marker values, so each would become a ridge that hides the peaks beside it |
| Merge the maxima that are within a distance of each other and touch an invalid pixel | Not built. Two real spots beside a gap would count once, which errs towards a lost frame |
| Merge the maxima that touch one *enclosed* region of values above the valid range | Chosen. A gap or a lost packet is never enclosed. It runs after the kernel, and only a peak on such a rim costs more than one vectorized lookup |

An independent test then found the opposite error, a missed hit: of 14 spots with a sigma of 0.3 pixels in 8 bits, 6 were peaks once they saturated. The one bright pixel that remained looked like a hot pixel.
The kernel now marks a value above the valid range with a NaN of its own, and a maximum beside it needs no second pixel. That gives 12 to 14 of those spots. With a sigma of 0.2 it gives 8 to 13, because some have no bright pixel left. Counting every enclosed region as a peak was rejected, because a detector that applies its
mask without sending it has thousands of such dead pixels. The lower threshold of a neighbor was rejected too: by a rough calculation, noise along unmasked gaps would then give tens of false peaks.
The comparison with peakfinder8 was not repeated after this change, which can only add peaks. On the real EIGER image without diffraction, whose mask is absent, it adds one false peak to two: a hot pixel beside a dead one.

The same test timed the first flood fill, which was plain Python. It now fills all regions together, with one integer for each row. CPU time for a 4M frame with decoding, best of four, on a loaded VM and not alternated:

| Frame | Python | NumPy |
|---|---|---|
| Blank, which shows the difference in load | 2.9 ms | 2.1 ms |
| 100 saturated spots | 10.2 ms | 5.3 ms |
| The same with a sigma of 3 pixels | 64.8 ms | 18.6 ms |
| 1,000 saturated spots | 39.8 ms | 28.3 ms |

The first attempt put this step into `PeakSearch`, whose fuzz test compares it with a plain reference of the kernel. It is in the processor instead, so that comparison is unchanged.

## Speed

One kernel for each dtype converts rows to floats, with NaN for invalid pixels, into a ring buffer of 64 rows. One search kernel serves every dtype. A search kernel for each dtype would save the buffer,
but a slot would compile ten of them, and every window would need bounds checks. Importing the processor, with all kernels and decoders, takes 0.8 s.

| Change | Host | Before | After |
|---|---|---|---|
| Expand the mask's bits with a broadcast and a comparison. LLVM had extracted them one at a time | Zen 5 with AVX2 code, load average 25 | 2.0 ms | 1.6 ms |
| Convert 32 pixels in a step, not 16 | The same, load average 42 | 1.6 ms | 0.95 ms |
| The same | Zen 5 with AVX-512 | 0.86 ms | 0.53 ms |
| Both | The idle AVX2 host, three alternating runs | 3.33 to 3.36 ms | 1.60 to 1.62 ms |
| Prefetch distances from 512 to 32,768 bytes, or none | Zen 5, load average 21 | | No difference beyond the noise of the host |

The Zen 5 figures are the minima of 100 calls on one cached frame, on a host whose other work changes them by a factor of up to 1.7.

We guessed that the buffer's trips through the second-level cache were the limit. They are not: the conversion took 0.25 ms into one row and 0.25 ms into 128 rows. **The limit is instruction count.**
With AVX2, 32 pixels take 45 instructions to convert and 30 to measure, which is 10 million for a frame, or about 1.1 of the 1.6 ms. The search is 4.1 times the roofline. We estimate that statistics in 16-bit integers would halve that, but only for
one dtype and with a second definition of the background. That would save about 0.6 of the 4.6 cores that 1,100 frames/s take in a worker, where fetching and decoding are now the larger part, so we stopped.

## The result is JSON lines

A result of up to 1,024 bytes travels inside its commit. Columns of peak counts and resolutions for 100 frames would fit, unless the wedge has many hits. A line for each frame takes 6.1 kB and is stored on the receivers, which costs
[about 3.4 ms](cost-of-a-stored-result.md) in all. That is under 1% of the 410 ms of a wedge of 4M frames, and it keeps 13 MB for each long run out of etcd. The lines of all wedges join into a file that any tool reads,
and a line has room for the reason why a frame is unclassified. Wedges of small frames come in batches, whose results share a request.

## Unclassified frames are hits

The alternative was to fail the attempt. That loses nothing either, but one corrupt frame would stop the watermark for good, and a dark run of raw values would never drain. So such a frame is in `hit_frames`,
has a counter of its own so that it does not raise the hit rate, and status warns if there are many.

## The version is a digest

A worker reports no digest of wedgeline's own modules, and a number that a person increments can be forgotten. So `__version__` is a digest of the package's source, the parameters' defaults and the rules for invalid pixels.
The cost is that an edited comment also changes the fingerprint, so a run that is open during an upgrade may need reprocessing.

## Checks

`tests/peakfinder_fuzz.py` has a reference in NumPy with the same order of additions and none of the kernel's shortcuts. In 20,000 cases over all 11 dtypes and three targets, with the image, the mask and the ring buffer
next to inaccessible pages, all 124,153 peaks were equal. 330 cases also pass with llvmlite 0.46.
