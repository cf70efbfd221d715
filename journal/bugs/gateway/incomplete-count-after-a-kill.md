# Status counts too few incomplete frames after a gateway has ended (open)

**Open.**

**Found by** two independent testers (models), as a lead of their random scans: 0 of 23 and 0 of 1 after kills, and 294 of 300 after orderly hand-overs.

**Cause.** A gateway reports the count at intervals, and its successor adds to the last report. That explains the kills. The hand-overs have not been examined.

No fix has been tried. The successor could read the metadata of the frames that were saved after the last report, if the report said which those are.

**Test.** `test_status_counts_an_incomplete_frame_that_a_killed_gateway_had_not_reported` is expected to fail. It suppresses the first gateway's reports.
