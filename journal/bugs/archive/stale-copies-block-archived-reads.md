# Stale copies block reads of archived hits

**Found by** an independent tester (a model), in the [fix for delayed drops](../receivers/delayed-drop-erases-repeat.md). A receiver missed the release
of a killed sender's frames, and returned while the other was down. `iter_frames` over archived hits then failed after 30 s.

**Cause.** The registry did not record whether a session was sealed before a release, so it kept those copies as possible repeats.
Reads of their range waited for a second copy.

**Fix.** A release stores, in a bitmap with the session's id, the discarded frames that a sealed session required. Their copies in that
series have the target none, also after a takeover. A seal that a forced finish ended does not count, because two domains may not know of it.

**Failed attempt.** The added write changed the schedule of simulation seed 1149, which then missed the race that its test requires. Storing the
bitmap only while a receiver was absent kept that schedule. But reads were still blocked if a receiver failed between the release and its drop, and
a takeover followed. The test now runs the seed unchanged, and then seeded continuations of it until one reaches the race.

**Cost.** One more `bitmap-block` write for each such release. Releases by earlier versions may have no bitmap, so their copies stay possible repeats.

**Test.** `test_stale_copies_of_a_sealed_session_block_no_read`.
