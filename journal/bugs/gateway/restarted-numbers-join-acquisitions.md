# With restarted numbers, the pieces of two acquisitions were joined

**Found by** independent testers (models).

**Symptom.** A port that lagged by an acquisition joined the next one, even with other `rx_jsonpara` values, and with bunch ids displaced 300 healthy pieces. So did ports that had missed different acquisitions. A boundary that every port had lost joined two runs.

**Cause.** A port was joined because the others had kept running, or because their counts within a burst were equal.

**Fix.** Conflicting names veto a join, repeated names pause the runs, and a delay that the timestamps do not explain starts a new run. [The decision](../../decisions/jungfrau-matching.md) has the costs and the wrong guesses.

**Tests.** `test_port_that_lags_by_a_whole_acquisition_is_not_joined_to_the_next`, `test_scan_with_equal_headers_pauses_its_runs_including_the_finished_first_one` and `test_every_piece_is_stored_once_and_no_frame_of_two_exposures_is_granted`.
