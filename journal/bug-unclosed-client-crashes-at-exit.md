# A program that does not close its client could crash at exit

**Found by** an independent tester (a model). 2 of 542 such programs died of SIGSEGV after all their frames were saved, and 0 of 549
that closed the client.

**Cause.** The daemon thread of `RegistryClient` runs uvloop, which calls `PyGILState_Ensure` after the interpreter's finalization.

**Failed attempt.** `atexit.register(self.close)` stops the thread. But an exit handler that the program registered earlier runs later,
and its calls then fail with "the client is closed". `test_exit_handler_can_use_the_client` shows that.

**Fix.** That thread runs the event loop of asyncio. It has no native callbacks, and the interpreter ends such a thread when it next takes the GIL.
That loop reports each failed connection as "Connect call failed", so `open_stream` restores the text of the error number.

**Cost.** Each registry call takes more CPU in the client. No frame passes through this loop.

**Test.** `test_no_uvloop_thread_runs_during_finalization`. It checks the cause, because the crash is rare.
