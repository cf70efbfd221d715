# A metadata key such as `filename` made `wait` hang for good

**Found by** an independent tester (a model). The run was complete, but `wait` gave 504 for as long as the gateway lived. The keys `event`, `run` and `log_rows` forged log records.

**Cause.** The event `run_created` had the run's metadata as its fields. `logging` raises `KeyError` for a field with the name of an attribute of `LogRecord`, and the callback recorded the run for `wait` only after it had logged.

**Fix.** The event has a fixed set of fields, and the run is recorded first. No other call of a logger takes its field names from input. The log no longer has a run's metadata, which the run itself has.

**Tests.** `test_metadata_keys_are_no_fields_of_the_log` in `tests/integration/test_next_run.py`.
