# Where the archive of many gaps, and of small frames, spends its time

**Question.** A run with 50,000 scattered gaps and a stage took 127 to 141 s to archive, and small frames cost 20 times the CPU of reading them. Is anything quadratic, or repeated?

Each figure is one run of one slot on a shared VM, at a load average of 100 to 200.

## 100,000 frames, of which every second one is a gap

| Jobs | CPU | Elapsed | Where |
|---|---|---|---|
| 1,000 wedge jobs | 28 s, with a fifth of them under `cProfile` | 126 s | 46% for the wedge file and its read-back, 25% for the stage's directory, and 18% for link files, which partly overlaps that. A job makes 17 syncs |
| 8 run jobs | 36 s under `cProfile` | 67 s | 34% for the master file, 24% for the scan with the stage's 1,000 link files, and 10% for the lists of the status |

So the time is that of 1,000 wedges with a link file in each of two directories, and of waiting for a busy host. A wedge job's CPU time does not depend on the run's gaps. One step was needlessly slow: the master file built two bitmaps for each gap.
It now takes 0.01 to 0.02 s instead of 0.23 to 0.28 s for 50,000 gaps, and 0.06 to 0.07 s instead of 0.9 to 1.2 s for 200,000, in three alternating runs. Nothing else was changed. Fewer syncs would shorten the wait, but each orders a name or a file before the next step.

## Frames of 5 kB

| Wedge size | CPU of the wedge jobs for one frame | `iter_frames` | Ratio |
|---|---|---|---|
| 100 | 166 µs | 9.1 µs | 18 |
| 1,000 | 43 µs | 6.5 µs | 7 |
| 10,000 | 41 µs | 5.2 µs | 8 |

That is about 13 ms for each wedge, and 40 µs for each frame, and neither grows. No function has over 4% at a wedge size of 100, as [an earlier profile](../decisions/archiver-cost.md#why-export-frames-misses-for-small-frames) found.
The frames' extents are computed twice, but the second time is the read-back, which must not trust the first. The ratio is unchanged. A wedge size of 1,000 makes such an export four times cheaper.
