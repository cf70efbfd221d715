"""Runs back to back on small, capped receivers, with `wedgeline archive --release` and no operator.

The detector never waits, each run has gaps, and one receiver is lost for good. At the end every frame is read back from
the archive's files, and every result is recomputed. Each receiver is a network namespace, so this needs root.

The commands `raster` and `soak` are shifts of thousands of short runs (`short_runs.py`), and do not need root.
"""

import contextlib
import ctypes
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import cyclopts
import numpy as np

import wedgeline
from benchmarks.harness import Stream
from benchmarks.scale_model.network import create_namespaces, limit_link
from benchmarks.short_runs import run_raster_shift, run_soak
from wedgeline.cluster import layout
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.synthetic.detector import Detector
from wedgeline.synthetic.integration import IntegrationSettings, compute_result

RECEIVERS = [f"receiver-{index}" for index in range(6)]
HOSTS = ["sender", "registry", "workers", "archivers", *RECEIVERS]
FRAME_SIZE = 1_100_000
WEDGE_SIZE = 100
GAP_INTERVAL = 1777  # One frame in this many is never sent.
RESULT_RESERVE = 16_000_000
BUFFER_SECONDS = 1.0
START_SECONDS = 12
DRAIN_TIMEOUT = 300.0
WORKER_MARGIN = 1.5


@dataclass(frozen=True, kw_only=True)
class Shift:
    bound: Literal["link", "disk"] = "link"
    receiver_rate: float = 80e6
    """The cap on each receiver's link (each way) or disk, in bytes per second."""
    sender_rate: float = 303e6
    """The cap on the sender's link. The default is to six such receivers as 100 Gbit/s is to 9.9 GB/s."""
    rate: float = 160e6
    run_count: int = 10
    run_seconds: float = 30.0
    held_seconds: float = 15.0
    """All six receivers together have space for two copies of this much of the stream."""
    wedge_seconds: float = 2.0
    """How long a worker takes for a wedge."""
    loss_seconds: float = 60.0
    """When the receiver is killed."""
    absent_runs: tuple[int, ...] = (4, 5)
    """The indexes of the runs during which there are no workers."""
    kills_archivers: bool = True
    """One of the two in each run."""
    workers_use_archive: bool = True

    @property
    def frame_count(self):
        return round(self.rate * self.run_seconds / FRAME_SIZE / WEDGE_SIZE) * WEDGE_SIZE

    @property
    def slot_count(self):
        return round(WORKER_MARGIN * (self.rate / FRAME_SIZE / WEDGE_SIZE * self.wedge_seconds + 1))


def create_cluster_files(directory, addresses, shift):
    def plan_node(name, port_keys):
        (directory / name).mkdir()
        return {"name": name, "host": addresses[name], **layout.assign_ports(port_keys, iter(range(7400, 7500)))}

    capacity = round(2 * shift.rate * shift.held_seconds / len(RECEIVERS)) + RESULT_RESERVE
    settings = {"buffer_pool": "256MiB", "result_reserve": RESULT_RESERVE, "capacity": capacity}
    receivers = [
        plan_node(name, layout.RECEIVER_PORT_KEYS) | {"data_directories": [name], "failure_domain": name} | settings
        for name in RECEIVERS
    ]
    registry_node = plan_node("registry", layout.REGISTRY_PORT_KEYS) | {"data_directory": "registry"}
    layout.create_cluster_files(directory, [registry_node], receivers, {})


class Processes(contextlib.ExitStack):
    def __init__(self, shift, directory, namespaces, log_directory):
        super().__init__()
        self._shift, self._directory, self._namespaces = shift, directory, namespaces
        self._log_directory = log_directory

    def start_process(self, host, *arguments):
        is_capped = host in RECEIVERS and self._shift.bound == "disk"
        command = ["ip", "netns", "exec", self._namespaces[host], sys.executable, "-m"]
        command += ["benchmarks.capped_disk_receiver" if is_capped else "wedgeline", *map(str, arguments)]
        command += ["--cluster", str(self._directory / layout.CONFIG_FILE)]
        environment = os.environ | {"DISK_RATE": str(self._shift.receiver_rate)}
        with (self._log_directory / f"{host}.log").open("ab") as log:
            process = self.enter_context(subprocess.Popen(command, env=environment, stdout=log, stderr=log))
        self.callback(process.terminate if host == "registry" else process.kill)
        return process

    def start_worker(self):
        options = () if self._shift.workers_use_archive else ("--no-prefer-archive",)
        slot_count = self._shift.slot_count
        return self.start_process("workers", "worker", "--processor", "synthetic", "--slots", slot_count, *options)

    def start_archiver(self):
        return self.start_process("archivers", "archive", self._directory / "archive", "--slots", 4, "--release")


def sample_cluster(client, streams, has_ended):
    samples, start_time = [], time.monotonic()
    while not has_ended.wait(1):
        status = client.get_status()
        healths = [receiver.health for receiver in status.receivers if receiver.is_up and receiver.health]
        samples.append(
            {
                "second": round(time.monotonic() - start_time, 1),
                "refused_frames": sum(len(stream.detector.failed_frames) for stream in streams),
                "backlog_wedges": sum(run.backlog_wedge_count for run in status.runs),
                "unarchived_wedges": status.archive.backlog_frame_count / WEDGE_SIZE,
                "single_copies": status.under_replicated_record_count,
                "fullest_share": max(each.used_bytes / (each.used_bytes + each.free_bytes) for each in healths),
                "read_bytes": {each.name: each.health.read_bytes for each in status.receivers if each.health},
                "repaired_bytes": sum(each.repaired_bytes for each in healths),
            }
        )
    return samples


def create_stream(client, shift, run_index):
    integration = IntegrationSettings(frame_seconds=0, hit_seconds=0, sleep_seconds=shift.wedge_seconds / WEDGE_SIZE)
    options = {"integration": integration, "wedge_size": WEDGE_SIZE, "on_gap": "exclude"}
    stream = Stream.create(client, shift.frame_count, FRAME_SIZE, shift.rate / FRAME_SIZE, **options)
    numbers = [number for number in range(shift.frame_count) if number % GAP_INTERVAL != 150 + run_index]
    return Stream(stream.run, Detector(stream.detector.source, numbers, stream.detector.schedule))


def send_runs(shift, streams, processes, executor, worker, archivers):
    """Return the futures of the finishes."""
    finishes = []

    def replace_archiver(delay):
        time.sleep(delay)
        archivers.pop(0).kill()
        archivers.append(processes.start_archiver())

    for index, stream in enumerate(streams):
        if index in shift.absent_runs:
            worker.kill()
        elif index - 1 in shift.absent_runs:
            worker = processes.start_worker()
        if shift.kills_archivers:
            executor.submit(replace_archiver, shift.run_seconds * (0.2 + 0.6 * index / shift.run_count))
        buffer_bytes = round(BUFFER_SECONDS * shift.rate)
        with (
            contextlib.suppress(wedgeline.UnsavedFramesError),
            stream.run.open_sender(buffer_bytes, "refuse") as sender,
        ):
            stream.summary = stream.detector.stream_frames(sender)
        finishes.append(executor.submit(stream.run.finish, shift.frame_count, timeout=DRAIN_TIMEOUT))
    return finishes


def check_run(stream, archive_directory):
    """Every acknowledged frame is in the archive's files, and in exactly one result. Return their number."""
    run, source, deadline = stream.run, stream.detector.source, time.monotonic() + DRAIN_TIMEOUT
    run.wait_until_complete(DRAIN_TIMEOUT)
    while not run.get_status(0).is_archived:
        assert time.monotonic() < deadline, f"run {run.name} is not archived after {DRAIN_TIMEOUT} s"
        time.sleep(0.1)
    numbers = [number for number in stream.detector.frame_numbers if number not in stream.detector.failed_frames]
    files = ExportLayout(archive_directory / run.name, run.name)
    frames = itertools.chain.from_iterable(
        map(iter_intact_frames, map(files.get_wedge_path, files.list_wedge_indexes()))
    )
    assert [number for number, payload in frames if payload == bytes(source.get_frame(number))] == numbers
    expected_results = {
        index: compute_result(((number, source.get_frame(number)) for number in group), run.metadata)
        for index, group in itertools.groupby(numbers, lambda number: number // WEDGE_SIZE)
    }
    assert {result.wedge_index: result.payload for result in run.iter_results()} == expected_results
    return len(numbers)


def summarize_samples(shift, samples, acknowledged_bytes):
    """Trends are fitted from one wedge time after the loss of the receiver."""
    settled = [sample for sample in samples if sample["second"] >= shift.loss_seconds + shift.wedge_seconds]
    figures = {}
    for key in ("backlog_wedges", "unarchived_wedges"):
        slope = np.polyfit([sample["second"] for sample in settled], [sample[key] for sample in settled], 1)[0]
        figures |= {f"{key}_per_minute": 60 * slope, f"max_{key}": max(sample[key] for sample in samples)}
        figures[f"final_{key}"] = samples[-1][key]
    if seconds := [sample["second"] for sample in samples if sample["single_copies"]]:
        figures["two_copies_after_s"] = None if samples[-1]["single_copies"] else seconds[-1] - seconds[0] + 1
    read_bytes = sum(max(sample["read_bytes"].get(name, 0) for sample in samples) for name in RECEIVERS)
    figures["reads_per_frame"] = (read_bytes - samples[-1]["repaired_bytes"]) / acknowledged_bytes
    return figures | {"fullest_share": max(sample["fullest_share"] for sample in samples)}


def run_shift(shift, directory, processes):
    """Return the figures and the samples."""
    processes.start_process("registry", "registry", "serve", "--name", "registry")
    receivers = [processes.start_process(name, "receiver", "serve", "--name", name) for name in RECEIVERS]
    client = processes.enter_context(wedgeline.connect(directory / layout.CONFIG_FILE, 120))
    while sum(receiver.is_up for receiver in client.get_status(120).receivers) < len(RECEIVERS):
        time.sleep(0.2)
    streams = [create_stream(client, shift, index) for index in range(shift.run_count)]
    worker, archivers = processes.start_worker(), [processes.start_archiver() for _ in range(2)]
    time.sleep(START_SECONDS)
    has_ended, start_time = threading.Event(), time.monotonic()
    with ThreadPoolExecutor(2 * shift.run_count + 2) as executor:
        sampling = executor.submit(sample_cluster, client, streams, has_ended)
        executor.submit(lambda: has_ended.wait(shift.loss_seconds) or receivers[2].kill())
        try:
            finishes = send_runs(shift, streams, processes, executor, worker, archivers)
            end_time = time.monotonic()
        finally:
            has_ended.set()
        for finish in finishes:
            finish.result()
    acknowledged_bytes = sum(stream.summary.acknowledged_bytes for stream in streams)
    for stream in streams:
        stream.run.wait_until_complete(DRAIN_TIMEOUT)
    figures = {
        "offered_mb_s": shift.rate / 1e6,
        "mean_mb_s": acknowledged_bytes / (end_time - start_time) / 1e6,
        "refused_frames": sum(stream.summary.failed_frame_count for stream in streams),
        "latency_max_s": max(stream.summary.latency_max_seconds for stream in streams),
        "last_result_after_s": time.monotonic() - end_time,
        **summarize_samples(shift, sampling.result(), acknowledged_bytes),
        "frames_read_back": sum(check_run(stream, directory / "archive") for stream in streams),
        "released_frames": sum(stream.run.get_status(0).released_frame_count for stream in streams),
    }
    return {name: value and round(float(value), 2) for name, value in figures.items()}, sampling.result()


def run_benchmark(
    *,
    shift: Annotated[Shift, cyclopts.Parameter(name="*")] = Shift(),
    directory: Path = Path("/var/tmp"),
    output_directory: Path = Path("build/shift"),
):
    """`directory` needs space for the shift and the receivers: 53 GB by default. Exits with 1 if a frame is refused."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    output_directory.mkdir(parents=True, exist_ok=True)
    with (
        create_namespaces(len(HOSTS)) as addresses,
        tempfile.TemporaryDirectory(dir=directory, prefix="wedgeline-shift-") as path,
    ):
        namespaces = dict(zip(HOSTS, addresses, strict=True))
        create_cluster_files(Path(path), dict(zip(HOSTS, addresses.values(), strict=True)), shift)
        for name in RECEIVERS if shift.bound == "link" else ():
            limit_link(shift.receiver_rate, namespaces[name])
        limit_link(shift.sender_rate, namespaces["sender"])
        with open(f"/run/netns/{namespaces['sender']}") as namespace:  # Later threads inherit it.
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        with Processes(shift, Path(path), namespaces, output_directory) as processes:
            figures, samples = run_shift(shift, Path(path), processes)
    (output_directory / "samples.jsonl").write_text("".join(json.dumps(sample) + "\n" for sample in samples))
    print(json.dumps(figures))
    sys.exit(figures["refused_frames"] > 0)


if __name__ == "__main__":
    app = cyclopts.App(default_command=run_benchmark)
    app.command(run_raster_shift, name="raster")
    app.command(run_soak, name="soak")
    app()
