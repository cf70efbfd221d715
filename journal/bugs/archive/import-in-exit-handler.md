# A first import inside an exit handler failed

**Found by** an independent tester (a model). It raised `RuntimeError`, as in 0.2.0. So did a first use in a thread that outlives the main thread.

**Cause.** uvloop imports `concurrent.futures.thread`, which registers a handler in `threading`. That refuses once the main thread has ended.

**Rejected.** Importing that module together with `wedgeline` takes 18 ms, during which the command cannot handle Ctrl-C, and does not help if `wedgeline` itself is first imported in the handler.

**Fix.** After that shutdown, the package imports the module with `threading._register_atexit` replaced by a call of the handler. The module then has the state that an earlier import would have given it. These names are private,
so the code runs only in the state that used to fail.

**Limit.** From Python 3.12 on, an exit handler cannot start a thread (python/cpython#113964), so it can import `wedgeline` but cannot connect.

**Tests.** `test_first_import_in_an_exit_handler_succeeds`, `test_first_use_after_the_end_of_the_main_thread_saves_a_frame`.
