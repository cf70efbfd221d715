"""The commit rate of `commit_rate` against an existing cluster, with the lightweight slots on separate client hosts.

Run it on each client host with the admin credential and synchronized clocks. The first host creates and checks the
runs, and prints one line of JSON for each trial.
"""

import json
import time
from pathlib import Path

import cyclopts
import numpy as np

import wedgeline
from benchmarks.scale import commit_rate
from benchmarks.scale.clients import SPAWN_SECONDS
from benchmarks.scale.host_group import HostGroup, wait_for_run
from benchmarks.scale.lightweight_clients import Target, run_clients
from wedgeline.cli.partition import parse_partition

# The hosts exchange histograms, because their samples exceed the size limit of metadata. Adjacent edges differ by 3%.
LATENCY_BIN_EDGES = np.geomspace(1e-4, 1e3, 546)
LATENCY_KINDS = ("connect and claim", "claim", "commit")


def compute_percentile_milliseconds(histograms, share):
    """Return the upper edge of the bin in which the sum of `histograms` reaches `share` of its samples."""
    cumulative_counts = np.sum(histograms, axis=0).cumsum()
    return round(LATENCY_BIN_EDGES[1 + np.searchsorted(cumulative_counts, share * cumulative_counts[-1])] * 1000)


def run_trial(client, partition, name, load, process_count):
    """Return the figures of all hosts together."""
    hosts, is_leader = HostGroup(client, partition), partition.index == 0
    run = load.create_run(client, name) if is_leader else wait_for_run(client, name)
    first_epoch = client.get_status().epoch
    unix_start_time = hosts.agree_on_start_time(name, SPAWN_SECONDS)
    schedule = commit_rate.SlotSchedule(load, unix_start_time - time.time() + time.monotonic())
    calls = schedule.list_calls()[partition.index :: partition.count]
    target = Target.create(client, run, reads_frames=False)
    with run_clients(target, calls, schedule.end_time + 1, process_count) as samples:
        pass
    reports = hosts.exchange_values(
        f"{name}.end",
        total_commit_count=len(samples["commit"]),
        commit_rate=schedule.compute_commit_rate(samples),
        lost_lease_count=len(samples.get("refused commit", ())),
        **{
            kind: np.histogram(schedule.select_samples(samples[kind])[:, 1], LATENCY_BIN_EDGES)[0].tolist()
            for kind in LATENCY_KINDS
        },
    )
    if is_leader:
        commit_rate.check_trial(run, sum(reports["total_commit_count"]))
        run.delete(force=True)
    return {
        "measured from": round(unix_start_time + schedule.join_time - schedule.start_time, 1),
        "offered commits/s": round(load.slot_count / load.wedge_seconds),
        "commits/s": round(sum(reports["commit_rate"])),
        "lost leases": sum(reports["lost_lease_count"]),
        "takeovers": client.get_status().epoch - first_epoch,
        **{
            f"{kind} {label} ms": compute_percentile_milliseconds(reports[kind], share)
            for kind in LATENCY_KINDS
            for label, share in (("median", 0.5), ("p99", 0.99))
        },
    }


def run_trials(
    cluster: Path,
    partition: str,
    *wedge_seconds: float,
    slot_count: int = 10_000,
    process_count: int = 3,
    name: str = "slots",
):
    """Run client host I/N through one trial for each of WEDGE_SECONDS. `name` must be new in the cluster."""
    host_partition = parse_partition(partition, 1)
    with wedgeline.connect(cluster, timeout=600) as client:
        for index, seconds in enumerate(wedge_seconds):
            load = commit_rate.SlotLoad(slot_count=slot_count, wedge_seconds=seconds)
            figures = run_trial(client, host_partition, f"{name}-{index}", load, process_count)
            if host_partition.index == 0:
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    cyclopts.run(run_trials)
