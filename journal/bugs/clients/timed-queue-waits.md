# A signal handler disabled the timeouts of the worker's supervisor and of `shed_frames`

**Found by** a developer (a model), as the same kind as [an earlier bug](../workers/signal-handler-disables-timeout.md).

**Cause.** Both waited in `SimpleQueue.get`, which waits without a limit if its timeout expires during a signal handler. A worker then
no longer checked `--idle-timeout`. `shed_frames` on the main thread would have waited for ever for a closed sender.

**Fix.** Both wait on a `Waiter`. No timed `SimpleQueue.get` is left.

**Tests.** `tests/unit/test_timed_waits.py`.
