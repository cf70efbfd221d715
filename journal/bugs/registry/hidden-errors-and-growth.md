# Background errors were hidden or fatal, and bookkeeping grew without limit

**Found by** reading the code.

**Symptom.** None was seen in use. A receiver's failed `save_registry_state` or repair task would leave no trace. An exception in
a timer would make every coordinator step down in turn. Summaries, tombstones and epoch records only accumulated.

**Cause.** Futures were discarded. A reload restores the state that raised. Nothing removed those records.

**Fix.** `LoggingExecutor` logs each task's exception. A failing timer is suspended with a backoff, under a critical health:
[internal-errors.md](../../decisions/internal-errors.md). Tombstones expire, 1,000 epochs are kept, and a trickle is packed ever less often:
[retention.md](../../decisions/retention.md#bookkeeping-that-grew).

**Cost.** Expiring tombstones caused a later bug: [bug-old-disk-keeps-deleted-frames.md](../archive/old-disk-keeps-deleted-frames.md).

**Tests.**

- `tests/faults/test_background_errors.py::test_failed_save_of_the_registry_state_is_logged`
- `tests/faults/test_background_errors.py::test_exception_of_a_replica_task_is_logged`
- `tests/unit/registry/test_internal_errors.py::test_failing_timer_is_suspended_while_everything_else_proceeds`
- `tests/unit/registry/test_growth.py::test_tombstone_stays_until_every_receiver_has_deleted_its_records`
- `tests/unit/registry/test_growth.py::test_only_the_latest_epochs_are_kept_and_a_client_of_an_older_one_is_served`
- `tests/unit/registry/test_growth.py::test_trickle_adds_no_summary_at_each_pause_and_is_packed_once_it_has_ended`
