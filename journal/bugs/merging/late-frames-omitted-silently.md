# `merge` and the frame table omitted late frames without a warning

**Found by** an independent tester (a model). After a silence of the detector, 90 of 100 saved images were in no result. The merge had 10 crystals and no warning, and an archive did not show those frames at all.

**Cause.** Late frames are listed among the exclusions, and these readers took every exclusion for an operator's. They did not read the reason for a pause either.

**Fix.** The status of an archived run has `late_frames` and `pause_reason`, and both readers warn of them.

**Tests.** `test_late_frames_and_a_pause_are_reported_by_every_reader`.
