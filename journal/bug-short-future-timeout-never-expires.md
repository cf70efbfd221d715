# A very short timeout of a frame's future never expired

**Found by** a developer (a model), while fixing a [missed interrupt](bug-sender-misses-interrupt.md).

**Cause.** On a new `SimpleQueue`, `get(timeout)` of CPython 3.11 first takes a free lock, and then computes the remaining time. If that is
negative, it waits without a limit. So `future.result` with a timeout of microseconds could wait until the frame's outcome.

**Fix.** A `get` without a wait comes first, and takes that lock. It costs one more call for each wait. The other timed waits on such a queue
are for 0.1 s or more, so only a stall of that length between two statements of the C code could extend them to their item's arrival.

**Test.** `test_timeout_that_expires_as_the_wait_starts_is_not_infinite` in `tests/unit/sender/test_futures.py`.
