# Checking the merge against known intensities, CrystFEL and DIALS

The simulator repeated 16 crystals, so no figure of a merge could be checked. This is an independent check of
[the merge](../decisions/merging.md). It found no disagreement.

## The simulator

| Question | Chosen | Rejected, and why |
|---|---|---|
| Distinct crystals | `simulate --images` computes each hit on one of 16 blanks: 4.2 ms for 9 MB | Distinct blanks take 250 ms each. A larger fixed set still stops the completeness |
| Benchmarks and `qualify` | They keep 16 hits, as does `simulate --repeat-crystals` | One thread computes at most 240 hits a second (from the time above) |
| Known intensities | One set for all seeds and sizes, and a second for `laser_on` that differs by 30% | They depended on the seed and the shape, so two runs could not be merged. With equal groups, a crystal in the wrong group goes unnoticed |
| `--stream-v2` | The same images with `--images`. Without it, random spots as before | Indexable images are larger and slower, and most gateway trials need none |
| Streams without CrystFEL | `synthetic.indexer` writes them from the model, at 1.5 ms a crystal | indexamajig is absent from most test machines |

A crystal first took 13 ms, for rotating all 140,000 lattice points. Only the coordinate along the beam selects the
reflections, which with vectorized spots gave 3.5 ms. For the one crystal compared by eye, indexamajig found the
reciprocal axes that the fake indexer writes, to 0.06%.

## Tolerances

CrystFEL 0.13.0 ran as `process_hkl --no-polarisation --min-measurements=1`, and `compare_hkl -u` got the merge's own half-sets.

| Data | Reference | Figure | Tolerance | Largest difference |
|---|---|---|---|---|
| 600 modelled crystals, in total and in two groups | A plain merge in dictionaries | Counts and possible reflections, in each shell | Equal | |
| | | CC1/2, in each shell | 1e-9 | |
| | Known intensities | Correlation with the group's own, and its lead over the other group's | Over 0.9 and 0.04 | |
| | | That correlation against CC* from CC1/2 | 0.02 | |
| | Known cell | Mean, and standard deviation | 0.025%, and 15% of it | |
| 300 modelled crystals, relabelled for nine Laue classes and settings | `check_hkl` | Unique and possible reflections, and multiplicity, in each shell | 0.01% | 0 |
| | | Completeness, in each shell | 1e-4 | 5e-5, its printed precision |
| | `compare_hkl` | CC1/2, in total and in each shell | 1e-4 | 4e-6 |
| All of these, and real results of indexamajig and DIALS on 31 images | The plain merge or `process_hkl` | Each reflection's count, and its mean | Equal, and 0.006 plus 1e-6 of it | |

The first rows are `tests/unit/merging/test_known_intensities.py`, which needs no other program. The others are
`test_merge_with_crystfel.py` and `test_real_programs.py`, which are skipped unless the programs are on `PATH`.

Two larger sets were compared once. Their groups were assigned from the frame numbers.

| | indexamajig, through `--stream-v2` and the gateway | DIALS `stills_process` |
|---|---|---|
| Crystals, of hits | 789 of 789 | 160 of 160 |
| Reference | The three CrystFEL programs | cctbx `merge_equivalents`, on what DIALS itself reads |
| Means and counts | Within the tolerances above, in each shell | Equal totals; means within 0.005 |
| Completeness and multiplicity | 90.3% and 15.3, equal | 71.6% and 4.0, equal |
| CC1/2, and the reference's with its own half-sets | 0.922 and 0.922 | 0.743 and 0.746; 0.756 in ten more trials |
| Dark and light: correlation with their own known intensities | 0.960, 0.964 | 0.871, 0.881 |
| The same, predicted by CC* | 0.960, 0.965 | 0.912, 0.902 |
| With those of the other group | 0.901, 0.897 | 0.813, 0.819 |

With 80 crystals in a group, CC* is too high by up to 0.04. The likely cause is that CC1/2 omits the reflections that
only one half-set has, which are the noisiest.

With the defaults of `process_hkl`, the first set has a CC1/2 of 0.927 and a completeness of 83.6%: it corrects for
polarization, and drops reflections that are observed once.

Two differences came from the comparison. `compare_hkl` fits a scale and a B factor between the half-sets unless it has
`-u`, which moved CC1/2 by up to 0.005. A PDB file rounds the cell to 0.001 Å, which moved up to 0.4% of a shell's
reflections across its limits.

## Rate

`python -m benchmarks.merge rate`: the whole command on a local cluster, alternately with `process_hkl` on the exported
stream, with equal answers. The 32-core machine had a load of 130 to 200, so CPU time is the steadier figure.

| Stream | Program | Seconds | CPU seconds | Median crystals/s | Ratio |
|---|---|---|---|---|---|
| 20,000 distinct modelled crystals, 215 reflections each | `wedgeline merge` | 6.5, 10.5, 9.7 | 4.1, 4.4, 4.7 | 2,065 | 3.0 |
| | `process_hkl` | 29.1, 32.7, 28.2 | 15.7, 15.7, 15.6 | 688 | |
| 789 crystals from indexamajig, repeated to 20,000; 163 reflections | `wedgeline merge` | 7.6, 9.6, 7.9 | 4.7, 4.8, 4.0 | 2,542 | 3.0 |
| | `process_hkl` | 20.2, 23.8, 24.4 | 12.2, 11.7, 12.3 | 841 | |

Before the reader cut out the reflection lists first, the ratios were 2.9 and, with 10,000 crystals, 1.96. With 2,000
modelled crystals it was 1.5 in one run, because start-up takes about 1 s of CPU.

## Latency and memory

`python -m benchmarks.merge latency`, three runs with the earlier reader at a load of 125 to 141. After 100,000 crystals
(1,000, repeated), it times ten results from before the commit to the line of `merge --follow --json --output`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Median and maximum, seconds | 0.39, 0.75 | 0.39, 0.67 | 0.46, 0.79 |
| Peak MB after 10,000, 50,000 and 100,000 crystals | 188, 204, 219 | 173, 215, 248 | 163, 202, 202 |
| Resident MB at the same times | 188, 74, 171 | 139, 104, 192 | 118, 125, 175 |
| CPU seconds for 100,000 crystals | 26.7 | 24.8 | 19.9 |

The poll interval of 0.5 s is most of the latency. `Merger` alone had 96.7 MB at 10,000 crystals and 96.8 MB at 200,000,
so the variation was outside it, in [the allocator's arenas](../decisions/merging.md#memory-of-the-command).

The modelled cell has only 9,300 unique reflections. With a cell of 117 x 222 x 308 Å, 3,000 reflections a crystal and
534,000 unique ones in two groups, single CPU times were 0.13 s to add 100 crystals (0.32 s with the earlier reader),
0.25 s for the statistics and 1.0 s for the MTZ file. That is 780 crystals a second, below the target of 1,100.

## Open

- All images are modelled: one panel, no difference in scale between crystals, and no wrongly indexed crystal.
- Centered lattices and systematic absences were not compared with another program, and neither was `SIGIMEAN`.
- `dials.merge` was neither compared nor timed, and the rate on DIALS results is not measured.
