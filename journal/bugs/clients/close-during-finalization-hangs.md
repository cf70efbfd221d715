# Closing a sender during the interpreter's exit blocked for ever

**Found by** an independent tester (a model). The `__del__` of a module-level object called `sender.close()`, and the program never exited.

**Cause.** Finalization had stopped the daemon thread that notifies the caller.

**Fix.** `close` and `flush` of an open sender then raise `UnavailableError`, because no thread can send its frames. A closed sender does not wait.

**Test.** `test_close_during_finalization_does_not_block`.
