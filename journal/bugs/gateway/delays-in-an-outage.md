# In an outage, a late end message delayed SIGTERM by ten minutes, and open waits delayed a `PUT`

**Found by** an independent tester (a model). The gateway exited with 1 and "0 frames of 1 series were not saved". 150 waits delayed a `PUT` by 15 s. With a slow registry, a third of the runs lacked the event `run_finished`.

**Cause.** An end message after the armed images opens a series of its own, which waited for the registry. Each poll of a wait blocked one of the API's 40 threads. A finish that the registry had applied from the receivers was not logged.

**Fix.** A stop does not wait for an end message whose series this gateway has declared. Any other lone end message may still finish a predecessor's run, so it is awaited. Polls have their own threads. A stored finish is logged too.

**Tests.** `test_late_end_message_does_not_delay_the_stop` and `test_finish_that_the_registry_applies_first_is_logged` in `tests/faults/test_gateway_without_registry.py`, and `test_blocked_waits_do_not_delay_other_calls` in `tests/unit/test_api_waiting.py`.
