# What the checks of 0.3.0 cost on the data path

Three alternating runs of each commit on an idle 32-core VM, with three receivers and all data on tmpfs. The first run of each was cold.
"Before" is 6e21411, and "after" is 6224938.

| Work | Before | After | Cause |
|---|---|---|---|
| 600 frames of 9 MB from one sender, frames/s | 81, 418, 439 | 387, 423, 427 | No change, despite a checksum on each message |
| 1,000,000 frames of 2 kB, thousand frames/s | 336, 700, 684 | 631, 675, 713 | No change |
| 1,000 claims and commits in turn with the worker credential, per second | 131, 150, 136 | 96, 98, 95 | Probably the permit: one more call and etcd write, 3 ms a result |
| `export frames --jobs 1` of 1,000 compressed images of 8 MB, images/s | 233, 375, 464 | 125, 161, 180 | Probably that each image is now decompressed once, to find corrupt blocks |

The causes were not measured one by one. Archivers and the drafts of workers write wedge files with the same code, so they need about
twice the cores for compressed images. The coordinator's limit in commits a second was not measured again.

The later fixes for hung disks and for the sender's waits cost nothing measurable. The set-up was the same, after one untimed run of each
commit: 936dfe5 before, and beb4f35 after.

| Work | Before | After |
|---|---|---|
| 600 frames of 9 MB from one sender, frames/s | 379, 371, 410 | 395, 414, 414 |
| Reading and comparing them, frames/s | 214, 215, 217 | 220, 223, 220 |
| 1,000,000 frames of 2 kB, thousand frames/s | 540, 639, 618 | 620, 623, 668 |
