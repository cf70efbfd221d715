# A predecessor's partial frames cancelled the pause for unread frames

**Found by** an independent tester (a model). One reader of the predecessor hung, its module missed a trigger, and the successor's lookup took over 2 s. 89 mixed frames were processed in a run that was not paused.

**Cause.** The successor took any saved frame past its own start as checked by the predecessor. A frame with one piece has passed no comparison.

**Fix.** It reads the first and the last of those frames, and one must have every port.

**Cost.** With a dead module, a hand-over after a slow lookup pauses the run.

**Tests.** `test_successor_whose_lookup_times_out_pauses_a_run_that_has_only_partial_frames_since`.
