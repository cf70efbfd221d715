# Calibrating the image model

## The problem

The modelled photon counts shrank 10.5 times under bitshuffle with LZ4. Real JUNGFRAU images shrink 5.8 times as photon counts, and
1.3 times as raw values. Every rate measured with modelled images therefore carried 55% of the bytes that real ones would. The two real
ratios come from an earlier measurement of a few images; no real image was at hand for this calibration.

## Photon counts

The ratio follows from the number of bit planes that hold noise, so from the background. One factor scales its whole profile:

| Factor | Mean photons a pixel | Blank, 2122 pixels square | Hit | Raw values | False peaks in a blank |
|---|---|---|---|---|---|
| 1 (before) | 0.31 | 10.56 | 10.39 | 1.36 | 0 |
| 3 | 0.91 | 7.23 | 7.17 | 1.29 | 1 |
| 4 | 1.21 | 6.60 | 6.56 | 1.27 | 0 |
| 5 | 1.51 | 6.17 | 6.13 | 1.25 | 1 |
| **6** | 1.81 | **5.85** | **5.82** | 1.24 | 1 |
| 8 | 2.41 | 5.40 | 5.37 | 1.22 | 1 |

At 1025 pixels square, factor 6 gives 5.80 and 5.67. The example hit finder needs 15 peaks, and finds about 140 in a hit at every factor.

## Raw values

More photons lowered the raw ratio to 1.24, because more pixels reach the next power of two. The mean pedestal moves it back: 3000 ADU
gives 1.24, 2000 gives 1.27, **1500 gives 1.29**, 1200 gives 1.30 and 1000 gives 1.31. Below 1500 the lowest pixels are clipped at zero.

## A wrong guess: brighter spots

To keep the spots' signal-to-noise ratio, their intensity was first raised by the square root of six, from 1,500 to 3,600 photons.
CrystFEL still indexed 31 of 31 hits, but CC1/2 of the merge fell below the test's limit of 0.7: it was 0.79 at 1,500 photons, 0.55 at 3,600
and 0.56 at 9,000. The cause was not looked for. The intensity stays at 1,500, with which the tests of CrystFEL and DIALS pass unchanged.
