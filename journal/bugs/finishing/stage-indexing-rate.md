# Blanks counted as hits when a parent passed whole wedges to its stage

**Found by** an independent tester (a model). The page showed an indexing rate of 10% for 20 of 20 indexed hits.

**Cause.** The page, and the registry for a result without `hit_frames`, took each frame of a stage for a hit. A parent's result that is
not complete passes on every frame.

**Fix.** Such a result of a stage counts the hits that the parent marked, or none. The page counts every frame only if each result of the
parent selected its hits, and otherwise at most the parent's hits. A first fix used the stage's own hits in that case, so one unmarked
wedge turned 50% into 100%, as another independent tester (a model) showed. While such a stage lags, its rate reads low.

**Test.** `tests/unit/registry/test_stages.py::test_blanks_of_a_wedge_that_the_parent_passes_on_whole_are_not_hits`.
