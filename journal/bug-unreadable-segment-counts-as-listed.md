# Segments that are unreadable at startup are invisible to seals and drains

**Found by** a review of the code (a model), and reproduced on a real cluster.

**Symptom.** After a power failure, two receivers cannot read the segments of a dead sender. A plain `finish` does not wait for its
acknowledged frames.

**Cause.** The records of such a segment are unknown, so they are in neither the inventory nor the quarantine.

**Open.** A receiver must report such segments, as an input of [`has_listed_all_disks`](bug-absent-disk-counts-as-listed.md).

**Test.** `test_finish_waits_for_frames_that_restarted_receivers_cannot_list[unreadable segment]`, expected to fail.
