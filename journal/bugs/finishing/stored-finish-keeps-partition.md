# A stored `finish(frame_count)` did not give up an unstarted partition

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** An operator finished a run with a frame count while one partition was open and another had not started. The
`exclude_gaps` that status then advised excluded 0 of 100 frames.

**Cause.** The stored request did not record that its caller was not a sender.

**Fix.** `PendingFinish.abandons_partitions` records it. Earlier records read as false.

**Test.** `tests/integration/test_run_control.py::test_stored_frame_count_gives_up_an_unstarted_partition`
