# A refused deletion can make intact frames count as lost (open)

**Found by** an independent tester (a model), who repeated `run delete` while an archiver with `--release` worked on a backlog.

**Symptom.** Status listed released frames as lost for 37 s or more, although their wedge file was intact.

**Cause.** The deletion's audit finds a wedge file absent. The archiver then writes and releases it, and the audit's `ReportFiles` arrives afterwards.
The registry cannot tell that the report is stale. This order was derived from the code, and the test forces it.

**Not fixed.** No fix was attempted. A report needs a version of the directory from before the read, which changes the protocol.
Ignoring reports about released frames would hide real losses.

**Test.** `test_report_from_before_a_release_marks_no_frame_as_lost`, which is expected to fail.
