# Segments that were unreadable at startup were invisible to seals and drains

**Found by** a review of the code (a model), and reproduced on a real cluster.

**Symptom.** After a power failure, two receivers could not read the segments of a dead sender. A plain `finish` fixed the count below an
acknowledged frame. A drain could retire such a receiver although it held a last copy.

**Cause.** The records of such a segment are unknown, so they are in neither the inventory nor the quarantine.

**Fix.** A receiver reports `unreadable_collection_ids`, an optional field that is not stored. The seal, finish and deletion of those runs
treat it like an [absent disk](absent-disk-counts-as-listed.md) once two failure domains are affected. A drain always does.

**Rejected.** One count for the whole receiver: old bad sectors in two failure domains would block the seals of every later run.

**Cost.** The finish of such a run waits for a repair, a replacement or `--force`. Unreadable segments do not keep a loss from being final.
If one copy is in an unreadable segment and the other is lost, `finish` does not wait, and warns that last frames may be lost.

**Tests.** `test_finish_waits_for_frames_that_restarted_receivers_cannot_list`,
`test_drain_waits_while_an_unreadable_segment_may_hold_a_last_copy`.
