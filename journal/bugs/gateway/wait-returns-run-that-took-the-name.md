# The API's wait returned another run while the gateway did not answer

**Found by** an independent tester (a model). Another run had taken the requested name, and the gateway was paused.

**Cause.** Only the gateway's memory linked the settings to their run, and the API treated no answer like "no such settings". That broke "unknown is not good".

**Fix.** The wait goes on while the gateway does not answer. To do so also for a refused connection would have blocked every wait after a gateway's end, and gained nothing,
because a successor knows no settings either. So the run now records `requested_name`, and the API looks for it in `NAME.2`, `NAME.3` and so on when no gateway knows the name.
That also removes the documented exception for a restart after the series. Settings that a restart loses before their series still leave no record.

**Tests.** `tests/integration/test_next_run.py::test_wait_never_returns_the_run_that_took_the_name`.
