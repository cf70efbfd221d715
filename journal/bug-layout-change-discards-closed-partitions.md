# A sender of a new layout cancels the close of earlier ones

**Found by** an independent tester (a model). After 0/2 and 1/2 closed and 0/3 repeated a frame, a finish excluded no unsent frame.

**Cause.** A partial overlap replaces a whole session.

**Fix.** Open, not attempted.

**Test.** `test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout` (xfail).
