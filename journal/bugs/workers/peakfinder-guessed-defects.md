# `peakfinder` took spots for defects without evidence, and an offset for photons

**Found by** an independent tester (a model) and a second reader (a model), in [the fix before](peakfinder-calls-spots-non-hits.md).

**Symptom.** `--keep hits` discarded three kinds of hit: wholly saturated spots in a wedge of one frame, sharp spots among many hot pixels, and spots 3 pixels apart on an offset of 1,000.
With 2,600 hot pixels at random positions, the rule for the second kind also left 8 of 8 blank frames unclassified.

**Cause.** A frame was its own evidence that its markers were dead pixels. A peak that failed the threshold for many hot pixels was a possible spot only up to the number of peaks that passed, which was a guess.
And a tile was crowded only if its variance exceeded twice its mean, which includes the offset.

**Fix.** A feature is a defect only if *other* frames have it (`peakfinder/defects.py`). A slot keeps the features of its last 16 frames of a run, so that wedges of one frame do not keep every blank.
It also keeps the markers of its first frame, so that a long series of equal saturated spots does not pass for dead pixels.
The test for a crowded tile uses only differences of pixels: a pixel is dark if photon counts above it would explain half of the variance.

| Option | Verdict |
|---|---|
| Leave every frame of a one-frame wedge unclassified | Not built. The real EIGER sample has 104 dead regions, so `--keep hits` would keep all its blanks |
| Call a maximum hot if one other frame has it | Not built. A sharp spot is isolated in some exposures of the same crystal |
| Measure the offset as the minimum of each tile | Not built. One cold pixel spoils it, and it adds to the innermost loop |
| Compare bright and dark pixels after every 4 or every 8 rows | Both cost a bright blank 0.13 ms. We had guessed that mispredicted branches were that cost |

**Cost.** With wedges of under 16 frames, whether a blank frame is unclassified can depend on the frames that its slot had before. Bright single pixels that move from frame to frame are never defects.
Of 600 new modelled frames, each in a wedge of its own, one blank of 296 became unclassified, and no other result changed.

This is the processor's CPU time for one frame, in ms. Each figure is the median of 30 calls that alternate between the three versions in one process, on a shared VM.

| Frame | 0.4.1 | 0.4.2 | Now |
|---|---|---|---|
| Modelled 4M, 30% hits | 1.24, 2.07, 2.08 | 1.46, 2.28, 2.36 | 1.37, 2.18, 2.32 |
| A blank of 30 photons | 1.28, 2.04, 2.22 | 1.29, 2.16, 2.42 | 1.47, 2.39, 2.61 |
| The same with 2,600 hot pixels | 1.51, 2.64, 2.76 | 2.52, 4.27, 4.32 | 2.05, 3.79, 3.62 |
| A blank of 32-bit floats | 2.50, 4.28, 4.01 | 3.33, 5.68, 5.54 | 3.09, 5.39, 5.08 |
| Read noise of 20 | 1.22, 2.01, 1.85 | 1.46, 2.54, 2.37 | 1.35, 2.29, 2.24 |
| The real EIGER 16M sample | 9.11, 11.2, 10.8 | 10.2, 12.6, 12.3 | 8.44, 11.4, 10.8 |

So only the 16M sample is as fast as in 0.4.1, because every frame is now decoded into one buffer. The second search covers only the tiles between the peaks of a row of tiles.
A bright blank is 8 to 14% slower than in 0.4.2, because each of its tiles now compares bright and dark pixels.

**Tests.** `test_saturated_spots_in_a_wedge_of_one_frame_are_kept`, `test_only_other_frames_of_the_run_show_that_the_markers_of_a_short_wedge_are_dead_pixels`,
`test_many_hot_pixels_cost_no_hit_of_narrow_peaks_and_keep_no_blank_frame` and `test_frame_of_dense_spots_on_a_large_offset_is_kept`.
