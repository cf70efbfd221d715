# Putting back a lost wedge file erases a wedge that was sent again (open)

**Found by** an independent tester (a model). Under `--keep hits --release`, a file without hits was lost. Its whole wedge was sent again to fill
a gap, and released. The old file was then put back over the new one, and 50 of 50 frames of the gap were lost. Sending the gap twice has the same effect.

**Cause.** A release waits only while a stub is missing and a frame is new. Repeats end both conditions.

**Attempts.** Waiting whenever a stub is missing covers the second case, but [stopped acquisition](bug-lost-stubs-block-release.md) after a permanent
loss. Not tried: storing which frames the lost file had.

**Test.** `test_repeats_permit_no_release_of_new_frames_into_a_lost_file`, expected to fail.
