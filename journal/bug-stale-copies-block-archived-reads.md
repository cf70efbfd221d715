# Stale copies block reads of archived hits

**Found by** an independent tester (a model), in the [fix for delayed drops](bug-delayed-drop-erases-repeat.md). A receiver missed the release
of a killed sender's frames, and returned while the other was down. `iter_frames` over archived hits then failed after 30 s.

**Cause.** The registry did not record whether a session was sealed before a release, so it kept those copies as possible repeats.
Reads of their range waited for a second copy.

**Fix.** A release records the discarded frames that a sealed session required. Their copies in that series have the target none. If a receiver is
absent, the release also stores them for a takeover, in a bitmap with the session's id. A seal that a forced finish ended does not count, because two
domains may not know of it.

**Failed attempt.** Storing the bitmap at every such release added a transaction, so simulation seed 1149 no longer reached the race that its test requires.

**Cost.** One more `bitmap-block` write for each such release while a receiver is absent. Copies stay possible repeats if an earlier version released
them, or if their receiver failed between the last release and its drop, and a takeover followed.

**Test.** `test_stale_copies_of_a_sealed_session_block_no_read`.
