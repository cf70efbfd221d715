# Faults that a tester found in the new matching

**Found by** an independent tester (a model), with real processes, within an hour of [the new rule](../../decisions/jungfrau-matching.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A module that had missed all triggers of one scan point joined each later piece to the previous point, unmarked | Conflicting names mattered only after a restart of the numbering | They pause the run, unless the differing value is constant on each port, and so names the module | `test_module_that_has_missed_all_triggers_of_a_point_pauses_the_runs_with_conflicting_parameters` |
| A run with unequal counters was resumed, because the module that was ahead had lost its last piece | Equal last numbers counted as proof | First frames with equal timestamps refute it. Without synchronized clocks it stays a limit | `test_port_with_another_first_number_pauses_the_run_until_it_is_known_to_count_alike` |
| After an outage of 20 s, a drift of 40 ppm paused a correct run | The drift across a loss was capped at a quarter of a period | The drift that was measured before the loss is extrapolated. A port that lacks the others' first frame has no measurement | `test_drift_during_a_long_outage_is_told_from_a_missed_trigger` |
| The late pieces of most ports became a second run, which took the next point's settings | Only a minority could be late | A majority with the origin of a completed acquisition goes to a side run too | `test_late_pieces_of_most_ports_open_no_second_run` |
| A rebooted module's run took each point's settings | The first series took them | The series with fewer ports does not. Of two equal halves, the first still does | `test_rebooted_module_costs_only_its_own_rows` |
| The gateway's resume undid an operator's pause | The registry stored one flag for both | It records the operator's pause separately | `test_lost_first_frame_of_a_module_pauses_the_run_until_its_end` |
| A reprocessed run of doubtful frames was processed without a warning | The pause belonged to one run | The new run inherits it | `test_scan_with_equal_headers_pauses_its_runs_including_the_finished_first_one` |

**Left open then.** An acquisition that begins while two gateways run gets a run from each. Each gateway generates its own id for it, and creates its run without asking the registry. `test_acquisition_that_begins_while_two_gateways_run_gets_one_run` is expected to fail.

**Later.** Fixed: [the later gateway resumes its predecessor's run](overlap-stores-acquisitions-twice.md), and `test_acquisition_that_begins_while_two_gateways_run_gets_one_run` passes.
