# A finish before the sender's close excluded no unsent frames

**Found by** an independent tester (a model).

**Symptom.** With `on_gap="exclude"`, a `finish` inside the sender's `with` block left the frames that were never sent as gaps.
Their wedges got no result until `finish` was repeated.

**Cause.** Only `finish` excluded unsent frames, and only those of senders that had closed.

**Fix.** A close after the finish excludes the unsent frames of that sender's partition. After a finish, an idle sender also ends
its session with a final report, and may still send. The report of a close therefore carries `has_sent_all`, and a sender that
closes after its idle session has ended sends `CloseSender`. The gateway's senders never set the field: it closes them between
two triggers of a finished run, and the first version of the fix would have excluded the later images.

**Cost and limit.** One request for such a close. The exclusion waits while a session is being sealed or frames await
adoption, [also across a takeover](takeover-loses-exclusion.md).

**Tests.** `test_close_after_the_finish_excludes_the_frames_that_were_never_sent` and
`test_close_after_the_finish_excludes_the_unsent_frames`.
