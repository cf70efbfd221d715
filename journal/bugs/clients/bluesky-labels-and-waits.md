# The Bluesky device labelled runs with offsets, and withdrew settings in transit

**Found by** an independent tester (a model). `rel_scan` gave the labels -1, 0 and 1 at the positions 9, 10 and 11. In a fast scan behind a stalled link, a series got the name and the sample of a later point. `log_scan` failed at its first point, and a plan hung for 11 minutes when the API's host lost power.

**Cause.** The step formatted its argument, which Bluesky's relative plans turn into a position only in the `set` message. `prepare` always withdrew the previous settings, which defeated the gateway's refusal of a second `PUT`. `log_scan` calls a step with a motor and a position. One request waited for the whole `result_timeout`.

**Fix.** The label is the motor's setpoint after the move. A readback is the last choice, because its noise would give equal points different labels. The first fix took it from the status of the move, and kept it for motors that did not move. A tester showed that this gave a stale label if the plan had moved the motor itself, and a tuple for a pseudo axis. The step now reads each setpoint from its device, and keeps nothing. `prepare` withdraws only after a pause or a failed `trigger`, and otherwise repeats its `PUT` until the previous series has arrived. So a plan that prepares twice for one series now fails after 60 s. Each request waits for 10 s at most.

**Tests.** `test_relative_and_logarithmic_scans_label_runs_with_positions`, `test_prepare_waits_for_the_series_of_the_previous_point` and `test_wait_goes_on_after_a_request_that_gets_no_answer` in `tests/integration/test_bluesky.py`.
