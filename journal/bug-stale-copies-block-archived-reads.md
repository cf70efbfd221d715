# Stale copies block reads of archived hits (open)

**Found by** an independent tester (a model), in the [fix for delayed drops](bug-delayed-drop-erases-repeat.md). A receiver missed the release
of a killed sender's frames, and returned while the other was down. `iter_frames` over archived hits then failed after 30 s.

**Cause.** The registry does not record whether a session was sealed before a release, so it keeps those copies as possible repeats.
Reads of their range wait for a second copy.

**Not tried.** Storing the order of seals and releases. The fix stays, because the bug before it erased acknowledged frames.

**Test.** `test_stale_copies_of_a_sealed_session_block_no_read`, expected to fail.
