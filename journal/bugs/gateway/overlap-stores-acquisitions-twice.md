# An acquisition that began while two gateways ran was processed twice

**Found by** an independent tester (a model): 80 of 400 frames of a scan were in two runs each, and all were `ok`.

**Cause.** A successor looked for a run to resume only once, at its start, and only for an acquisition that was already running.

**Fix.** `gateway/overlap.py`: the gateway that started later waits for its predecessor's run of each acquisition, and resumes it. Resuming discards the frames that the run has, so it needs certainty: equal descriptions, numbers that do not repeat,
and first images within 2 s. Without that, the successor stores its own run, paused.

**Cost.** While a predecessor is connected and receives nothing, as during its shutdown, a run is created up to 10 s later. A predecessor that is paused for longer than that, and then continues, stores the acquisition a second time, and the successor then pauses that run.
A successor that cannot resume a running acquisition pauses its run too, because both runs have the frames of the overlap.

**Tests.** `test_acquisition_that_begins_while_two_gateways_run_gets_one_run` and `test_successor_pauses_its_run_if_numbers_repeat_or_it_describes_the_acquisition_differently`.
