# The session of a timed-out `open_sender` counts as a crashed sender (open)

**Found by** an independent tester (a model), with coordinators paused for 0.5 s. Status says "Sender lost", `exclude_gaps` excludes the
frames of an unstarted partition, and `on_gap="exclude"` excludes nothing.

**Cause.** `seal_unused_session` leaves the cancelled session as the latest of its partition.

**No fix was attempted**, for lack of time. The record must distinguish a cancellation from a crash before the first report.

**Test.** `test_cancelled_session_is_no_lost_sender` (xfail).
