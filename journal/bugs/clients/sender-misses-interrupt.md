# A waiting sender could miss Ctrl-C

**Found by** the test suite on a loaded machine: `test_first_interrupt_during_the_flush_saves_the_buffer` hung, with the program still in
its first wait.

**Cause.** Python runs a signal's handler between bytecodes of the main thread. A signal that arrives after the last such check and before
the thread blocks, or that another thread takes, wakes nobody. `flush`, `close`, a blocking send and a future waited without a timeout, so the
interrupt took effect only when the receivers answered.

**Fix.** Those waits return to the interpreter every 0.2 s.

**Cost.** Five wakeups a second while a caller is blocked.

**Test.** `test_interrupt_that_does_not_wake_the_main_thread_ends_its_wait` in `tests/faults/test_sender_close.py` has another thread take the signal.
