# Ctrl-C during a client call could raise `RuntimeError`

**Found by** an independent tester (a model), who interrupted `list_runs` with a timer. About 1 in 800 interrupts became a `RuntimeError`,
which `except Exception` swallows.

**Cause.** `Future` uses a `threading.Condition`, which acquires and releases its lock in Python code. An interrupt just after `wait` has
released the lock makes the `with` block release it again. One just after `__enter__` has acquired it leaves it held, and the registry
thread then blocks for ever at the reply. Reads and writes of records use futures too, and `Thread.start` waits in the same way.

**Fix.** `InterruptSafeFuture` has a lock that is entered in C, and waits outside it on the `Waiter` that the sender already used.
`start_thread` raises the interrupt instead of the error that follows it.

**Cost.** The class replaces the private attribute `Future._condition`. A waiting thread wakes five times a second.

**Test.** `test_interrupt_anywhere_in_a_request_is_raised_and_blocks_no_later_request`.
