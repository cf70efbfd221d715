# Reads and commits failed once the main thread had ended

**Found by** an independent tester (a model). They raised "cannot schedule new futures after interpreter shutdown", and the program exited with 0.

**Cause.** `ThreadPoolExecutor` refuses tasks from the end of the main thread on.

**Fix.** The client uses `rpc/daemon_executor.py`. `multiprocessing.pool.ThreadPool` was rejected, because it starts all its threads at once.

**Test.** `tests/integration/test_client_arguments.py::test_client_works_on_a_thread_that_outlives_the_main_thread`.
