# SIGCONT before SIGTERM hid the signal from a slot's trace

**Found by** an independent tester (a model). Slurm ends a job with SIGCONT and then SIGTERM. A processor whose native library installs
a handler for one call then returned about 10 of 100 frames, and the result was accepted as complete, 4 of 4 times.

**Cause.** Only the slot's main thread was traced. SIGCONT puts a traced thread into a stop, so the kernel gave SIGTERM to another thread.
It does the same if the main thread blocks the signal.

**Fix.** The supervisor traces every thread that exists after the import. If one of them was stopped during an attempt and the slot absorbed no
signal, an undeclared result waits for the commit delay, and is released if the supervisor gets a signal.

**Failed attempt.** Following each new thread makes its start wait for the supervisor. The slot of a paused supervisor then stalled, and left
its draft in the archive. Failing each attempt that gets SIGCONT would complete nothing under a tool such as `cpulimit`.

**Cost.** The commit delay after a stop, which a timer signal causes too. A restored native handler on a thread that started after the import is still
missed if the supervisor gets no signal, or if the main thread blocks the signal and no stop occurs. Declared frames cover both.

**Tests.** `tests/faults/test_worker_evidence.py`: `test_signal_to_a_native_handler_on_another_thread_fails_the_attempt` and
`test_result_is_released_if_sigcont_may_have_sent_the_signal_to_an_untraced_thread`.

The open case is expected to fail in `test_signal_to_a_native_handler_on_a_new_thread_fails_the_attempt`.

**Later.** Fixed: [the supervisor now traces every thread](../../decisions/undeclared-results.md), and `test_signal_to_a_native_handler_on_a_new_thread_fails_the_attempt` passes.
