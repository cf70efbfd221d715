"""Frames that are synced twice and read back, in wedgeline and in SeaweedFS, beside the roofline of the disk.

Consumers read each wedge as soon as it is acknowledged, and compare every byte. The time ends with the last comparison.
Both systems have six storage processes with default settings, on one disk. Our servers include the registry, and our
consumers claim and commit each wedge. SeaweedFS has neither, and twelve writers against our one sending program.

Each has twelve consumers. Those of "wedgeline" are threads that claim, read and commit one wedge at a time through the
library. Those of "worker" are the slots of `wedgeline worker`, which shares those steps between fast wedges.
"""

import contextlib
import itertools
import multiprocessing
import os
import queue
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Literal

import cyclopts

import wedgeline
from benchmarks import frame_content, harness, roofline, seaweedfs
from benchmarks.workers import Worker
from wedgeline.cluster.node_process import list_child_pids

PROCESSOR = "benchmarks.frame_content:verify_wedge"
PROCESS_COUNT = 3  # There are this many consumer processes, and as many producer processes for SeaweedFS.
THREAD_COUNT = 4
CLIENT_TIMEOUT = 300

_durations = []  # For each wedge of this consumer process, these are the seconds of its claim, read and commit.


@dataclass
class Workload:
    frame_size: int
    wedge_size: int
    wedge_count: int

    def __post_init__(self):
        self.frame_count = self.wedge_size * self.wedge_count
        self.gigabytes = self.frame_count * self.frame_size / 1e9

    def get_frame_numbers(self, wedge_index):
        return range(wedge_index * self.wedge_size, (wedge_index + 1) * self.wedge_size)

    def create_frames(self, wedge_index):
        return frame_content.create_frames(self.get_frame_numbers(wedge_index), self.frame_size)


def sum_over_threads(function, arguments):
    with ThreadPoolExecutor(len(arguments)) as executor:
        return sum(executor.map(function, arguments))


def send_frames(config_path, workload, barrier, _messages):
    with wedgeline.connect(config_path) as client:
        run = client.create_run(
            "frames", PROCESSOR, wedge_size=workload.wedge_size, metadata={"frame_size": workload.frame_size}
        )
        with run.open_sender(buffer_bytes=256 << 20) as sender:
            barrier.wait()
            for wedge_index in range(workload.wedge_count):
                sender.send_frames(
                    wedge_index * workload.wedge_size, [*map(bytes, workload.create_frames(wedge_index))]
                )
        run.finish()
    return workload.frame_count


def verify_wedges(config_path, workload, barrier, messages):
    def run_claims(client):
        frame_count = 0
        while True:
            is_sent, claim_time = not messages.empty(), time.monotonic()
            if lease := client.claim_wedge(PROCESSOR, timeout=0 if is_sent else 0.1, lease_duration=120):
                read_time = time.monotonic()
                frames = ((frame.number, frame.payload) for frame in lease.iter_frames())
                frame_count += frame_content.verify_frames(frames, workload.frame_size)
                commit_time = time.monotonic()
                lease.commit(b"verified")
                _durations.append((read_time - claim_time, commit_time - read_time, time.monotonic() - commit_time))
            elif is_sent:
                return frame_count

    with wedgeline.connect(config_path) as client:
        barrier.wait()
        return sum_over_threads(run_claims, [client] * THREAD_COUNT)


def wait_for_worker(config_path, _workload, barrier, messages):
    with wedgeline.connect(config_path) as client:
        barrier.wait()
        messages.get()
        return client.get_run("frames").wait_until_complete(timeout=CLIENT_TIMEOUT).counters["verified_frames"]


def write_objects(volume_ids, process_index, workload, barrier, messages):
    def run_writes(writer_index):
        wedge_indexes = range(writer_index, workload.wedge_count, PROCESS_COUNT * THREAD_COUNT)
        for wedge_index in wedge_indexes:
            clients[writer_index].write_object(writer_index, wedge_index, b"".join(workload.create_frames(wedge_index)))
            messages.put((writer_index, wedge_index))
        return len(wedge_indexes) * workload.wedge_size

    writer_indexes = range(process_index * THREAD_COUNT, (process_index + 1) * THREAD_COUNT)
    clients = {writer_index: seaweedfs.ObjectClient(volume_ids) for writer_index in writer_indexes}
    barrier.wait()
    frame_count = sum_over_threads(run_writes, writer_indexes)
    messages.close()
    messages.join_thread()  # The end markers must follow these messages.
    return frame_count


def verify_objects(volume_ids, workload, barrier, messages):
    def run_reads(client):
        frame_count, size = 0, workload.frame_size
        for writer_index, wedge_index in iter(messages.get, None):
            body = memoryview(client.read_object(writer_index, wedge_index))
            payloads = (body[offset : offset + size] for offset in range(0, len(body), size))
            frames = zip(workload.get_frame_numbers(wedge_index), payloads, strict=True)
            frame_count += frame_content.verify_frames(frames, size)
        return frame_count

    clients = [seaweedfs.ObjectClient(volume_ids) for _ in range(THREAD_COUNT)]
    barrier.wait()
    return sum_over_threads(run_reads, clients)


@contextlib.contextmanager
def start_wedgeline(directory, has_worker=False):
    """Yield the process ids by role, and the functions of the producers and of the consumers."""
    with harness.start_cluster(directory) as (cluster, _):
        receiver_pids = harness.list_pids(cluster, "receiver")
        registry_pids = {*list_child_pids(os.getpid()), *harness.list_pids(cluster, "etcd")} - {*receiver_pids}
        pids = {"receivers": receiver_pids, "registry": registry_pids}
        producers = [partial(send_frames, cluster.config_path)]
        if not has_worker:
            yield pids, producers, [partial(verify_wedges, cluster.config_path)] * PROCESS_COUNT
            return
        with Worker(cluster, "--slots", str(PROCESS_COUNT * THREAD_COUNT), processor=PROCESSOR) as worker:
            worker.wait_for_events("started")
            yield pids | {"consumers": worker.list_pids()}, producers, [partial(wait_for_worker, cluster.config_path)]


@contextlib.contextmanager
def start_seaweedfs(directory):
    with seaweedfs.start_servers(directory) as (pids, volume_ids):
        producers = [partial(write_objects, volume_ids, index) for index in range(PROCESS_COUNT)]
        yield {"servers": pids}, producers, [partial(verify_objects, volume_ids)] * PROCESS_COUNT
    os.sync()


def run_client(function, workload, barrier, messages, outcomes):
    """Report the frame count, the end time, the CPU seconds since the barrier, and `_durations`."""

    def get_cpu_seconds():
        return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))

    class TimedBarrier:
        def wait(self):
            barrier.wait(CLIENT_TIMEOUT)
            self.cpu_seconds = get_cpu_seconds()

    frame_content.create_content(workload.frame_size)
    frame_count = function(workload, start := TimedBarrier(), messages)
    outcomes.put((frame_count, time.monotonic(), get_cpu_seconds() - start.cpu_seconds, _durations))


def collect_outcomes(outcomes, processes, workload):
    """Return the last end time, the CPU seconds and the `_durations` of `processes`."""
    rows = []
    while len(rows) < len(processes):
        assert not any(process.exitcode for process in processes), "a client has failed"
        with contextlib.suppress(queue.Empty):
            rows.append(outcomes.get(timeout=1))
    frame_counts, end_times, cpu_seconds, durations = zip(*rows, strict=True)
    assert sum(frame_counts) == workload.frame_count, f"{sum(frame_counts)} frames, expected {workload.frame_count}"
    return max(end_times), sum(cpu_seconds), [*itertools.chain(*durations)]


def measure_system(start_system, directory, workload):
    """Return the frames/s until the last acknowledgment and until the end, the core-s/GB by role, and `_durations`."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["__main__"])  # The imports of this program must not count as the clients' CPU time.
    with start_system(directory) as (pids, producers, consumers):
        barrier, messages = context.Barrier(len(producers) + len(consumers) + 1), context.Queue()
        groups = []
        for functions in (producers, consumers):
            arguments = workload, barrier, messages, (outcomes := context.Queue())
            processes = [context.Process(target=run_client, args=(item, *arguments), daemon=True) for item in functions]
            groups.append((outcomes, processes, workload))
            for process in processes:
                process.start()
        barrier.wait(CLIENT_TIMEOUT)
        start_time, cpu_starts = time.monotonic(), {role: harness.get_cpu_seconds(pids[role]) for role in pids}
        write_end_time, producer_seconds, _ = collect_outcomes(*groups[0])
        for _ in range(PROCESS_COUNT * THREAD_COUNT):
            messages.put(None)
        end_time, consumer_seconds, durations = collect_outcomes(*groups[1])
        seconds = {role: harness.get_cpu_seconds(pids[role]) - cpu_starts[role] for role in pids}
    consumer_seconds += seconds.pop("consumers", 0)
    seconds |= {"all servers": sum(seconds.values()), "producers": producer_seconds, "consumers": consumer_seconds}
    rates = [workload.frame_count / (moment - start_time) for moment in (write_end_time, end_time)]
    return *rates, {role: value / workload.gigabytes for role, value in seconds.items()}, durations


SYSTEMS = {
    "wedgeline": start_wedgeline,
    "worker": partial(start_wedgeline, has_worker=True),
    "seaweedfs": start_seaweedfs,
}


def run_benchmark(
    *systems: Literal["wedgeline", "worker", "seaweedfs"],
    directory: Path = Path("/var/tmp"),
    frame_size: int = 20_000,
    wedge_size: int = 100,
    gigabytes: float = 2.7,
    repeats: int = 1,
    has_roofline: bool = True,
):
    """Measure each of SYSTEMS in turn, by default all. SeaweedFS needs `weed` on PATH."""
    workload = Workload(frame_size, wedge_size, max(round(gigabytes * 1e9 / frame_size / wedge_size), 1))
    for _ in range(repeats):
        if has_roofline:
            disk_rate = roofline.measure_disk(directory, 2e9 * workload.gigabytes)
            print(f"disk: {disk_rate / 1e9:.2f} GB/s, or {disk_rate / 2 / frame_size:.0f} frames/s with two copies")
        for system in systems or SYSTEMS:
            write_rate, rate, costs, durations = measure_system(SYSTEMS[system], directory, workload)
            share = f" ({rate * frame_size * 2 / disk_rate:.0%} of the disk)" if has_roofline else ""
            print(
                f"{system}: {rate:.0f} frames/s{share}, acknowledged {write_rate:.0f}; core-s/GB: "
                + ", ".join(f"{role} {cost:.2f}" for role, cost in costs.items())
                + f"; load average {os.getloadavg()[0]:.0f}",
                flush=True,
            )
            if durations:
                means = (f"{statistics.fmean(column) * 1e3:.1f}" for column in zip(*durations, strict=True))
                print(f"  mean ms of a claim, a read and a commit: {', '.join(means)}", flush=True)


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
