# A killed assembler took the checked timestamps with it

**Found by** a developer (a model), as the remainder of [an earlier fix](assembler-without-reference.md). If every assembler was killed while it held over 256 unchecked frames, and a module had missed a trigger among the earlier of those,
all later frames had two exposures in a run that was not paused. An assembler that joined over 256 frames after a known shift also gave mixed frames the check `timestamp`, and did not name the port.

**Cause.** The reference frames and the shifted ports were only in each assembler's memory.

**Fix.** Each offer of frames carries that state. The leader keeps the latest one of each open acquisition, and sends it in the `Start` of a new assembler, which precedes every piece.

| The reference of a new assembler is treated as | Result |
|---|---|
| One from before a loss, so that the drift is extrapolated and the tolerance is capped | A long pause of the triggers before the new assembler's first turn paused a healthy run |
| Its own latest frame, so that the tolerance grows with the time | A missed trigger among 4,500 lost frames passed |
| **The first if no assembler that has checked frames is available, and otherwise the second** | Both are right |

**Cost.** About 45 bytes for each port in each offer of ten frames. If every assembler is killed just before a long pause of the triggers, an unmeasured drift can pause the run, as after any other loss.

**Tests.** `test_trigger_that_is_missed_long_before_a_restarted_assembler_has_every_port_pauses_the_run`, `test_drift_of_thousands_of_unchecked_frames_is_told_from_a_missed_trigger`,
`test_assembler_that_joins_long_after_a_missed_trigger_names_the_port` and `test_assembler_that_joins_before_a_long_pause_of_the_triggers_pauses_no_run`.
