# The limits of inotify failed correct attempts

**Found by** an independent tester (a model). An 80 MB netCDF-3 result on `/dev/stdout` overflowed the event queue in 2 of 24 attempts.
With no free inotify instance, no wedge completed.

**Cause.** [The check for a truncation](reopened-standard-output.md) needed every event, and refused the result without them.

**Fix.** If events are missing, [the marker](resized-standard-output-is-refused.md) decides alone.

**Cost.** Without inotify the marker is written up to 0.1 s after the first write, and an earlier truncation is accepted, as in 0.2.0.
If events are missing, a program that reads the file, empties it and writes it again is refused.

**Tests.** `test_event_queue_overflow_fails_no_attempt`, `test_standard_output_is_checked_without_inotify`.
