# A takeover paused a later point as a duplicate

**Found by** a reviewer (a model), by reading. A JUNGFRAU's scan set `frameNumber` back, and one acquisition had two runs of two gateways. After a takeover, the next point was paused as a duplicate of the second run.

**Cause.** `has_first_part` was only in memory, and a load added the entries without comparing them.

**Fix.** A load compares each run that lacks its first frames with its neighbours again. Nothing new is stored. If the first part has been deleted, the needless pause remains possible.

**Tests.** `test_rest_that_has_its_first_part_pauses_no_later_point_after_a_takeover`.
