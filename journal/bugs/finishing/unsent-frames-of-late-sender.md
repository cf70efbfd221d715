# The close of a sender that opened after the finish excludes nothing

**Found by** an independent tester (a model). With `on_gap="exclude"`, after `finish(200)` and then a sender that omits frame 7,
wedge 0 gets no grant until `finish` is repeated.

**Cause.** Nothing says whether such a sender is the last one, so its final report lacks `has_sent_all`.

**Failed attempt.** The first sender of a partition set it. That excluded the frames of its successors for good, which is worse than a wait:
see [bug-close-excludes-frames-of-successor.md](close-excludes-frames-of-successor.md).

**Test.** `test_close_of_the_first_sender_excludes_its_unsent_frames_if_it_opened_after_the_finish`, expected to fail.

**Later.** Fixed: `test_close_of_the_first_sender_excludes_its_unsent_frames_if_it_opened_after_the_finish` passes.
