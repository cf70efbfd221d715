# A very short timeout of a frame's future never expired

**Found by** a developer (a model), while fixing a [missed interrupt](sender-misses-interrupt.md).

**Cause.** On a new `SimpleQueue`, `get(timeout)` of CPython 3.11 first takes a free lock, and then computes the remaining time. If that is
negative, it waits without a limit. So `future.result` with a timeout of microseconds could wait until the frame's outcome.

**Fix.** A `get` without a wait came first, and took that lock. [A signal handler](../workers/signal-handler-disables-timeout.md) had the same
effect, so the queue has since been replaced.

**Test.** `test_timeout_that_expires_as_the_wait_starts_is_not_infinite` in `tests/unit/sender/test_futures.py`.
