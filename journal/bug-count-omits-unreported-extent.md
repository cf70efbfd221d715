# A derived frame count omitted frames that a sender could not report

**Found by** an independent tester (a model). With a receiver down and etcd or the coordinator paused for 2 s, a sender buffered 200
frames and was killed. The run was "Complete" with 100 of 300 frames, and the count was not uncertain.

**Cause.** `close_connection` considered parked calls, but not replies that await etcd or requests that a paused coordinator reads late.
A sender that [dies before a restored registry records it](bug-restore-forgets-waiting-sender.md) leaves no trace either, and a finish
can [precede the close of an aborted sender](bug-frames-after-an-abort-are-no-gaps.md).

**Fix.** The registry cannot learn of those frames, so it marks the count as uncertain:

- A close of a connection during a stall of 1 s or more, or within 0.5 s of it, no longer proves that the last report was current.
- A session that a restore forgot leaves a derived count uncertain, unless a later session, its sender's close or a master file covers its last frame.
- So does an aborted sender that states a higher extent after the finish.

With real processes and etcd paused, the count of 100 is now uncertain. Without the pause it is 300, and certain.

**Rejected on paper.** Distrusting every close while a receipt is pending. A busy sender often has one, so ordinary crashes would be uncertain at random.

**Cost.** After a restore, a run whose sender had closed properly looks the same as one whose sender crashed. `finish(frame_count)` confirms its count.

**Limits.** Frames that a sender accepted in the last 0.5 s before a crash, or during a stall of under 1 s, can be unreported. Neither they nor a forgotten
sender without any saved frame leave a trace.

**Test.** `test_count_covers_an_unreported_extent_or_is_uncertain`. Its stall of etcd took no time, like an ordinary crash, and now lasts 2 s as in the find.
