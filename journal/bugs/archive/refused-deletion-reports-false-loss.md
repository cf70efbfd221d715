# A refused deletion made intact frames count as lost

**Found by** an independent tester (a model), who repeated `run delete` while an archiver with `--release` worked on a backlog.

**Symptom.** Status listed released frames as lost for 37 s or more, although their wedge file was intact.

**Cause.** The deletion's audit found a wedge file absent. The archiver then wrote and released it, and the audit's `ReportFiles` arrived afterwards.

**Fix.** The audit fetches the released frames before it reads, and lists the other absent frames in `unreleased_frames`. The registry ignores those
that it has released since, because a release needs a verified file. Ignoring every report about released frames would hide real losses.

**Cost.** One registry call for each audited directory, and an optional field. If a file is released and then lost during one audit,
the deletion is still refused, but only the next read or scrub reports the loss.

**Tests.** `test_release_during_the_audit_of_a_deletion_marks_no_frame_as_lost` forces the order on real processes.
The report in `test_report_from_before_a_release_marks_no_frame_as_lost` now has the field, and the test also checks that a later report counts.
