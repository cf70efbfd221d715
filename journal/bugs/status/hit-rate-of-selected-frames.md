# The hit rate was 100% for frames that had been selected as hits

**Found by** an independent tester (a model), in a browser.

**Symptom.** A stage, its groups and a run of `reprocess --hits-only` showed 100%, and such a run led the list "By hit rate".
The plot of a run that was reprocessed after `--keep hits` showed 100% too, beside a tile with the true rate.
A processor that marked only `hit_frames` had a plot, but no rate in the list, and 3 hits in 11,005 frames were "0.0%".

**Cause.** The tile, the list, its order, the table of groups and the plot each divided hits by processed frames, with exceptions of their own.

**Fix.** `health/hit_rate.py` states one rule. The registry reports the fact `has_selected_frames`, and such a run has no rate in any view.
The plot counts discarded non-hits, as the tile did. That costs one further call whenever their number has changed.

We did not show the source's rate instead: the source may be deleted, and a stage's program may have another threshold.

**Tests.** `tests/unit/registry/test_status_figures.py`, and `test_hit_rate_is_not_rounded_to_none_or_all`.
