# Ctrl-C in `open_sender` completed the partition

**Found by** an independent tester (a model). A stored `finish()` took effect with 20 of 40 frames, and the retry was refused.
With `on_gap="exclude"`, the other 20 were excluded.

**Cause.** `SenderDriver` closed the interrupted sender as if it had sent all its frames.

**Fix.** That close reports `has_caller_failed`, like an exception in the `with` block.

**Cost.** Without a retry, the run needs a finish with `frame_count` or `stopped_early`.

**Test.** `test_finish_awaits_the_retry_of_an_interrupted_open_sender`.
