# The advice of a pause was wrong after a restart of the gateway

**Found by** an independent tester (a model): they excluded the frames with `other_exposure_ports`, as the reason said, and 200 of 299 mixed frames were processed.

**Cause.** A successor compares timestamps from its own first frame on, so it sees no shift, and its frames name no port.

**First fix, which was partial.** The reason and the manual said to exclude the first frame that names a port and every later one. A successor that did not resume the run still gave the rest a run that was not paused.
And a trigger that was missed while no gateway ran was never noticed.

**Fix.** Each frame records its ports' timestamps, and a starting gateway reads the last saved frames (`sls/continuation.py`). It takes their shifted ports and the run's pause, and compares its clocks with theirs.
An early frame of the same start gives the drift. If the lookup fails or takes over 2 s, the rest is paused, because unknown is not good.

| Option | Verdict |
|---|---|
| Pause the rest after every restart | Not built. Every healthy restart would need a `run resume` |
| Take the shifted ports from the text of the pause | Not built. An operator's resume removes it, and it lacks a miss during the restart |
| Record the clocks in the gateway's backlog | Not built. It would write to the registry ten times a second, and would not be in step with the saved frames |
| Read the frames at distances that grow fourfold | 3 of 400 schedules failed, because the last frames had one port and the run was shorter than the next distance. The distances now double, and end at the first frame |
| Pause after every slow lookup | A regression, which an independent tester (a model) found: 9 of about 30 healthy hand-overs were paused on a loaded machine. A predecessor that has saved the successor's first frame has checked it, so that run is not paused |
| Read only the latest run | A module with a numbering of its own has a run beside that of the others. Up to eight undeclared runs are read |
| Require equal `rx_jsonpara` values if the numbers can repeat | An independent tester (a model) changed one within the acquisition, and 104 mixed frames were processed. They are now ignored, so a restart between two points of a scan can pause one run in error |
| Take the tolerance from the successor's own intervals | 1 of 3,000 schedules failed, because the only interval so far was the one with the missed trigger. The mean interval since the reference now bounds it |

**Cost.** A frame's metadata has up to nine more bytes for each port, and an export has two more datasets. A gateway that finds an undeclared run reads one or two frames before it subscribes, or up to 28 if a port is dead.
A restart during both an acquisition and an outage of the registry pauses the rest.

**Tests.** `test_rest_of_an_acquisition_with_a_missed_trigger_is_paused_after_a_restart`, `test_successor_whose_lookup_times_out_pauses_the_rest_of_the_acquisition`, `test_successor_whose_lookup_times_out_pauses_no_run_that_its_predecessor_checks`, and the seeded `test_trigger_that_is_missed_before_or_during_a_restart_marks_every_later_frame`.
