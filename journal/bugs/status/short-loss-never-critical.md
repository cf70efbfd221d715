# Refused frames never made health critical

**Found by** an independent tester (a model). A sender refused 217 of 400 frames and closed. With `on_gap="exclude"`, status stayed green.

**Cause.** The loss was derived from samples, which omit a run's first second and end when it drains, and it needed an open sender.

**Fix.** The frame set records when failures were last reported, and the finding lasts 10 s from then, whether or not the sender closes.
A first fix did so only with `on_gap="exclude"`, so `status --check` and the alert still missed a loss just before any other close.

**Replaced test.** The situation `finish_with_gaps` of `test_situation` required a warning about 8 s after a loss, against the documented
10 s. It now checks the same after those 10 s, and `finish_right_after_a_loss` requires the critical finding at the earlier time.

**Test.** `test_frames_that_were_just_given_up_are_critical_for_ten_seconds`.
