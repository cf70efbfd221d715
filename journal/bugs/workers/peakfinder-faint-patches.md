# `peakfinder` called frames of faint, overlapping spots non-hits

**Found by** a developer (a model), as the remainder of [an earlier fix](peakfinder-dense-spots-between-pixels.md). That entry counted 12 of 700 frames. A wider model showed more: one patch of 16 to 900 spots, 2.5 to 6 pixels apart, 0.4 to 1.5 pixels wide, at 4 to 300 sigma, on 0.05 to 100 photons. A third of the patches have random intensities, and a third have random positions.

**Cause.** Every test compared a maximum with its close surroundings. In a patch, those are as bright as the maximum, and no spot stands out. Only their sum does, from the background beyond the patch. peakfinder8 sees that through its radial background.

**Fix.** The kernel also reports the mean of each 8 x 8 pixels. In a frame with too few peaks, `patches.py` looks at three scales for an area that an even, darker border encloses, and counts its maxima against that border. The count can only turn a non-hit into an unclassified frame.
An independent tester (a model) then showed that the noise of smooth scatter passed for spots: a droplet's halo, a short jet or one wide spot left 102 to 200 of 200 blanks unclassified. So the inside of a patch must also be rougher than noise, which leaves none of them, and gives up spots that merge into a smooth area. At most eight windows of each scale are examined, because a mesh of 150 bright squares took 112 ms instead of 14. It now takes 22.
The real images showed that this is not enough: several beamlines have such an area at the beam stop. So a patch is background if three quarters of a sample of the run's frames have it. The sample is not the last 16 frames, because one crystal can last that long.

The constants were chosen on 1,500 dense frames and 277 blanks. The table has other seeds, and judges each frame alone.

| Frames | Before | Without the test of roughness | Final |
|---|---|---|---|
| Non-hits among 1,500 dense frames on a flat background | 399 | 64 | 132 |
| Of those, hits of peakfinder8 in either mode (946) | 103 | 0 | 8 |
| Of those, hits if their spots were far apart (1,409) | 317 | 16 | 68 |
| Non-hits among 489 dense frames with rings, shadows, streaks and hot pixels | 141 | 39 | 65 |
| Of those, hits of peakfinder8's fast mode (264) | 32 | 6 | 9 |
| Unclassified among those 489 frames without the spots | 0 | 3 | 0 |
| Unclassified among them with 1 to 8 spots of ice | 32 | 35 | 32 |
| Hits, and unclassified frames, among 511 modelled crystals | 357, 5 | 357, 5 | 357, 5 |
| Unclassified among the 41 real images, and their 369 thinned copies | 0, 0 | 0, 1 | 0, 0 |

The real hits of peakfinder8 are still all found. The real EIGER image is still a non-hit with 2 peaks, and peakfinder8 finds none.

**What failed.** The first version required only that the center exceeded the brightest part of the border, and kept 52 of 211 blanks: pieces of rings between shadows, and the broad maximum around the beam. Limiting the border's whole range left 8 of 277, and rejecting maxima that form a line left none.
A fourth scale gained 2 dense frames, and kept 22 more blanks of 211. A comparison with a wider border did not reject the broad maximum, because the water ring rises there.
A Fourier test was not built. It would find spots beside a ring, but by estimate costs 6 microseconds for each tile of a ring, and misses the spots that overlap most.

**What remains.** Spots that merge into a smooth area, that a ring or a shadow's edge touches, that lie in a corner of a panel, or that cover more than the largest window, form no patch. Subtracting the sample's median might find those on a constant background, and was not tried.

**Cost.** The processor's CPU time for one frame, with decoding, in three alternating runs on a VM with a load of 380, before the test of roughness was added. The fingerprint changes, and a slot keeps 16 sampled frames of 0.4 MB for a 4M.

| Frame | Before | After |
|---|---|---|
| Modelled 4M blank | 2.5, 2.0, 1.8 ms | 4.1, 3.5, 3.9 ms |
| Modelled 4M hit | 2.0, 2.4, 2.8 ms | 2.5, 2.8, 3.0 ms |
| Blanks with rings, shadows and hot pixels | 5.2, 4.8, 5.3 ms | 6.6, 8.0, 6.3 ms |
| The real EIGER 16M image | 10.8, 10.7, 10.2 ms | 13.3, 12.8, 12.6 ms |

**Tests.** `test_smooth_scatter_is_no_patch`, `test_frame_of_faint_overlapping_spots_is_kept`, `test_patch_is_kept_in_any_panel_with_any_gain_offset_and_invalid_pixels` and `test_scatter_that_most_frames_have_is_no_patch_but_a_crystal_of_many_consecutive_frames_is`. `test_frame_of_faint_overlapping_spots_on_a_ring_is_kept` is expected to fail.
