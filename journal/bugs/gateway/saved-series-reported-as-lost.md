# After an orderly restart, saved and deleted series were reported as lost

**Found by** an independent tester (a model). It was a regression of the report of lost series. A deleted last run, runs that were created out of order, and a successor that overlapped its predecessor each gave a false warning.

**Cause.** The successor inferred where its predecessor had ended from the latest existing run, at its own start.

**Fix.** Each gateway records the number that follows its latest series. The successor reads that once the predecessor has disconnected, and uses runs only if they are newer than the record. The first start after an upgrade has no record, and reports nothing.

**Tests.** `test_deleted_run_is_no_lost_series` and `test_frame_numbers_that_pass_between_two_gateways_are_reported` in `tests/integration/test_series_accounting.py`, and `tests/unit/gateway/test_ledger.py`.
