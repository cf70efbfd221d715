"""Streams wedges open loop while a receiver is killed, then the coordinator, and then hundreds of workers join.

A wedge's latency runs from the scheduled time of its last frame until a reader that follows the run has its result.
Every result is checked. The exit status is 1 if a frame is refused, commits pause for 2 s, or the backlog stays.
"""

import contextlib
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.pool import AsyncResult
from pathlib import Path
from typing import Annotated

import cyclopts
import numpy as np

import wedgeline
from benchmarks.harness import get_cpu_seconds, list_pids, start_cluster
from benchmarks.tail_latency import workload

RUN_NAME = "tail-latency"
# Each phase starts with its event, and they have equal durations.
PHASES = ("calm", "receiver killed", "coordinator killed", "workers joined", "calm again")
LEAD_SECONDS = 4.0  # The initial workers start this long before the first frame.
SEND_INTERVAL = 0.002
SAMPLE_INTERVAL = 0.05
MAX_PAUSE_SECONDS = 2.0
MAX_FINAL_BACKLOG_SECONDS = 0.5  # The backlog has drained if it is at most the wedges of this time at the last frame.
DRAIN_TIMEOUT = 120.0


@dataclass(frozen=True, kw_only=True)
class Load:
    wedge_rate: int = 3000
    wedge_size: int = 10
    phase_seconds: float = 4.0
    initial_worker_count: int = 8
    initial_slot_count: int = 8
    """The slots of each initial worker."""
    joining_worker_count: int = 400
    """Each has one slot."""
    hangs_receiver: bool = False
    """The receiver is paused instead of killed."""

    @property
    def wedge_count(self):
        return round(self.wedge_rate * self.phase_seconds * len(PHASES))


def send_frames(config_path, load, start_time):
    """Return how many frames were refused, and how far the sending loop fell behind its schedule."""
    payloads, frame_count = itertools.cycle(workload.create_payloads()), load.wedge_count * load.wedge_size
    frame_rate, sent_count, worst_lag = load.wedge_rate * load.wedge_size, 0, 0.0
    with wedgeline.connect(config_path) as client:
        run = client.get_run(RUN_NAME)
        with contextlib.suppress(wedgeline.UnsavedFramesError), run.open_sender(on_overflow="refuse") as sender:
            while sent_count < frame_count:
                time.sleep(SEND_INTERVAL)
                due_count = min(int((time.monotonic() - start_time) * frame_rate), frame_count)
                if due_count > sent_count:
                    sender.send_frames(sent_count, list(itertools.islice(payloads, due_count - sent_count)))
                    worst_lag = max(worst_lag, time.monotonic() - start_time - sent_count / frame_rate)
                    sent_count = due_count
        run.finish(frame_count)
        return frame_count - run.get_status().saved_frame_count, worst_lag


def follow_results(config_path, load):
    """Return the time at which each wedge's result was read, and how many workers had a result accepted."""
    read_times, results = np.full(load.wedge_count, np.nan), []
    with wedgeline.connect(config_path) as client:
        for result in client.get_run(RUN_NAME).iter_results(follow=True):
            read_times[result.wedge_index] = time.monotonic()
            results.append((result.wedge_index, result.payload, result.worker_id))
    payloads = itertools.cycle(workload.create_payloads())
    expected_results = [
        (index, workload.compute_result(index, itertools.islice(payloads, load.wedge_size)))
        for index in range(load.wedge_count)
    ]
    assert sorted(result[:2] for result in results) == expected_results, "a result is missing, repeated or wrong"
    return read_times, len({result[2] for result in results})


def sample_commits(run, load, start_time, tasks):
    """Return the times at which the count of accepted results was seen to rise, and those counts."""
    samples, deadline = [(start_time, 0)], start_time + load.wedge_count / load.wedge_rate + DRAIN_TIMEOUT
    while samples[-1][1] < load.wedge_count:
        assert time.monotonic() < deadline, f"only {samples[-1][1]} wedges have a result after {DRAIN_TIMEOUT} s"
        time.sleep(SAMPLE_INTERVAL)
        for task in filter(AsyncResult.ready, tasks):
            task.get()  # It raises if the sender or the reader has failed.
        if (count := run.get_status(0).completed_wedge_count) > samples[-1][1]:
            samples.append((time.monotonic(), count))
    return np.array(samples).T


@contextlib.contextmanager
def start_launcher(cluster, worker_count, slot_count):
    """Yield the process, whose input takes the start time of the workers."""
    command = [sys.executable, "-m", "benchmarks.tail_latency.launcher", str(worker_count), "--slots", str(slot_count)]
    command += ["--cluster", cluster.worker_config_path, "--processor", workload.PROCESSOR]
    with (
        (cluster.directory / "logs" / "workers.log").open("ab") as log,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True) as launcher,
    ):
        assert launcher.stdout.readline(), "the launcher of the workers has failed"
        yield launcher


def kill_node(cluster, role, kill_time, signal_number):
    time.sleep(kill_time - time.monotonic())
    nodes = (node for node in cluster.get_nodes() if node.role == role and (node.is_leader or role == "receiver"))
    cluster.signal_node(next(nodes).name, signal_number)


def list_descendant_pids(pid):
    texts = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    return [each for child in map(int, " ".join(texts).split()) for each in (child, *list_descendant_pids(child))]


def measure_cores(cluster, launcher_pids, start_time, seconds):
    """Return how many cores each kind of process uses during these seconds."""
    time.sleep(start_time - time.monotonic())
    pids = {role: list_pids(cluster, role) for role in ("receiver", "coordinator", "etcd")}
    pids["worker"] = [pid for launcher_pid in launcher_pids for pid in list_descendant_pids(launcher_pid)]
    initial_seconds = {role: get_cpu_seconds(pids[role]) for role in pids}
    time.sleep(seconds)
    return {role: round((get_cpu_seconds(pids[role]) - initial_seconds[role]) / seconds, 1) for role in pids}


def describe_latencies(seconds):
    values = np.percentile(1000 * seconds, [50, 99, 100]).round().astype(int).tolist()
    return dict(zip(("p50 ms", "p99 ms", "max ms"), values, strict=True))


def run_trial(cluster, client, load):
    """Print the figures, and return whether they meet the requirements."""
    run = client.create_run(RUN_NAME, workload.PROCESSOR, wedge_size=load.wedge_size)
    with (
        multiprocessing.get_context("spawn").Pool(2) as pool,
        start_launcher(cluster, load.initial_worker_count, load.initial_slot_count) as initial_launcher,
        start_launcher(cluster, load.joining_worker_count, 1) as joining_launcher,
        ThreadPoolExecutor(3) as executor,
    ):
        print(time.monotonic(), file=initial_launcher.stdin, flush=True)
        start_time = time.monotonic() + LEAD_SECONDS
        phase_times = {name: start_time + index * load.phase_seconds for index, name in enumerate(PHASES)}
        print(phase_times["workers joined"], file=joining_launcher.stdin, flush=True)
        sending = pool.apply_async(send_frames, (cluster.config_path, load, start_time))
        following = pool.apply_async(follow_results, (cluster.config_path, load))
        signals = {"receiver": signal.SIGSTOP if load.hangs_receiver else signal.SIGKILL, "coordinator": signal.SIGKILL}
        kills = [
            executor.submit(kill_node, cluster, role, phase_times[f"{role} killed"], signal_number)
            for role, signal_number in signals.items()
        ]
        launcher_pids = [initial_launcher.pid, joining_launcher.pid]
        cores = executor.submit(measure_cores, cluster, launcher_pids, phase_times[PHASES[-1]], load.phase_seconds / 2)
        commit_times, commit_counts = sample_commits(run, load, start_time, [sending, following])
        (refused_count, sender_lag), (read_times, served_count) = sending.get(), following.get(DRAIN_TIMEOUT)
        for kill in kills:
            kill.result()
    last_frame_times = start_time + np.arange(1, load.wedge_count + 1) / load.wedge_rate
    latencies, pauses = read_times - last_frame_times, np.diff(commit_times)
    backlogs = np.minimum((commit_times - start_time) * load.wedge_rate, load.wedge_count) - commit_counts
    for (name, phase_time), part in zip(phase_times.items(), np.array_split(latencies, len(PHASES)), strict=True):
        is_in_phase = (commit_times[1:] > phase_time) & (commit_times[1:] <= phase_time + load.phase_seconds)
        figures = describe_latencies(part) | {"longest pause s": round(pauses[is_in_phase].max(initial=0), 2)}
        print(f"{name}: {json.dumps(figures | {'largest backlog': round(backlogs[1:][is_in_phase].max(initial=0))})}")
    final_backlog = round(load.wedge_count - np.interp(last_frame_times[-1], commit_times, commit_counts))
    processing_seconds = np.array([workload.get_processing_seconds(index) for index in range(load.wedge_count)])
    print(f"cores in the last phase: {json.dumps(cores.result())}")
    print(f"processing alone: {json.dumps(describe_latencies(processing_seconds))}")
    figures = {
        "refused frames": refused_count,
        "sender lag s": round(sender_lag, 2),
        "longest pause s": round(pauses.max(), 2),
        "backlog at the last frame": final_backlog,
        "slots with a result": served_count,
        "load average": round(os.getloadavg()[0]),
    }
    print(f"whole run: {json.dumps(figures | describe_latencies(latencies))}")
    has_drained = final_backlog <= MAX_FINAL_BACKLOG_SECONDS * load.wedge_rate
    return not refused_count and pauses.max() < MAX_PAUSE_SECONDS and has_drained


def run_benchmark(directory: Path, *, load: Annotated[Load, cyclopts.Parameter(name="*")] = Load()):
    """Keep the cluster's data in DIRECTORY, which needs 5 GB by default."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster(directory, receiver_settings={"buffer_pool": "512MiB"}) as (cluster, client):
        is_met = run_trial(cluster, client, load)
    sys.exit(not is_met)
