# Two merge tests took an interim report for the last of its poll

**Found by** a full test run on an overloaded machine. At a load average of 500, `test_partial_copy_that_arrives_during_a_merge_is_refused` saw half of the crystals, and `test_drained_runs_do_not_delay_an_outage_warning` one call too many.

**Cause.** A following merge also reports every 2 s while results are waiting, as it should. Six tests had each turned that off, and about ten others that step through the reports had not.

**Fix.** `tests/conftest.py` turns the interim reports off for every test, and the six copies are gone. No test had covered those reports, so one does now.

In the same run, `test_migrated_directories_are_read_verified_and_continued` waited over 60 s for an archiver. Its passing variants took 141 to 161 s there, against under 30 s in a normal run, so this was put down to the load and not changed.

**Tests.** `test_slow_poll_reports_before_its_last_result`, and the two above.
