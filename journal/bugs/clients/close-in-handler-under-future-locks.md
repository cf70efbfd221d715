# `close` in a signal handler waited for ever if the handler had interrupted a method of a future

**Found by** a reviewer (a model), by reading. A test that runs a handler at every step of `wait`, `as_completed`, `result` and `add_done_callback` showed it in all four.

**Cause.** `close` waits for the network thread, which needed the lock of the batch's outcome, or a lock of the standard `Future` or of its waiter. The interrupted thread held that lock.

**Options.** Refusing the call, [as for the sender's own locks](close-in-handler-under-other-locks.md), cannot see the locks of the standard library. The refusal's exception
would also leave them held, because `wait` acquires them in Python code, and the `close` of a `with` block would then hang. A `KeyboardInterrupt` had that effect too.

**Fix.** The network thread takes no lock of a future. An outcome has no lock, and a short-lived thread completes the standard part of those futures that `wait` or `as_completed` has seen.
A caller that comes before that thread completes the future itself, so `wait(futures, 0)` after `close` still finds each one done.

**Cost.** One thread is started for each batch that was unacknowledged when `wait` or `as_completed` saw it. Other callers pay nothing.
On a host with ten runnable threads for each core, a `wait` for one frame took 2.5 ms instead of 0.1 ms, which is the delay until the new thread runs.

**Tests.** `test_resolver_is_not_blocked_by_a_signal_handler_at_any_step_of_a_call`, `test_lock_that_an_interrupted_wait_has_left_held_does_not_block_the_resolver`.
