# `drain` counted a copy that nobody had read

**Found by** an independent tester (a model).

**Symptom.** The copies on one receiver were corrupt, and the scrub had not reached them. A drain of the other holder exited with 0,
and one more lost disk then lost 15 of 40 frames.

**Cause.** A drain verified the other copies of a record only if repair made no new one. The assumption was that a repair reads the copy that
stays, but its source is as often the draining receiver. Unreported frames and uncommitted objects were never verified.

**Fix.** Two other copies of every needed record are read from disk, whoever wrote them. The bookkeeping of repair copies is gone.

**Cost.** A drain reads each record three times instead of once. The two further reads are local to the receivers that stay, and use no network.

**Test.** `test_drain_verifies_the_copy_that_repair_has_not_read`.
