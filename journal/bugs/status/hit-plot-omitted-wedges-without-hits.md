# The plot of the hit rate omitted wedges without a hit

**Found by** an independent tester (a model). A processor that only increments `hits` gives a wedge without a hit no counter. The page plotted 10% for 2.5%, and shaded a dry range instead of drawing 0%.

**Cause.** The plot took a result without the counter for one that says nothing. Status takes the counter to cover every result.

**Fix.** The plot follows status. Without the counter, status has no rate if a result lacks `hit_frames`, so such a step has none either: its marked wedges alone would be those with hits.

**Tests.** `tests/unit/dashboard/test_hit_profile.py`. Its first test had required the omission.
