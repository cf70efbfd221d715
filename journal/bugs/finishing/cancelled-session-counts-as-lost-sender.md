# The session of a timed-out `open_sender` counts as a crashed sender

**Found by** an independent tester (a model), with coordinators paused for 0.5 s. Status says "Sender lost", `exclude_gaps` excludes the
frames of an unstarted partition, and `on_gap="exclude"` excludes nothing.

**Cause.** `seal_unused_session` left the cancelled session as the latest of its partition.

**Fix.** The cancellation deletes the session. Its client has discarded the reply and never reuses the key, so the session has no frame.
The releases that reused the key sent no cancellation. No stored format changes.

**Limits.** The session is sealed as before if it has replaced a sender that had not closed, because that sender may really be lost.
A cancellation that arrives after 10 s of silence have sealed the session, or never, changes nothing.

**Tests.** `test_cancelled_session_is_no_lost_sender`, `test_partition_of_a_cancelled_session_is_unstarted_after_a_takeover`,
`test_cancelled_session_hides_no_crashed_sender`.
