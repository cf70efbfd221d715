# Receivers filled although `archive --release` ran

**Found by** an independent tester (a model).

**Symptom.** Ingest stopped when workers were absent, wedges had gaps, or results accumulated. Each time, status advised the
command that was running.

**Cause.** A frame was released only when every run had its result, and results were never released. The gateway excluded gaps
only after a series was saved, which needed the space.

**Fix.** When space is short, unprocessed wedges, results and attachments are released too:
[retention.md](../../decisions/retention.md#the-order-of-releases). The gateway excludes gaps during the series:
[gateway-connections.md](../../decisions/gateway-connections.md#when-a-missing-image-is-final).

**Cost.** At least one worker host must mount the archive.

**Tests.**

- `tests/faults/test_retention.py::test_acquisition_needs_no_worker_and_no_complete_wedge`
- `tests/unit/registry/test_retention.py::test_wedges_with_pending_gaps_are_released_while_their_sender_is_open`
- `tests/faults/test_retention.py::test_released_results_and_attachments_stay_readable`
- `tests/faults/test_gateway_faults.py::test_dropped_images_are_excluded_while_the_series_runs`
- `tests/unit/health/test_space.py::test_full_disks_name_their_cause_and_no_command_that_is_running`
