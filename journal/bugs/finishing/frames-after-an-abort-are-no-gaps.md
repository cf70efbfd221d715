# Frames that failed after a sender's abort were no gaps

**Found by** an independent tester (a model). A paused sender woke while another held its partition, and its next 400 frames failed.
`close` named them, but its `finish()` fixed the count at 202 of 600, and the run was "Complete".

**Cause.** The abort sent `CloseSender` at once, and no request covered the frames that the program passed later.

**Fix.** `flush` and `close` repeat that request if the frame extent has risen, and wait for the answer. The registry takes the extent of a repeat.

**Limit.** A finish by another client before that `flush` or `close` still fixes the lower count, as it does for any frame that is sent after a finish.
The repeated request then [makes it uncertain](count-omits-unreported-extent.md).

**Test.** `test_frame_count_covers_the_frames_that_fail_after_an_abort`.
