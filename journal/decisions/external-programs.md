# CrystFEL and DIALS

## The problem

With `dials.stills_process` as a plain command, its `.expt` files named deleted scratch files, an unreadable frame passed with
exit status 0, and `tar` showed one wedge of the concatenated results. A reprocessed run named files that nobody had exported.

## What counts as a failure in DIALS

Its debug log has the last event of each image. A missing image, an unfinished one and an exception before indexing fail the
wedge. An exception in refinement or integration is a property of the crystal and repeats on every attempt, so it is only
counted as `failed` and listed in `frames.json`. The first real run showed the danger of that: on 768-pixel images all 31
integrations failed, and every wedge was accepted. A wedge in which five or more crystals failed, and no other, is now refused.

## One archive

| Option | Verdict |
|---|---|
| Merge the `.expt` and `.refl` files in the export | Needs DIALS there, and cannot grow with `--follow` |
| Tell users to pass `tar --ignore-zeros` | Forgetting it loses wedges silently |
| Omit tar's optional end marker from each result | **Chosen**: plain concatenation, also by the archiver, is one archive |

## Names in a reprocessed run

The registry records the original run's name and wedge size when a run is reprocessed, and the worker maps each frame to
that run's file and index. Renaming at export time would have left raw results wrong. If the frames are exported only under
the new run's name, the names do not match.

## Shared memory

indexamajig removes its two files in `/dev/shm` on SIGTERM, but attempts end by SIGKILL. SIGTERM first would not cover a crash
or a killed worker, and a private mount needs user namespaces, which clusters often disable. So the slot lists, every 0.1 s,
the new files there that its process group has mapped or open. A file that the program closes at once is not noticed.

## Results

`tests/integration/test_real_programs.py`: 41 modelled stills of 1,024 x 1,024 pixels with 31 hits, stored in wedges of 7 and
reprocessed in wedges of 10. Both programs marked exactly the 31 hits.

| | Indexed | Against direct processing of the export | CC1/2, unscaled |
|---|---|---|---|
| CrystFEL 0.13.0, asdf | 31 | The same chunks, byte for byte, but for the serial number | 0.86, by `partialator` and `compare_hkl` |
| DIALS 3.26.0 | 30 | The same Miller indexes and intensities | 0.56, by the test, after `dials.combine_experiments` |

The first comparison with CrystFEL failed: asdf draws from one `rand()` sequence for a whole list, so one list of 41 images gave
symmetry-equivalent orientations for some crystals. On 768-pixel images the merged intensities still correlated at 0.9992.
The test now runs indexamajig on the same groups of ten. xgandalf, the example's default, was not in this build.
