# Merging while a run is collected

Hit counts do not tell when to change the sample. Completeness and CC1/2 do, and they took a manual export and
`process_hkl`, which reads every crystal again each time. Each wedge has exactly one result, so sums are enough.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| State after a kill | None. A restart reads every result again | A checkpoint is another stored format, which a registry restore can outdate |
| Half-set | BLAKE2 of run, wedge and index in the result | Alternating, as `process_hkl` does, depends on the order of arrival. Frame parity is the same as the laser state in a pump-probe run |
| Sums | Whole hundredths in float64, and cells in integers | Sums of floats differ in their last digits with the order. Only the sums of squares, for `SIGIMEAN`, can still round |
| Outlier cells | Each crystal against the space group alone | A comparison with the first or the running mean cell depends on the order |
| Shells | Computed for each report from the mean cell | Fixed shells need a cell and a limit before the first crystal |
| Unique reflection | The largest linear key among the mates. gemmi maps to the CCP4 asymmetric unit only for the MTZ file | A dense table over h, k and l grows with the cube of the cell: 256 MB for indexes up to 200 (computed) |
| Over 64 groups | The first 64 in sorted order. A displaced group's sums move to `(other values)` | The first 64 to arrive, as in status, depend on the interleaving of runs |
| Libraries | gemmi. A `.refl` file is msgpack with C arrays, which msgspec and numpy read | reciprocalspaceship would add pandas for the two readers. It was not measured |

## Speed

CPU time of one process, on a 32-core machine at a load of about 200, so single figures vary by up to 50%. `Merger`
(results in memory, without the interpreter's start) alternated with `process_hkl --polarisation=none` on the same
crystals: 3,200 real ones with 248 reflections each (32, repeated), and 2,000 synthetic ones with 214.

| Reader | Real, crystals/s | Ratio | Synthetic, crystals/s | Ratio |
|---|---|---|---|---|
| `parse_stream` on the whole result, then fixed columns | 3,122; 3,068 | 3.2; 2.7 | 3,434; 4,915 | 2.9; 5.3 |
| Reflection lists cut out first | 3,187; 4,120; 4,020 | 3.4; 4.0; 4.3 | 7,405; 5,634; 8,283 | 7.3; 4.2; 5.9 |

The wrong guess was that decoding numbers would dominate. It took 6% of the first version, and the repeated scans
for markers took about half. The real stream gains less, probably because its peak lists still go through those scans.

`np.loadtxt` on four columns of the bare reflection lines took 990 to 1,070 ns a line, and the whole of `read_stream`
207 to 220 ns. `np.loadtxt` remains for lines that overflow CrystFEL's columns.

With 8,953 unique reflections and no groups, `get_statistics` took 5 to 7 ms after both 10,000 and 100,000 crystals
(1,000, repeated), and resident memory grew by 40 kB between them.

## Memory of the command

On an idle 32-core VM, one run of `python -m benchmarks.merge latency` at 518c39c gave 80, 122 and 150 MB resident
(176, 205 and 250 MB peak) at 10,000, 50,000 and 100,000 crystals. A result reached the statistics in a median of 0.36 s
and at most 0.43 s. `Merger` alone stays flat.

The cause was glibc's per-thread malloc arenas. The client prefetches up to 48 MiB of results, here 3.6 MB each, on six
threads, and each thread's arena retains freed buffers. As a control, three `merge --follow --json` processes read the
same run concurrently, once, at a load of 80 to 180. The table has the peak MB at the first report from each count on.

| Environment | 25,000 | 50,000 | 100,000 | 200,000 | 300,000 | 400,000 |
|---|---|---|---|---|---|---|
| Default | 199 | 216 | 267 | 289 | 291 | 307 |
| `MALLOC_ARENA_MAX=1` | 165 | 162 | 162 | 163 | 163 | 163 |
| `MALLOC_MMAP_THRESHOLD_=131072` | 159 | 159 | 159 | 164 | 164 | 164 |

The default's growth slowed, but had not stopped. Either setting removes it, so it is no leak, and neither the history
nor a cache. The fixed mmap threshold took 220 s, and the other two 150 s, probably because it
faults in every large array again. So the command calls `mallopt(M_ARENA_MAX, 1)`. `follow_runs` does not, because the
setting applies to the caller's whole process.

With that call, one run of `latency --crystal-count 400000` at a load of 60 to 180 gave 136, 149 and 164 MB resident
(162, 164 and 164 MB peak) at 40,000, 200,000 and 400,000 crystals. The latency had a median of 0.48 s and a maximum of
0.58 s. It was not repeated on an idle machine.

## Found by review

- The first version had sums for each group value without a limit. A key such as a timestamp would have made its memory
  grow with the crystals.
- It reported results in an archive that the host had not mounted as lost, and merged the rest.
- A run and its reprocessed run would have put each crystal into the merge twice, which raises CC1/2. They are refused.

## Open

- No scaling, polarization correction, anomalous signal or resolution of an indexing ambiguity. Differences in scale
  between crystals lower CC1/2 compared with partialator.
- The tolerances for cells are judgments. One real data set of 32 crystals passes them, and no other was tried.
- A following merge stops with an error if a registry restore has replaced its last result. Only a mock has tested that.
- The listing of a backlog, about one small entry for each wedge, is held in memory until it is merged.
- Past 64 values, status and the merge can name different groups.
- A restart reads all results on one core: about 25 s for 100,000 crystals, extrapolated from the rate above.
- The cost is proportional to the reflections. With 3,000 in each crystal and 534,000 unique ones, `add_result` merged 315
  crystals a CPU second, `get_statistics` took 0.26 s and `write_mtz` 0.83 s.
