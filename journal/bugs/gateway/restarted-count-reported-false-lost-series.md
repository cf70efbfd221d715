# A restart of `series_id` with a lagging connection reported series that were not lost

**Found by** a reviewer (a model), by reading. Scripted events reproduced it: the series 2 to 49 were reported after the detector had counted anew from 50.

**Cause.** The first start message of the new count reset the state of every connection. A lagging one then delivered ids of the old count, which opened a hole in the new one. Suspect holes of the old count were reported at once, although that connection held their series.

**Fix.** The old count is kept, with its holes. A connection stays in it until its id falls, or the new count has reached its id.

**What remains.** If the new count has already reached the old id of a lagging connection, nothing in the ids tells the two apart. A false report then still needs an interruption.

**Tests.** `test_lagging_connection_stays_in_the_earlier_count_when_the_detector_counts_anew`.
