# A program that does not close its client could crash at exit

**Found by** an independent tester (a model). 2 of 542 such programs died of SIGSEGV after all their frames were saved, and 0 of 549
that closed the client.

**Cause.** The daemon thread of `RegistryClient` runs uvloop, which calls `PyGILState_Ensure` after the interpreter's finalization.

**Failed attempt.** `atexit.register(self.close)` stops the thread. But an exit handler that the program registered earlier runs later,
and its calls then fail with "the client is closed". `test_exit_handler_can_use_the_client` shows that.

**Second failed attempt.** With the event loop of asyncio on that thread, the test passed. But that loop releases the GIL at each system
call. An independent tester (a model) gave a program ten threads that parse JSON, and killed the coordinator: every probe exceeded its
2 s, and `finish` failed in 3 of 3 runs, against 0 of 10 with uvloop. Pings and renewals have similar timeouts, so the change was undone.

**Fix.** CPython releases the arguments of exit handlers after the last handler and before finalization. The `__del__` of such an
argument makes each loop's thread wait in Python code, where it is as safe as any daemon thread. It does not close the client, because the
calls of the program's daemon threads would then raise and print during finalization.

**Test.** `test_no_uvloop_thread_runs_during_finalization` forces the crash: a reply arrives while an exit handler of the C library sleeps.
Its first version required the thread to be gone during Python's exit handlers, which still need it.
