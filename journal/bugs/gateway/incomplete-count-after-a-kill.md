# Status counted too few incomplete frames after a gateway had ended (fixed in part)

**Found by** two independent testers (models), as a lead of their random scans: 0 of 23 and 0 of 1 after kills, and 294 of 300 after orderly hand-overs.

**Cause.** The tracker gave the incomplete frames to the writer once a second, and in a resumed run the writer counted them only once they were saved. So a kill lost up to a second of the count.
A successor also added its own count to the one that it had read while its predecessor still held the run, so it omitted the predecessor's last report.

**Fix.** The writer reports the count before it gives a batch with an incomplete frame to its sender, and does not wait for the answer. A successor reads the saved frames and the count again once its session has opened,
because nobody else can add to them after that. That replaces the periodic copy, the tracker's second set of ids, and the separate count for resumed runs.

**Cost.** A run with a dead port makes one call for each batch, in place of one a second. A frame that is counted and then lost, by a kill or an overflow, stays in the count.

**What is open.** A gateway that is killed while the registry is down has reported nothing since the outage began.

| Option | Why not |
|---|---|
| The frames wait for the registry's answer | The same kill would then lose the frames themselves |
| The successor reads the metadata of the saved frames | A receiver returns only whole frames, so that is terabytes for a long run. Reading only the uncounted ones needs a stored extent, which every healthy run would have to update. It would not cover a run without a successor, or released frames |
| The count is stored on the receivers | An address has one content, so each update needs a granted id of its own. Only the finish has one, and it includes the count |

**Tests.** `test_status_counts_the_incomplete_frames_of_a_gateway_and_its_successor`. `test_status_counts_an_incomplete_frame_that_a_killed_gateway_had_not_reported` suppresses every report of the first gateway, and is expected to fail.
