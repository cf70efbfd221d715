# SIGCONT before SIGTERM hid the signal from a slot's trace

**Found by** an independent tester (a model). Slurm ends a job with SIGCONT and then SIGTERM. A processor whose native library installs
a handler for one call then returned about 10 of 100 frames, and the result was accepted as complete, 4 of 4 times.

**Cause.** Only the slot's main thread was traced. SIGCONT puts a traced thread into a stop, so the kernel gave SIGTERM to another thread.
It does the same if the main thread blocks the signal.

**Fix.** The supervisor traces every thread of the slot, including later ones.

**Cost.** Each start and exit of a thread in a slot waits for the supervisor.

**Test.** `tests/faults/test_worker_evidence.py::test_signal_to_a_native_handler_on_another_thread_fails_the_attempt`.
