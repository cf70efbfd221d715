# One unclassified frame got a run without hits discarded

**Found by** an independent tester (a model).

**Symptom.** With a wrong `min_peak_count`, `peakfinder` found no hit in 120 images with strong spots. One image had lost 60% of its rows.
`archive --keep hits --release` destroyed the other 119, and status had no finding.

**Cause.** A result had two classes of frames. To have an unclassified frame kept, `peakfinder` put it in `hit_frames`, so it also satisfied
"the run has a hit". It counted as a hit in groups, in the frame table and on the page too.

**Fix.** A result has a third class, `unclassified_frames`. Stages, `reprocess --hits-only` and the archive take those frames with the hits, and
nothing counts them as hits. A result of 0.4.1 cannot be split afterwards, so a run whose counter `hits` is 0 has no hit either.

**Cost.** One optional field in the commit, the stored result and the index of results. A grouped stage reads its parent's result at each commit.

**Tests.** `tests/unit/registry/test_discard_evidence.py`, and `tests/integration/test_peakfinder.py`.
