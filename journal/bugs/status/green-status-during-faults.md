# Status was green during faults, and misleading otherwise

**Found by** trying the page in a browser with wedges of 15 to 30 s, and two one-hour fault histories.

**Symptom.** "Keeping up" showed with 8 of 76 workers, a receiver down, or the disks full in 8 s. A healthy 30 s processor was
"Stalled", and slow reads gave the advice to add 20,531 workers. The health was "ok" with records lost. Slots in their backoff,
excluded frames and a finished run's hit rate were shown wrongly.

**Cause.** Green was the absence of a finding, and each finding waited for proof. A new coordinator that had counted nothing had
no lost records.

**Fix.** Green needs positive evidence. Demand is the arrival rate times the cost of a wedge, without the time for reads. A run is
a warning until its copies are counted. [green-status.md](../../decisions/green-status.md) has the estimators that failed.

**Cost.** With enough workers, green comes about one wedge time later.

**Tests.**

- `tests/unit/health/test_demand.py::test_too_few_workers_are_never_green`
- `tests/unit/health/test_situations.py::test_receiver_that_is_down_is_the_headline_after_its_repair`
- `tests/unit/health/test_space.py::test_filling_disks_are_the_headline`
- `tests/unit/health/test_demand.py::test_processor_that_takes_30_seconds_is_healthy`
- `tests/unit/health/test_demand.py::test_time_for_reads_is_no_demand_for_workers`
- `tests/unit/health/test_situations.py::test_takeover_never_makes_a_run_with_lost_frames_ok`
- `tests/unit/health/test_demand.py::test_slot_in_its_backoff_is_a_worker_until_it_disconnects`
- `tests/integration/test_status_commands.py::test_excluded_frames_are_not_shown_as_missing`
- `tests/unit/health/test_situations.py::test_finished_run_shows_its_mean_hit_rate`
