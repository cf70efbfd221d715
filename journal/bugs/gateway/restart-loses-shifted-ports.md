# The advice of a pause was wrong after a restart of the gateway

**Found by** an independent tester (a model): they excluded the frames with `other_exposure_ports`, as the reason said, and 200 of 299 mixed frames were processed.

**Cause.** A successor compares timestamps from its own first frame on, so it sees no shift, and its frames name no port.

**Partial fix.** The reason and the manual now say to exclude the first frame that names a port and every later one. That is right for a resumed run, which stays paused.

**Open.** The successor does not learn the shifted ports. If it does not resume the run, the rest gets a run that is not paused.

**Test.** `test_rest_of_an_acquisition_with_a_missed_trigger_is_paused_after_a_restart` is expected to fail.
