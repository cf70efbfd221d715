# A slow signal handler disabled the timeout of a frame's future

**Found by** an independent tester (a model). A handler took 0.25 s and returned, and `future.result(timeout=2)` then never timed out.

**Cause.** CPython 3.11 runs the handler inside `SimpleQueue.get`. If the timeout expires meanwhile, the remainder is negative, which means
no limit. [Waiting in steps of 0.2 s](../clients/sender-misses-interrupt.md) made that likely.

**Fix.** The caller waits on a plain lock, whose `acquire` times out correctly. So do a blocked send, `open_sender`, `flush` and `close`.

**Test.** `test_timeout_expires_after_a_slow_signal_handler`.
