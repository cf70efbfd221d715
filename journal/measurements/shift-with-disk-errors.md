# A shift with `--keep hits --release`, disk errors and kills

**Question.** Does such a shift destroy a hit, or refuse a frame?

`python -m benchmarks.faulty_shift` sends eight runs of 1M images, a fifth of them with a crystal, to three receivers on one shared VM. A real `peakfinder` worker classifies them.
The sender never waits, and buffers two seconds of raw images. strace fails the archivers' reads and syncs with `EIO`, and their writes, links and renames with `ENOSPC`.
Every 12 s, the active coordinator or the archiver is killed. At the end, each hit is compared with its source, through `open_archive` and through the master file.

| Frames, rate, each receiver | Failing calls | Injected errors | Kills of coordinator, archiver | Released under faults | Refused frames | Hits verified |
|---|---|---|---|---|---|---|
| 4,800, 30/s, 600 MB | 1 in 97 | 575 | 6, 7 | 3,700 | 0 | 1,028 of 1,028 |
| 3,200, 20/s, 500 MB | 1 in 97 | 362 | 6, 7 | 2,340 | 0 | 643 of 643 |
| 4,800, 30/s, 600 MB | 1 in 23 | Not counted | Not counted | Not counted | **228 in the fifth run** | Not checked: the shift ended there |

At 1 in 23, the receivers filled, and the sender reported the refused frames by number. We did not measure why. A job for a wedge of 20 frames makes about that many reads and starts again after any error,
so probably too few jobs ended. The load average was 60 to 260 during these runs.

After the first shift, status still named a failed job's error when every run was archived. A failure is kept for at most 18 s if its job is no longer due, and the program now waits for that.
The receivers' disks had no errors here.
