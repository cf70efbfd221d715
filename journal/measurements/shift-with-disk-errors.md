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

At 1 in 23, the receivers filled, and the sender reported the refused frames by number. [One read error repeated a whole job](../bugs/archive/one-read-error-repeats-a-whole-job.md). The load average was 60 to 260 during these runs.

These shifts ran after that fix, alternately, with 4,800 frames, 1 in 23 calls failing, and 6 or 7 kills of each kind. Releases start when a receiver is half full.

| A slot waits | Seed | Load average | Injected errors | Failed jobs | Fullest receiver | Refused frames | Hits verified |
|---|---|---|---|---|---|---|---|
| After each failure | 0 | 390 to 510 | Not counted | Not counted | Full | **149** | Not checked |
| From the fourth failure in a row | 0 | 180 to 520 | 1,416 | 200 | 58% | 0 | 1,028 of 1,028 |
| After each failure | 0 | 520 to 300 | 1,501 | 197 | 51% | 0 | 1,028 of 1,028 |
| From the fourth | 1 | 300 to 150 | 1,765 | 242 | 49% | 0 | 933 of 933 |
| After each failure | 1 | 150 to 110 | 1,769 | 229 | 49% | 0 | 933 of 933 |
| From the fourth | 2 | 110 to 70 | 1,907 | 243 | 50% | 0 | 965 of 965 |
| After each failure | 2 | 70 to 50 | 1,758 | 228 | 50% | 0 | 965 of 965 |

The first row's host had 12 to 16 runnable processes for each core, and we have no shift without errors at that load. It made us remove the slot's wait after a single failure, which by our estimate took a third of the slots' time. The later rows show no gain from that, because both versions keep up.
Syncs, writes and links that fail still repeat their job. strace fails every 23rd call of a kind, so the repeat of a read always succeeds here. With independent errors, one read in 12,000 would fail all three attempts.

After the first shift, status still named a failed job's error when every run was archived. A failure is kept for at most 18 s if its job is no longer due, and the program now waits for that.
The receivers' disks had no errors here.
