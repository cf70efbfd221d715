# A drain blocked a coordinator that kept 10,000 runs

**Found by** an independent tester (a model), in plain use.

**Symptom.** `wedgeline drain` caused 12 takeovers in 120 s. The longest step took 7.4 CPU seconds.

**Cause.** Each tick counted the copies of every series on the draining receiver. The start of a drain and its completion check had passes of their own. One verification started in each tick, however small.

**Fix.** `Locations` records the collections whose copies, targets or assessments change. The drain examines each collection once and after each such change, about 128 series in a step, and all of them again when a receiver's state changes.
It completes only when none awaits that. A drain starts without counting copies if two failure domains could each take everything. Verifications are limited by their bytes, so up to 16 small ones run in place of a large one.

**What remains.** These still pass over all series once: the start of a drain if space is short, the end of a drain of a receiver with an absent disk, and the count of remaining records in status. A takeover repeats the verifications.

**Tests.** `test_drain_budget.py`.
