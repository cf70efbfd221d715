# A series got another point's name, sample and geometry

**Found by** an independent tester (a model). A series was lost with its connection, and the next one took its settings. A delayed series whose settings had been withdrawn took the next ones. After a restart, a series silently got the gateway's options.

**Cause.** Only a JUNGFRAU's gateway discarded settings at a disconnection. Nothing recorded that discarded settings might still have a series, on its way or yet to be armed.

**Fix.** A lost connection or reader discards the settings. The series that follows discarded settings is marked with `settings_error`, and the registry keeps their name for a successor. No series gets new settings until a probe has shown that nothing is in transit; see [the decision](../../decisions/series-accounting.md). A `PUT` now waits for one write of the registry, and a `DELETE` for one round trip to the detector. A scan point of `benchmarks.api` took 1,136, 1,169 and 1,165 ms, against 1,104, 1,099 and 1,161 ms for 0.4.1, in alternating runs at a load average of about 100.

**Tests.** `test_lost_connection_discards_the_settings_and_marks_the_next_series`, `test_series_whose_settings_are_withdrawn_in_transit_takes_no_others` and `test_series_after_a_restart_is_marked_if_settings_were_lost` in `tests/integration/test_series_accounting.py`.
