# The hit rate of the last 10 s omitted a run's first results

**Found by** the test suite: the page showed 30% instead of 25% in `test_page_shows_every_state_and_the_history_of_a_wedge`.

**Cause.** Recent counters are differences from a run's first sample, which is taken up to 1 s after its creation. Results that came earlier were left out.

**Fix.** For a run that this coordinator has created, the difference starts from zero. It costs nothing.

**Test.** `tests/unit/registry/test_recent_counters.py`.
