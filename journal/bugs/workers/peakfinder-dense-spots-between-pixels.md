# `peakfinder` called frames of bright, dense spots non-hits

**Found by** a developer (a model). We were looking for marginal frames that 0.4.2 had kept and 0.4.3 calls non-hits. Both versions searched 3,000 modelled frames, of which 1,500 had one patch of 16 to 900 spots, 2.5 to 6 pixels apart, at 4 to 300 sigma. 560 of those were non-hits in 0.4.3, some with 900 spots at 280 sigma and no peak.

**Cause.** The test for dense spots compares a maximum with the brightest pixel of a circle around it, and runs only in a tile with far more bright pixels than dark ones. Our tests had spots on whole pixels. Spots between the pixels, or wider ones, put their neighbors' flanks on every circle, and fill the tile with as many bright pixels as dark ones.

**Fix.** The kernel reports each tile's mean, variance and outliers. In a frame with too few peaks, `rough_tiles.py` looks at the tiles that noise does not explain, and counts the maxima from which every path descends. A ring's crest is a path that does not. The count can only turn a non-hit into an unclassified frame.

| Frames | Before | After |
|---|---|---|
| Non-hits among the 1,500 dense frames | 560 | 288 |
| Among the first 700, non-hits that peakfinder8 calls hits | 66 | 12 |
| Blanks with eight rings of 0.7 to 4 pixels that this count would keep, of 198 | | 0 |
| The same with rings of 0.4 to 0.7 pixels, of the 41 that have too few peaks | | 2 |

The constants were chosen on the first 700 dense frames and on those blanks. The first version looked only at tiles with a high variance, and kept 28 of 91 bright frames instead of 75, because a small patch is clipped from its tile as outliers.

**Cost.** The search of 28 modelled 4M blanks with hot pixels, shadows, rings and streaks took a mean of 3.5 ms of CPU instead of 2.1, on a loaded host. A blank with few rough tiles costs 0.1 to 0.4 ms more, and the worst, with six rings and a streak, 4.9 ms more. A hit costs nothing more. The fingerprint changes.

**The marginal frames.** The five that a reviewer had noted were not recorded. The comparison found six such frames, and all have hundreds of unmasked hot pixels and 5 to 9 peaks. 0.4.2 had kept them by counting chance peaks on hot pixels as possible spots. Without the hot pixels, each is a non-hit too, and with those masked, peakfinder8 finds 0 to 8 peaks in five and 11 in one. So they are at the threshold of a hit, and nothing was changed for them.

**Tests.** `test_frame_of_dense_spots_between_the_pixels_is_kept`. Faint overlapping spots had [a later fix](peakfinder-faint-patches.md).
