# The tiny wedges of short runs kept the slots from freeing space

**Found by** an independent tester (a model).

**Symptom.** After 1,000 runs of 3 frames, the archiver released those first, and frames of the next run were refused.

**Cause.** Releases went oldest first, and a job costs 15 to 35 ms whatever it frees.

**Fix.** Plans are indexed in four classes by the bytes that one job frees, and larger classes go first. While releases lag, the class outranks
"processed first". Classes keep the oldest first among similar runs, and need no sorting in the coordinator.

**Cost.** While releases lag, a large unprocessed wedge can leave the receivers before a tiny processed one.

**Test.** `test_large_wedges_are_released_before_the_tiny_ones_of_older_runs`.
