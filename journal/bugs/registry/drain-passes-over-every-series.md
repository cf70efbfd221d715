# A drain blocked a coordinator that kept 10,000 runs

**Found by** an independent tester (a model), in plain use.

**Symptom.** `wedgeline drain` caused 12 takeovers in 120 s. The longest step took 7.4 CPU seconds.

**Cause.** Each tick counted the copies of every series on the draining receiver. The start of a drain and its completion check had passes of their own. One verification started in each tick, however small.

**Fix.** `Locations` records the collections whose copies, targets or assessments change. The drain examines each collection once and after each such change, about 128 series in a step, and all of them again when a receiver's state changes.
It completes only when none awaits that. A drain starts without counting copies if two failure domains could each take everything. Verifications are limited by their bytes, so up to 16 small ones run in place of a large one.

**Measured** once, with 10,000 runs at a load average of over 200: no takeover in 120 s, against 12. The longest step took 1.3 CPU seconds, against 7.4, which still misses the aim of 0.4. The longest pause of calls was 3.2 s,
and the drain had not ended. That step was not identified. A profile with 1,500 runs shows that the start of a drain still costs time for each series.

**What remains.** These still pass over all series once: the start of a drain, which also counts copies if space is short, the end of a drain of a receiver with an absent disk, and the count of remaining records in status. A takeover repeats the verifications.

**Tests.** `test_drain_budget.py`.
