# A derived frame count can omit frames that a sender could not report (open)

**Found by** an independent tester (a model). With a receiver down and etcd or the coordinator paused for 2 s, a sender buffered 200
frames and was killed. The run was "Complete" with 100 of 300 frames, and the count was not uncertain.

**Cause.** `close_connection` considers parked calls, but not replies that await etcd or requests that a paused coordinator reads late.
A sender that [dies before a restored registry records it](bug-restore-forgets-waiting-sender.md) leaves no trace either, and a finish
can [precede the close of an aborted sender](bug-frames-after-an-abort-are-no-gaps.md).

**No fix was attempted**, for lack of time. Passing `frame_count` to `finish` avoids the bug.

**Test.** `test_count_covers_an_unreported_extent_or_is_uncertain` (xfail).
