# A call after the last exit handler timed out

**Found by** an independent tester (a model). An object that only `atexit` referred to closed its sender in `__del__`. The close raised
`UnavailableError` after 30 s, and the run was never finished. So did any call after `atexit._run_exitfuncs()`.

**Cause.** [The fix of the crash at exit](unclosed-client-crashes-at-exit.md) blocked the registry thread for ever when `atexit`
released its guard. `atexit` releases arguments in the order of their registration, so the program's destructors ran later.

**Fix.** The thread is no longer blocked for ever. It sleeps in Python, and polls its loop without blocking every 10 ms.

**Cost.** Such late calls take tens of milliseconds. The crash remains possible if the thread is descheduled inside one poll, which takes
microseconds, until finalization has ended.

**Test.** `test_destructor_after_the_last_exit_handler_finishes_its_run`.
