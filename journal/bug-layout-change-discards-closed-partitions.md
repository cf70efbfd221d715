# A sender of a new layout cancels the close of earlier ones

**Found by** an independent tester (a model). After 0/2 and 1/2 closed and 0/3 repeated a frame, a finish excluded no unsent frame.
After 0/4 filled the last gap, a finish waited although all expected frames were saved.

**Cause.** A partial overlap replaces a whole session.

**Fix.** Open, not attempted.

**Tests.** `test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout`,
`test_finish_takes_effect_after_another_layout_fills_the_last_gap` (both xfail).
