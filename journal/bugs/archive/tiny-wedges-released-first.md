# The tiny wedges of short runs kept the slots from freeing space

**Found by** an independent tester (a model).

**Symptom.** After 1,000 runs of 3 frames, the archiver released those first, and frames of the next run were refused.

**Cause.** Releases went oldest first, and a job costs 15 to 35 ms whatever it frees.

**Fix.** Plans are indexed in four classes by the bytes that one job frees, and a class with over 100 jobs follows the larger ones. While releases lag, the class outranks
"processed first". Classes keep the oldest first among similar runs, and need no sorting in the coordinator.
The first version always put larger classes first. A small old run then stayed on the receivers for as long as larger ones freed enough space,
which broke the documented "oldest first" where it costs nothing.

**Cost.** While releases lag, a large unprocessed wedge can leave the receivers before a tiny processed one.

**Test.** `test_large_wedges_are_released_before_many_tiny_ones_of_older_runs`.
