# What the redesign of 0.4.0 costs the main job

The redesign added a registry id to each data connection and permit, a lookup of optional frames to each grant, and code
digests to each claim and commit. This checks that the main job has not paid much for them.

Six receivers on one idle 32-core VM (AMD EPYC) and one disk. One sender's frames are synced twice, and consumers verify every
byte. The time ends when the last frame is verified. The two versions ran alternately, three times each after a warm-up.

| Load | Figure | 12f3b1a (0.3.3) | f5e163f (0.4.0) |
|---|---|---|---|
| 1.8 GB of 9 MB frames, in wedges of 10 | GB/s | 1.64, 1.43, 1.43 | 1.51, 1.49, 1.59 |
| | Server core-s/GB | 2.06, 2.23, 2.26 | 2.25, 2.20, 2.12 |
| 1.2 GB of 20 kB frames, in wedges of 100 | Frames/s | 31,700, 30,000, 31,200 | 29,200, 29,800, 29,700 |
| | Server core-s/GB | 6.51, 6.84, 6.68 | 6.78, 6.83, 6.92 |

Large frames are unchanged within the noise. Small frames are about 5% slower in the median, and each run of 0.4.0 is below each
run of 0.3.3. In the warm-up the order was the reverse (28,300 against 30,100), and the runs last two seconds, so the loss is probable
but not certain. It has not been attributed to one change.
