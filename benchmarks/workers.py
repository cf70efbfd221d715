"""Worker start time, memory, claiming ahead, the cost of a wedge, and many workers on one host.

python -m benchmarks.workers [MEASUREMENT ...]
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from concurrent.futures import Future
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.harness import Stream, get_cpu_seconds, get_memory_bytes, list_pids, start_cluster
from tests.support.workers import WorkerProcess
from wedgeline.protocol.records import compute_checksum
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import FrameSettings, FrameSource
from wedgeline.synthetic.integration import IntegrationSettings, integrate_wedge


class Worker(WorkerProcess):
    def __init__(self, cluster, *options, processor="synthetic", module="wedgeline"):
        log_path = Path(tempfile.mkdtemp(dir=cluster.directory)) / "worker.log"
        command = [sys.executable, "-m", module, "worker", "--cluster", cluster.worker_config_path]
        self.start_time = time.monotonic()
        super().__init__([*command, "--processor", processor, *options], log_path)

    def __exit__(self, *exception_info):
        self.terminate()
        self.wait()

    def get_event_times(self, name, wedge_count):
        times = {event["wedge"]: event["monotonic_time"] for event in self.wait_for_events(name, wedge_count)}
        return np.array([times[index] for index in range(wedge_count)])

    def list_pids(self):
        return [self.pid, *self.list_child_pids()]


def describe_milliseconds(seconds):
    return dict(
        zip(("p50", "p99", "max"), np.percentile(np.array(seconds) * 1000, [50, 99, 100]).round(1), strict=True)
    )


def measure_start(cluster, client):
    """From the start of the process to its first grant, with a forked and with a spawned child, alternately."""
    seconds = {"wedgeline": [], "experiments.spawned_child_worker": []}
    for module in list(seconds) * 8:
        stream = Stream.create(client, 1, 1000)
        stream.send_frames()
        with Worker(cluster, module=module) as worker:
            seconds[module].append(worker.wait_for_events("granted")[0]["monotonic_time"] - worker.start_time)
            stream.check_results()
    return {f"{module}, milliseconds": describe_milliseconds(values) for module, values in seconds.items()}


def measure_memory(cluster, client):
    """Peak resident memory of one slot on wedges of 900 MB."""
    stream = Stream.create(client, 300)
    stream.send_frames()
    with Worker(cluster) as worker:
        commits = worker.wait_for_events("commit_accepted", 3)
        supervisor, child = (get_memory_bytes(pid) // 10**6 for pid in worker.list_pids())
    stream.check_results()
    stream.run.delete(force=True)
    rates = [round(0.9 / commit["seconds"], 2) for commit in commits]
    return {"supervisor_megabytes": supervisor, "child_megabytes": child, "gigabytes_per_second": rates}


def integrate_and_time(wedge):
    start_time = time.monotonic()
    result = integrate_wedge(wedge)
    wedge.counters["microseconds"] = round((time.monotonic() - start_time) * 1e6)
    return result


def measure_claim_ahead(cluster, client):
    """Wedges per second of one slot on a backlog, with the commit in the background and in line, alternately."""
    rates = {}
    for processor_milliseconds, wedge_count in ((0, 150), (50, 30)):
        cost = IntegrationSettings(frame_seconds=0, hit_seconds=0, sleep_seconds=processor_milliseconds / 10_000)
        for module in ["wedgeline", "experiments.serial_commit_worker"] * 3:
            stream = Stream.create(client, wedge_count * 10, 20_000, integration=cost, wedge_size=10)
            stream.send_frames()
            with Worker(cluster, module=module) as worker:
                stream.run.wait_until_complete(timeout=120)
                times = [event["monotonic_time"] for event in worker.wait_for_events("commit_accepted", wedge_count)]
            stream.check_results()
            rate = round((wedge_count - 1) / (times[-1] - times[0]), 1)
            rates.setdefault(f"{module}, {processor_milliseconds} ms", []).append(rate)
    return rates


def measure_wedge_cost(cluster, client, wedge_count=2000, slot_count=4, processor="synthetic"):
    """Milliseconds of CPU in each kind of process for a wedge of 100 frames of 5 kB, while a backlog drains."""
    stream = Stream.create(client, wedge_count * 100, 5000, processor=processor)
    stream.send_frames()
    with Worker(cluster, "--slots", str(slot_count), processor=processor) as worker:
        worker.wait_for_events("started")
        pids = {
            "supervisor": [worker.pid],
            "children": worker.list_child_pids(),
            **{role: list_pids(cluster, role) for role in ("coordinator", "etcd", "receiver")},
        }
        start_seconds = {name: get_cpu_seconds(group) for name, group in pids.items()}
        start_count, start_time = stream.run.get_status(0).completed_wedge_count, time.monotonic()
        stream.run.wait_until_complete(timeout=120)
        seconds, measured_count = time.monotonic() - start_time, wedge_count - start_count
        costs = {name: get_cpu_seconds(group) - start_seconds[name] for name, group in pids.items()}
    stream.check_results()
    stream.run.delete(force=True)
    milliseconds = {name: round(cost / measured_count * 1000, 2) for name, cost in costs.items()}
    return {"wedges_per_second": round(measured_count / seconds), "load": round(os.getloadavg()[0]), **milliseconds}


def measure_many_workers(cluster, client, worker_count=200):
    """Start `worker_count` workers at once, then give each about three wedges of one second."""
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(Worker(cluster)) for _ in range(worker_count)]
        ready_time = max(worker.wait_for_events("started")[0]["monotonic_time"] for worker in workers)
        pids = [pid for worker in workers for pid in worker.list_pids()]
        start_cpu_seconds = get_cpu_seconds(pids)
        time.sleep(5)
        idle_core_count = (get_cpu_seconds(pids) - start_cpu_seconds) / 5
        cost = IntegrationSettings(sleep_seconds=0.1)
        stream = Stream.create(client, worker_count * 30, 20_000, integration=cost, wedge_size=10)
        start_time = time.monotonic()
        stream.send_frames()
        stream.run.wait_until_complete(timeout=120)
        drain_seconds = time.monotonic() - start_time
        anonymous_bytes = sum(get_memory_bytes(pid, "RssAnon") for pid in pids)
        for worker in workers:
            worker.terminate()
    stream.check_results()
    assert {worker.returncode for worker in workers} == {0}
    return {
        "all_started_seconds": round(ready_time - workers[0].start_time, 1),
        "start_cpu_seconds_each": round(start_cpu_seconds / worker_count, 2),
        "idle_core_count": round(idle_core_count, 2),
        "drain_seconds": round(drain_seconds, 1),
        "anonymous_megabytes_each": anonymous_bytes // worker_count // 10**6,
    }


def measure_detector(cluster, client):
    """The detector alone, into a sender that acknowledges at once; and 24 million frames checked for repeats."""

    class ImmediateSender:
        acknowledged = Future()
        acknowledged.set_result(None)

        def send_frame(self, number, payload):
            return self.acknowledged

    source = FrameSource(FrameSettings(frame_size=2000, max_frame_size=36_000_000))
    summary = Detector(source, range(1_000_000), Schedule()).stream_frames(ImmediateSender())
    frames = map(FrameSource(FrameSettings(frame_size=16)).get_frame, range(24_000_000))
    checksums = np.sort(np.fromiter(map(compute_checksum, frames), np.uint64))
    assert np.diff(checksums).all(), "two frames are equal"
    return {"frames_per_second": round(summary.frames_per_second)}


MEASUREMENTS = {
    "start": measure_start,
    "memory": measure_memory,
    "claim-ahead": measure_claim_ahead,
    "wedge-cost": measure_wedge_cost,
    # The worker traces the signals of a user's function, and reports the digests of its code.
    "traced-wedge-cost": partial(measure_wedge_cost, processor="benchmarks.workers:integrate_and_time"),
    "many-workers": measure_many_workers,
    "detector": measure_detector,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="*", default=list(MEASUREMENTS), help=", ".join(MEASUREMENTS))
    parser.add_argument("--directory", default=tempfile.gettempdir())
    arguments = parser.parse_args()
    with start_cluster(arguments.directory, receiver_settings={"buffer_pool": "256MiB"}) as (cluster, client):
        for name in arguments.measurements:
            print(json.dumps({name: MEASUREMENTS[name](cluster, client)}), flush=True)


if __name__ == "__main__":
    main()
