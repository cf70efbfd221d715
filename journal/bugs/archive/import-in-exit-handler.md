# A first import inside an exit handler fails (open)

**Found by** an independent tester (a model). It raises `RuntimeError`, as in 0.2.0.

**Cause.** The import of uvloop registers a handler in `threading`, which has shut down by then.

**Not fixed.** No fix was tried.

**Test.** `test_first_import_in_an_exit_handler_succeeds`, which is expected to fail.
