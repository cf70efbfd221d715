# The stack dump of a slow test crashed its process

**Found by** continuous integration, at a load average of 250: a pytest process died in the middle of a stack dump, 240 s into
`test_mutation_is_caught[delete_before_adoption]`. A developer (a model) saw the same in another run.

**Cause.** `faulthandler_timeout` was 240 s, below the tests' timeout of 600 s. Its watchdog thread reads the frames of other
threads without the GIL, while a busy test frees them. On CPython 3.11.7, a loop of Python calls with a dump every 2 ms ended in a
segmentation fault within 0.7 s, in three runs of three.

**Fix.** The watchdog starts at 660 s. `pytest-timeout` prints every thread's stack first, with the GIL, so the watchdog runs only
for a process that ignores that timeout. No test has more time than before. An independent tester (a model) showed that this alone
printed nothing if the teardown blocked too, because a failure cancels both timers. The watchdog therefore restarts for each teardown.

**Cost.** A stuck test prints its stacks at its timeout, not after 240 s.

**Test.** `tests/unit/test_timeout_settings.py` checks the order of the timeouts, and a blocked teardown. It does not reproduce the crash.
