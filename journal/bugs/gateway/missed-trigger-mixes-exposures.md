# A missed trigger, or unequal counters, mixed two exposures in frames that looked whole

**Found by** independent testers (models).

**Symptom.** A module that had missed trigger 40 of 100 put its later pieces into 59 frames of other exposures. A module whose counter was one higher did so in all 29 common frames.

**Cause.** Timestamps were compared only after a skip, with a tolerance that grew until the port passed again at frame 505. A higher first number was always taken for a lost first frame.

**Fix.** The clocks are compared in every frame, and a lasting disagreement or an unexplained first number pauses the run. [The decision](../../decisions/jungfrau-matching.md) has the costs and the wrong guesses.

**Tests.** `test_missed_trigger_pauses_the_run_before_any_frame_of_two_exposures`, `test_port_with_another_first_number_pauses_the_run_until_it_is_known_to_count_alike` and `test_missed_trigger_pauses_the_run_and_keeps_every_piece`.
