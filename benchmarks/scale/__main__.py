"""The scale measurements that need one machine. Prints a table, then one line of JSON."""

import json
from functools import partial
from pathlib import Path

import cyclopts

from benchmarks.scale import clients, commit_rate, coordinator_load, kept_runs, long_run, many_runs
from benchmarks.suite import Settings, run_measurement

measure_10000_workers = partial(clients.measure_workers, worker_count=10_000, receiver_count=24, wedge_seconds=2.8)
measure_connected_workers = partial(measure_10000_workers, wedge_seconds=3.2, final_seconds=32)

MEASUREMENTS = {
    "10000-slots": commit_rate.measure_commit_rate,
    "10000-slower-slots": partial(commit_rate.measure_commit_rate, wedge_seconds=2.2),
    "fast-wedges": partial(commit_rate.measure_commit_rate, slot_count=200, wedge_seconds=0.004),
    "wedge-cost": commit_rate.measure_wedge_cost,
    "main-job-messages": coordinator_load.measure_coordinator_load,
    "main-job-messages-late": partial(
        coordinator_load.measure_coordinator_load, start_seconds=1160, loses_domain=False
    ),
    "overloaded-coordinator-pause": partial(
        coordinator_load.measure_coordinator_load, loses_domain=False, pauses_overloaded_coordinator=True
    ),
    "200-workers": partial(clients.measure_workers, worker_count=200),
    "2000-workers": clients.measure_workers,
    "10000-workers": measure_10000_workers,
    "10000-slower-workers": partial(measure_10000_workers, wedge_seconds=3.2),
    "10000-slower-workers-pinned": partial(measure_10000_workers, wedge_seconds=3.2, coordinator_cpu_count=2),
    "10000-connected-workers": measure_connected_workers,
    "10000-connected-workers-pinned": partial(measure_connected_workers, coordinator_cpu_count=2),
    "10000-slower-workers-archive": partial(measure_10000_workers, wedge_seconds=3.2, has_archive=True),
    "10000-workers-takeover": clients.measure_takeover_under_load,
    "20-readers": partial(clients.measure_readers, reader_count=20),
    "200-readers": clients.measure_readers,
    "scheduling": clients.measure_scheduling,
    "1m-frames": partial(long_run.measure_long_run, frame_count=1_320_000),
    "24m-frames": long_run.measure_long_run,
    "gaps": long_run.measure_gaps,
    "kept-runs-takeover": kept_runs.measure_kept_runs,
    "100-runs": partial(many_runs.measure_many_runs, run_count=100),
    "1000-runs": many_runs.measure_many_runs,
    "1000-runs-48-receivers": partial(many_runs.measure_many_runs, receiver_count=48),
}


def run_measurements(*names: str, directory: Path = Settings.directory, repeats: int = 1):
    """Run the named measurements, or all. `directory` needs 10 GB of free space."""
    if unknown_names := set(names) - MEASUREMENTS.keys():
        raise SystemExit(f"unknown measurements {sorted(unknown_names)}; expected some of {', '.join(MEASUREMENTS)}")
    results = {}
    for name in (names or tuple(MEASUREMENTS)) * repeats:
        results.setdefault(name, []).append(run_measurement(name, MEASUREMENTS[name], Settings(directory)))
    print(json.dumps(results))


if __name__ == "__main__":
    cyclopts.run(run_measurements)
