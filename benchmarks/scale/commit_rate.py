"""How many wedges a second one registry commits, and what each costs it.

The lightweight slots make every registry call of real ones, but read no frames, so that no receiver is the limit.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from benchmarks.harness import get_cpu_seconds, list_pids
from benchmarks.scale.clients import SMALL_POOLS, SPAWN_SECONDS
from benchmarks.scale.lightweight_clients import (
    PROCESSOR,
    LightweightClient,
    Target,
    compute_wedge_result,
    get_p99_milliseconds,
    run_clients,
)
from benchmarks.scale.nodes import get_leader_pids, measure_resources
from wedgeline.protocol.records import compute_checksum, pack_rows

FRAME_SIZE = 64
RAMP_SECONDS = 3
MAX_RATE = 20_000  # The run has enough wedges for this many commits a second.
SEND_FRAME_COUNT = 100  # One call of the sender takes this many frames.
CHECKED_RESULT_COUNT = 2000


def create_frames(first_frame, frame_count):
    return [b"%0*d" % (FRAME_SIZE, number) for number in range(first_frame, first_frame + frame_count)]


def send_frames(run, frame_count, frames_per_second=float("inf")):
    with run.open_sender() as sender:
        start_time = time.monotonic()
        for first_frame in range(0, frame_count, SEND_FRAME_COUNT):
            time.sleep(max(start_time + first_frame / frames_per_second - time.monotonic(), 0))
            sender.send_frames(first_frame, create_frames(first_frame, SEND_FRAME_COUNT))
    run.finish(frame_count)


def check_results(run, expected_count):
    entries = run.list_accepted_results()
    assert len({entry.wedge_index for entry in entries}) == len(entries) == expected_count
    assert run.get_status(gap_limit=0).counters == {"wedges": expected_count}
    for result in run.read_results(random.sample(entries, CHECKED_RESULT_COUNT)):
        frames = create_frames(result.wedge_index * run.wedge_size, run.wedge_size)
        rows = ((int(frame), FRAME_SIZE, compute_checksum(frame)) for frame in frames)
        assert result.payload == compute_wedge_result([pack_rows(rows)])


def check_trial(run, commit_count):
    check_results(run, commit_count)
    assert run.get_status(gap_limit=0).backlog_wedge_count, "the slots ran out of wedges"


@dataclass(frozen=True)
class SlotLoad:
    slot_count: int = 10_000
    slots_per_worker: int = 20
    wedge_seconds: float = 0.85
    measured_seconds: float = 10

    def create_run(self, client, name):
        """Return a finished run that has more wedges than the slots can commit."""
        commit_rate = min(self.slot_count / self.wedge_seconds, MAX_RATE)
        wedge_count = commit_rate * (RAMP_SECONDS + 1 + self.measured_seconds) + self.slot_count
        run = client.create_run(name, PROCESSOR, wedge_size=10)
        send_frames(run, int(round(wedge_count, -2)) * run.wedge_size)
        return run


class SlotSchedule:
    """A tenth of the slots joins the others within the first of the measured seconds. Times are `time.monotonic`."""

    def __init__(self, load, start_time):
        self._load, self.start_time = load, start_time
        self.join_time = start_time + RAMP_SECONDS + 1
        self.end_time = self.join_time + load.measured_seconds

    def list_calls(self):
        """Return the argument of `run_clients`: one call for each worker, in the order of their start."""
        load = self._load
        joining_count = load.slot_count // load.slots_per_worker // 10
        first_times = [
            *np.linspace(self.start_time, self.start_time + RAMP_SECONDS, 9 * joining_count),
            *np.linspace(self.join_time, self.join_time + 1, joining_count),
        ]
        arguments = self.end_time, load.wedge_seconds, load.slots_per_worker
        return [(LightweightClient.run_worker, first_time, *arguments) for first_time in first_times]

    def select_samples(self, rows):
        """Return the rows (end time, seconds) of the calls that began and ended within the measured seconds."""
        end_times, durations = rows.T
        return rows[(end_times - durations >= self.join_time) & (end_times <= self.end_time)]

    def compute_commit_rate(self, samples):
        commit_times = samples["commit"][:, 0]
        commit_count = np.count_nonzero((commit_times > self.join_time) & (commit_times <= self.end_time))
        return int(commit_count) / self._load.measured_seconds


def measure_commit_rate(settings, process_count=10, **load_options):
    load = SlotLoad(**load_options)
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (cluster, client):
        run = load.create_run(client, "run")
        leader_pids = get_leader_pids(cluster)
        schedule = SlotSchedule(load, time.monotonic() + SPAWN_SECONDS)
        target = Target.create(client, run, reads_frames=False)
        with run_clients(target, schedule.list_calls(), schedule.end_time + 1, process_count) as samples:
            time.sleep(schedule.join_time - time.monotonic())
            resources = measure_resources(cluster, client, load.measured_seconds, leader_pids)
        check_trial(run, len(samples["commit"]))
        assert client.get_status().epoch == 1, "the load caused a takeover"
    labels = {"connect and claim": "joining: connect and claim", "claim": "claim", "commit": "commit"}
    return {
        "commits/s": schedule.compute_commit_rate(samples),
        "lost leases": len(samples.get("refused commit", ())),
        **{
            f"{label} p99 ms": get_p99_milliseconds(schedule.select_samples(samples[kind]))
            for kind, label in labels.items()
        },
        **{name: value for name, value in resources.items() if name.endswith("cores")},
    }


def measure_wedge_cost(settings, frames_per_second=150_000, slot_count=12, seconds=10):
    """The registry's CPU time for each wedge of 100 frames, while lightweight slots keep up with a real sender."""
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (cluster, client), ThreadPoolExecutor(1) as executor:
        run = client.create_run("run", PROCESSOR)
        pids = {role: list_pids(cluster, role) for role in ("coordinator", "etcd")}
        frame_count, start_time = frames_per_second * (seconds + 2), time.monotonic() + SPAWN_SECONDS
        calls = [(LightweightClient.run_worker, start_time, float("inf"), 0.002, slot_count // 3)] * 3

        def sample_counters():
            wedge_count = run.get_status(gap_limit=0).completed_wedge_count
            cpu_seconds = map(get_cpu_seconds, pids.values())
            return np.array([time.monotonic(), wedge_count, client.registry.seen_position.batch % 2**32, *cpu_seconds])

        with run_clients(Target.create(client, run, reads_frames=False), calls, process_count=len(calls)) as samples:
            time.sleep(start_time - time.monotonic())
            sending = executor.submit(send_frames, run, frame_count, frames_per_second)
            time.sleep(1)
            first_counters = sample_counters()
            time.sleep(seconds)
            elapsed, wedge_count, transaction_count, *cpu_seconds = sample_counters() - first_counters
            sending.result()
        check_results(run, frame_count // run.wedge_size)
    return {
        "wedges/s": wedge_count / elapsed,
        "transactions/s": transaction_count / elapsed,
        "commit p99 ms": get_p99_milliseconds(samples["commit"]),
        "coordinators us a wedge": cpu_seconds[0] / wedge_count * 1e6,
        "etcd members us a wedge": cpu_seconds[1] / wedge_count * 1e6,
    }
