# Refused frames never made health critical (partly open)

**Found by** an independent tester (a model). A sender refused 217 of 400 frames and closed. With `on_gap="exclude"`, status stayed green.

**Cause.** The loss was derived from samples, which omit a run's first second and end when it drains, and it needed an open sender.

**Fix.** The frame set records when failures were last reported. With `on_gap="exclude"`, the finding outlasts the close.

**Open.** Without exclusion, the lasting warning for the gaps still replaces it at the close. Making that critical too contradicts the
situation `finish_with_gaps` of `test_situation`.

**Test.** `test_frames_that_were_just_given_up_are_critical_for_ten_seconds`, of which `[closed-wait]` is expected to fail.
