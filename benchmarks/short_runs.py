"""Thousands of short runs, as a raster scan or a fixed target makes them, with `wedgeline archive --release`.

`python -m benchmarks.shift raster` and `python -m benchmarks.shift soak` run this module's two loads. Both are open
loop: each run starts at its scheduled time, and its sender refuses what it cannot buffer.
"""

import collections
import contextlib
import itertools
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import cyclopts
import numpy as np
import xxhash
import zmq

import wedgeline
from benchmarks.harness import get_cpu_seconds, get_memory_bytes, list_pids, start_cluster
from wedgeline.cluster.node_process import list_child_pids
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.synthetic.stream_v2 import SyntheticSeries

PROCESSOR = "benchmarks.digest_processor:digest_frames"
RECEIVER_COUNT = 6
RESULT_RESERVE = 16_000_000
BUFFER_BYTES = 32 << 20
WEDGE_SIZE = 100
MIN_FRAME_COUNT, MAX_FRAME_COUNT = 3, 3000
PARETO_SHAPE = 0.8  # The median run has 7 frames, and the mean is 48.
THREAD_COUNT = 64
TIMEOUT = 300.0
RESULT_SECONDS_LIMIT = 2.0
SAMPLE_INTERVAL = 10.0


@dataclass(frozen=True)
class RunPlan:
    name: str
    frame_count: int
    frame_size: int
    frame_rate: float

    def create_frame(self, number):
        """No two frames of a shift are equal, and none is compressible."""
        return random.Random(f"{self.name}/{number}").randbytes(self.frame_size)


@dataclass(frozen=True, kw_only=True)
class Load:
    runs_per_second: float = 5.0
    frame_size: int = 10_000
    frame_rate: float = 1000.0
    """Frames per second within a short run."""

    def iter_plans(self):
        generator = random.Random(0)
        for index in itertools.count():
            frame_count = min(int(MIN_FRAME_COUNT * generator.paretovariate(PARETO_SHAPE)), MAX_FRAME_COUNT)
            yield RunPlan(f"scan-{index}", frame_count, self.frame_size, self.frame_rate)


class Services(contextlib.ExitStack):
    """The processes that a local cluster does not have."""

    def __init__(self, cluster, archive_directory, output_directory, may_release=True):
        super().__init__()
        self._archiver_options = ["--slots", 4, *["--release"] * may_release]
        self._cluster, self._archive_directory, self._output_directory = cluster, archive_directory, output_directory
        self.processes = collections.defaultdict(collections.deque)
        output_directory.mkdir(parents=True, exist_ok=True)
        self.callback(shutil.copytree, cluster.directory / "logs", output_directory, dirs_exist_ok=True)

    def start_command(self, name, *arguments):
        command = [sys.executable, "-m", "wedgeline", name, *map(str, arguments)]
        with (self._output_directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen([*command, "--cluster", self._cluster.config_path], stdout=log, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)
        self.processes[name].append(process)

    def start_archiver(self):
        self.start_command("archive", self._archive_directory, *self._archiver_options)

    def replace_archiver(self):
        self.processes["archive"].popleft().kill()
        self.start_archiver()

    def list_process_groups(self):
        """Return the ids of the processes of each role, with their descendants."""
        groups = {role: list_pids(self._cluster, role) for role in ("coordinator", "etcd", "receiver")}
        groups |= {name: [process.pid for process in processes] for name, processes in self.processes.items()}
        for pids in groups.values():
            for pid in pids:
                pids += list_child_pids(pid)
        return groups


@contextlib.contextmanager
def start_services(directory, archive_directory, output_directory, held_bytes):
    """Yield the cluster, a client, the services and the archive. The receivers hold two copies of `held_bytes`."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    capacity = round(2 * held_bytes / RECEIVER_COUNT) + RESULT_RESERVE
    settings = {"buffer_pool": "128MiB", "result_reserve": RESULT_RESERVE, "capacity": capacity}
    with (
        start_cluster(directory, RECEIVER_COUNT, receiver_settings=settings) as (cluster, client),
        tempfile.TemporaryDirectory(dir=archive_directory, prefix="wedgeline-archive-") as path,
        Services(cluster, Path(path), output_directory) as services,
    ):
        services.start_command("worker", "--processor", PROCESSOR, "--slots", 4)
        services.start_archiver()
        services.start_archiver()
        deadline = time.monotonic() + TIMEOUT
        while not ((status := client.get_status()).worker_count and status.archive and status.archive.slot_count):
            assert time.monotonic() < deadline, f"no worker or no archiver after {TIMEOUT} s; see {output_directory}"
            time.sleep(0.2)
        yield cluster, client, services, Path(path)


def acquire_run(client, plan):
    """Return the number of frames that were not saved, and the seconds from the last frame to the last result."""
    run, futures = client.create_run(plan.name, PROCESSOR, WEDGE_SIZE, on_gap="exclude"), []
    with contextlib.suppress(wedgeline.UnsavedFramesError), run.open_sender(BUFFER_BYTES, "refuse") as sender:
        start_time = time.monotonic()
        for number in range(plan.frame_count):
            time.sleep(max(start_time + number / plan.frame_rate - time.monotonic(), 0))
            futures.append(sender.send_frame(number, plan.create_frame(number)))
        last_frame_time = time.monotonic()
    run.finish(plan.frame_count, timeout=TIMEOUT)
    run.wait_until_complete(TIMEOUT)
    return sum(future.exception() is not None for future in futures), time.monotonic() - last_frame_time


def iter_on_schedule(items, items_per_second):
    start_time = time.monotonic()
    for index, item in enumerate(items):
        time.sleep(max(start_time + index / items_per_second - time.monotonic(), 0))
        yield item


def wait_until_archived(run):
    deadline = time.monotonic() + TIMEOUT
    while not run.get_status(0).is_archived:
        assert time.monotonic() < deadline, f"run {run.name} is not archived after {TIMEOUT} s"
        time.sleep(0.5)


def check_run(client, plan, archive_directory):
    """Every frame is in the archive's files, and each wedge has the result that its frames determine."""
    run = client.get_run(plan.name)
    wait_until_archived(run)
    files = ExportLayout(archive_directory / plan.name, plan.name)
    digests = {}
    for index in range(math.ceil(plan.frame_count / WEDGE_SIZE)):
        numbers = range(index * WEDGE_SIZE, min((index + 1) * WEDGE_SIZE, plan.frame_count))
        expected_frames = {number: plan.create_frame(number) for number in numbers}
        # A short last wedge that is archived before the finish, or a wedge that is written twice, is below data/.
        frames = dict(itertools.chain.from_iterable(map(iter_intact_frames, list_record_paths(files, index))))
        assert frames == expected_frames, f"wedge {index} in {files.path} has wrong frames: {sorted(frames)}"
        digests[index] = xxhash.xxh3_64_digest(b"".join(expected_frames.values()))
    results = {result.wedge_index: result.payload for result in run.iter_results()}
    assert results == digests, f"results of {plan.name} differ"
    return plan.frame_count


def measure_processes(pids):
    return {
        "cpu_s": get_cpu_seconds(pids),
        "memory_mb": round(sum(get_memory_bytes(pid, "VmRSS") for pid in pids) / 1e6, 1),
        "threads": sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids),
        "descriptors": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
    }


@contextlib.contextmanager
def record_samples(client, services, output_directory):
    """Yield a list that gets a sample every `SAMPLE_INTERVAL`. Each is also a line of samples.jsonl."""
    samples, has_ended = [], threading.Event()

    def append_samples(file):
        while not has_ended.wait(SAMPLE_INTERVAL):
            status = client.get_status(TIMEOUT)
            healths = [receiver.health for receiver in status.receivers if receiver.is_up and receiver.health]
            sample = {
                "time": time.time(),
                "run_count": status.run_count,
                "unarchived_run_count": status.archive.unarchived_run_count,
                "fullest_share": max(each.used_bytes / (each.used_bytes + each.free_bytes) for each in healths),
                "etcd_file_mb": status.etcd_size_bytes / 1e6,
                "load_average": os.getloadavg()[0],
            }
            # A process can exit between its listing and its measurement.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, StopIteration):
                groups = services.list_process_groups() | {"client": [os.getpid()]}
                samples.append(sample | {role: measure_processes(pids) for role, pids in groups.items()})
                print(json.dumps(samples[-1]), file=file, flush=True)

    with (output_directory / "samples.jsonl").open("w") as file, ThreadPoolExecutor(1) as executor:
        sampling = executor.submit(append_samples, file)
        try:
            yield samples
        finally:
            has_ended.set()
        sampling.result()


def measure_command(cluster, *arguments):
    """Return the wall time, the CPU time and the output of a command."""
    command = [sys.executable, "-m", "wedgeline", *arguments, "--cluster", cluster.config_path]
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        output, usage = process.stdout.read(), os.wait4(process.pid, 0)[2]
    return time.monotonic() - start_time, usage.ru_utime + usage.ru_stime, output


def compute_cpu_per_file(boundaries, archive_directory):
    """Return the coordinators' milliseconds for each file that was written between two (time, CPU time) pairs."""
    times, cpu_seconds = np.array(boundaries).T
    file_times = [path.stat().st_mtime for path in archive_directory.glob("scan-*/**/*") if path.is_file()]
    return (1000 * np.diff(cpu_seconds) / np.histogram(file_times, times)[0]).round(2).tolist()


def run_raster_shift(
    *,
    load: Annotated[Load, cyclopts.Parameter(name="*")] = Load(),
    run_count: int = 10_000,
    long_run_bytes: float = 2e9,
    long_run_seconds: float = 100.0,
    held_share: float = 0.1,
    archiver_kill_interval: float = 120.0,
    directory: Path = Path("/var/tmp"),
    archive_directory: Path = Path("/var/tmp"),
    output_directory: Path = Path("build/raster-shift"),
):
    """Short runs and then a long one, with archivers killed, and a receiver lost for good halfway.

    The receivers together hold two copies of `held_share` of the frames. The archive needs 8 GB by default.
    Exits with 1 if a frame is refused.
    """
    plans = list(itertools.islice(load.iter_plans(), run_count))
    long_frame_count = round(long_run_bytes / (10 * load.frame_size))
    long_plan = RunPlan("long", long_frame_count, 10 * load.frame_size, long_frame_count / long_run_seconds)
    shift_bytes = sum(plan.frame_count * plan.frame_size for plan in (*plans, long_plan))
    with (
        start_services(directory, archive_directory, output_directory, held_share * shift_bytes) as parts,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        cluster, client, services, archive = parts
        coordinator_pids, boundaries, futures = list_pids(cluster, "coordinator"), [], []
        with record_samples(client, services, output_directory) as samples:
            for index, plan in enumerate(iter_on_schedule([*plans, long_plan], load.runs_per_second)):
                if index % (run_count // 10) == 0:
                    boundaries.append((time.time(), get_cpu_seconds(coordinator_pids)))
                if index == run_count // 2:
                    executor.submit(cluster.signal_node, "receiver-2", signal.SIGKILL)
                if (index + 1) % round(archiver_kill_interval * load.runs_per_second) == 0:
                    services.replace_archiver()
                futures.append(executor.submit(acquire_run, client, plan))
            time.sleep(long_run_seconds / 2)
            services.replace_archiver()
            refused_counts, result_seconds = np.array([future.result() for future in futures]).T
        list_seconds, _, table = measure_command(cluster, "run", "list")
        assert len(table.splitlines()) == run_count + 2, "`run list` lacks a header or a row for each run"
        figures = {
            "shift_gb": round(shift_bytes / 1e9, 2),
            "refused_frames": int(refused_counts.sum()),
            "coordinator_ms_per_file_by_tenth": compute_cpu_per_file(boundaries, archive),
            "result_s_p50_p99_max": np.percentile(result_seconds[:-1], [50, 99, 100]).round(2).tolist(),
            "runs_with_late_result": int((result_seconds[:-1] > RESULT_SECONDS_LIMIT).sum()),
            "max_unarchived_runs": max(sample["unarchived_run_count"] for sample in samples),
            "fullest_share": round(max(sample["fullest_share"] for sample in samples), 2),
            "run_list_s": round(list_seconds, 2),
            "status_core_s": round(measure_command(cluster, "status")[1], 2),
            "mean_load_average": round(np.mean([sample["load_average"] for sample in samples])),
        }
        print(json.dumps(figures), flush=True)
        (output_directory / "result_seconds.json").write_text(json.dumps(result_seconds.round(3).tolist()))
        if figures["refused_frames"]:
            sys.exit(1)
        frame_counts = executor.map(lambda plan: check_run(client, plan, archive), [*plans, long_plan])
        print(json.dumps({"frames_read_back": sum(frame_counts)}))


def report_failure(future):
    """Return whether `future` has failed. The soak goes on, and the run stays for an examination."""
    if error := future.exception():
        traceback.print_exception(error)
    return error is not None


def run_soak(
    *,
    load: Annotated[Load, cyclopts.Parameter(name="*")] = Load(),
    minutes: float = 60.0,
    retention_seconds: float = 90.0,
    directory: Path = Path("/var/tmp"),
    archive_directory: Path = Path("/var/tmp"),
    output_directory: Path = Path("build/soak"),
):
    """Runs back to back, of which every fifth comes through a gateway. Each is checked and deleted once archived.

    Prints the mean memory, threads and descriptors of each role in each sixth of the time. A run is deleted
    `retention_seconds` after its start, so that it has been packed. Exits with 1 if a run fails a check.
    """
    plans = itertools.islice(load.iter_plans(), round(60 * minutes * load.runs_per_second))
    with (
        start_services(directory, archive_directory, output_directory, held_bytes=500e6) as parts,
        zmq.Context().socket(zmq.PUSH) as detector,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        _, client, services, archive = parts
        detector.linger, detector.sndtimeo = 0, round(1000 * TIMEOUT)
        endpoint = f"tcp://127.0.0.1:{detector.bind_to_random_port('tcp://127.0.0.1')}"
        options = "--processor", PROCESSOR, "--name", "scan-{series_id}", "--buffer", 2 * BUFFER_BYTES
        services.start_command("gateway", endpoint, *options)

        def send_series(index, plan):
            series = SyntheticSeries(plan.frame_count, shape=(64, 64), series_id=index)
            images = map(series.encode_image, range(plan.frame_count))
            for message in (series.encode_start(), *images, series.encode_end()):
                detector.send(message)

        def delete_run(plan, acquisition):
            run = client.get_run(plan.name)
            if acquisition:
                assert acquisition.result()[0] == 0, f"frames of run {plan.name} were refused"
                check_run(client, plan, archive)
            wait_until_archived(run)
            assert run.get_status(0).saved_frame_count == plan.frame_count, f"run {plan.name} lacks frames"
            run.delete(timeout=TIMEOUT)
            shutil.rmtree(archive / plan.name, ignore_errors=True)  # The scrub can still be in it.

        acquisitions, deletions, failure_count = collections.deque(), collections.deque(), 0
        with record_samples(client, services, output_directory) as samples:
            for index, plan in enumerate(iter_on_schedule(plans, load.runs_per_second)):
                acquisition = executor.submit(acquire_run, client, plan) if index % 5 else send_series(index, plan)
                acquisitions.append((plan, acquisition))
                if len(acquisitions) > retention_seconds * load.runs_per_second:
                    deletions.append(executor.submit(delete_run, *acquisitions.popleft()))
                while deletions and deletions[0].done():
                    failure_count += report_failure(deletions.popleft())
        failure_count += sum(map(report_failure, deletions))
    sixths = np.array_split(samples, 6)
    for role in (key for key, value in samples[0].items() if isinstance(value, dict)):
        means = {
            key: [round(np.mean([sample[role][key] for sample in sixth]), 1) for sixth in sixths]
            for key in ("memory_mb", "threads", "descriptors")
        }
        print(json.dumps({"role": role, **means}))
    sys.exit(failure_count > 0)
