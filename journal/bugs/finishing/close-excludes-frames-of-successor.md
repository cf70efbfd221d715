# A sender's close excluded the frames of its successor

**Found by** an independent tester (a model). With `on_gap="exclude"` and `finish(200)` first, a sender that raised before its first frame
excluded all 200 frames, and those of its retry got no result. So did the first of two successive senders with the second's frames.

**Cause.** Two fixes made a close after the finish exclude the unsent frames, whatever the reason for the close.

**Fix.** A close excludes nothing if the sender opened after the finish, or if an exception leaves its `with` block.

**Cost and limit.** Those gaps wait for a sender or for `finish(stopped_early=True)`, which reopens
[bug-unsent-frames-of-late-sender.md](unsent-frames-of-late-sender.md). A `finish` after the close still excludes them.

**Tests.** `test_sender_that_opens_after_the_finish_excludes_no_frame_of_its_successor` and
`test_sender_that_exits_by_an_exception_after_the_finish_excludes_no_frame`.
