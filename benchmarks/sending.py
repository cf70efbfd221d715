"""9 MB frames and images through each sending interface with default settings, each trial from a new process.

The sources cycle through more memory than the CPU caches hold. The bytes of an image count before its compression.
"""

import contextlib
import math
import multiprocessing
import os
import random
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np

import wedgeline
from benchmarks import discarding_receiver
from benchmarks.copy_path import FRAME_SIZE, measure_copy_path
from benchmarks.harness import Stream, get_cpu_seconds
from benchmarks.images import check_images, compute_lag_growths, record_result_times
from benchmarks.throughput import DETECTOR_RATE
from wedgeline.cluster.node_process import list_child_pids
from wedgeline.qualification.capacity.verdict import Stage, find_lagging_stage
from wedgeline.synthetic.frames import FrameSource
from wedgeline.synthetic.images import VARIANT_COUNT, ImageSource
from wedgeline.synthetic.integration import IntegrationSettings
from wedgeline.synthetic.pooled_frames import PooledFrameSource

SOURCE_COUNT = 64  # The number of distinct buffers from which frames are sent.
WORKER_COUNT = 12
CHECKED_WEDGE_COUNT = 5
MAX_PEAK_RATE = 4000
# The rates that are tried, as shares of the peak. The peak is short, and fills the whole buffer, so more may hold.
SEARCH_FACTORS = (1.12, 1.06, 1, 0.94, 0.88, 0.8, 0.7, 0.5)


class BytesSource(FrameSource):
    def __init__(self, settings):
        super().__init__(settings)
        self._payloads = [self.convert_frame(FrameSource.get_frame(self, number)) for number in range(SOURCE_COUNT)]

    def convert_frame(self, frame):
        return bytes(frame)

    def get_frame(self, frame_number):
        return self._payloads[frame_number % SOURCE_COUNT]


class ArraySource(BytesSource):
    def convert_frame(self, frame):
        return np.array(frame).data


class UncachedImageSource(ImageSource):
    def __init__(self, settings):
        super().__init__(settings, IntegrationSettings())
        self._variants = [[blank.copy(), hit] for blank, hit in self._variants * (SOURCE_COUNT // VARIANT_COUNT)]


class UnpreparedPooledSource(PooledFrameSource):
    def prepare_sender(self, sender, byte_count):
        """The first frames pay for the pages of their buffers."""


SOURCES = {
    "bytes": BytesSource,
    "array": ArraySource,
    "allocate_frame": UnpreparedPooledSource,
    "send_image": UncachedImageSource,
}


@dataclass(frozen=True)
class Trial:
    interface: str
    seconds: float
    rate: float = math.inf  # Without a rate, the sender stays a few wedges ahead of the workers, and blocks.
    has_workers: bool = True
    frame_size: int = FRAME_SIZE


def list_process_tree(pid):
    return [pid, *(descendant for child in list_child_pids(pid) for descendant in list_process_tree(child))]


def get_role_cpu_seconds(role_pids):
    return {
        role: get_cpu_seconds([descendant for pid in pids for descendant in list_process_tree(pid)])
        for role, pids in role_pids.items()
    }


def limit_lead(source, result_times, wedge_size, wedge_count):
    """Make `source` wait while it is `wedge_count` wedges ahead of the results: only a cache holds discarded frames."""
    send_frame = source.send_frame

    def send_frame_in_window(sender, frame_number):
        while frame_number >= (len(result_times) + wedge_count) * wedge_size:
            time.sleep(0.002)
        return send_frame(sender, frame_number)

    source.send_frame = send_frame_in_window


def check_stream(stream, trial, result_times):
    """Compare the last frames, or their pixels, and a sample of the results, which hold every frame's checksum."""
    frame_count, source = stream.summary.sent_frame_count, stream.detector.source
    if trial.interface == "send_image":
        check_images(stream, is_discarded=True)
    else:
        for frame in stream.run.iter_frames(range(frame_count - 20, frame_count)):
            assert frame.payload == source.get_frame(frame.number), f"frame {frame.number} differs"
    wedge_indexes = [index for index in list(result_times) if (index + 1) * stream.run.wedge_size <= frame_count]
    sample = random.Random(0).sample(wedge_indexes, min(CHECKED_WEDGE_COUNT, len(wedge_indexes)))
    stream.check_payloads(map(stream.run.get_result, sample))


def send_trial(config_path, role_pids, trial):
    is_image, is_open_loop, result_times = trial.interface == "send_image", trial.rate < math.inf, {}
    role_pids = role_pids | {"sender": [os.getpid()]}
    with wedgeline.connect(config_path) as client:
        frame_count = round(min(trial.rate, MAX_PEAK_RATE * min(FRAME_SIZE / trial.frame_size, 20)) * trial.seconds)
        stream = Stream.create(
            client, frame_count, trial.frame_size, trial.rate, images="photons" if is_image else None
        )
        source = stream.detector.source = SOURCES[trial.interface](stream.detector.source.settings)
        if trial.has_workers:
            threading.Thread(target=record_result_times, args=(stream.run, result_times), daemon=True).start()
            if not is_open_loop:
                limit_lead(source, result_times, stream.run.wedge_size, 30 if is_image else WORKER_COUNT)
        if not is_open_loop:
            threading.Timer(trial.seconds, stream.detector.stop).start()
        start_seconds = get_role_cpu_seconds(role_pids)
        summary = stream.send_frames(on_overflow="refuse" if is_open_loop else "block")
        is_drained = True
        if trial.has_workers:
            try:
                stream.run.wait_until_complete(timeout=5, allow_gaps=True)
            except wedgeline.WedgelineError:
                is_drained = False
        end_seconds = get_role_cpu_seconds(role_pids)
        check_stream(stream, trial, result_times)
        figures = {
            "frames/s": summary.frames_per_second,
            "refused frames": summary.failed_frame_count,
            "latency p50 ms": summary.latency_p50_seconds * 1000,
            "latency max ms": summary.latency_max_seconds * 1000,
            "emission delay max ms": summary.max_emission_delay_seconds * 1000,
        }
        costs = {
            role: (end_seconds[role] - start_seconds[role]) / summary.acknowledged_bytes * 1e9 for role in role_pids
        }
        figures |= {f"{role} core-s/GB": cost for role, cost in costs.items()} | {"core-s/GB": sum(costs.values())}
        if is_image:
            figures["compression ratio"] = summary.acknowledged_bytes / stream.run.get_status().saved_bytes
        if is_open_loop:
            lag_growths = compute_lag_growths(stream, result_times)
            if not trial.has_workers:
                del lag_growths[Stage.WORKERS]
            figures["holds"] = is_drained and not (summary.failed_frame_count or find_lagging_stage(lag_growths))
        stream.run.delete(force=True)
    return figures


def run_trial(cluster, trial):
    role_pids = {}
    for node in cluster.get_nodes():
        role_pids.setdefault(node.role if node.role in ("receiver", "worker") else "registry", []).append(node.pid)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(send_trial, cluster.config_path, role_pids, trial).result()


@contextlib.contextmanager
def start_discarding_cluster(settings):
    """Workers can read a discarded frame only from a receiver's pool, so they fail if they fall behind by its size."""
    options = {"receiver_command": discarding_receiver.COMMAND, "receiver_settings": {"buffer_pool": "4GiB"}}
    with settings.start_cluster(worker_count=WORKER_COUNT, **options) as (cluster, _):
        yield cluster


def prefix_figures(prefix, figures):
    return {f"{prefix}: {name}": value for name, value in figures.items()}


def find_held_rate(cluster, interface, seconds):
    """Return the figures of the fastest open-loop trial that holds. If none does, the rate in them is 0."""
    peak_rate = run_trial(cluster, Trial(interface, seconds / 2))["frames/s"]
    for factor in SEARCH_FACTORS:
        if (figures := run_trial(cluster, Trial(interface, seconds, factor * peak_rate))).pop("holds"):
            return figures | {"peak frames/s": peak_rate, "frames/s": factor * peak_rate}
    return figures | {"peak frames/s": peak_rate, "frames/s": 0}


def measure_interfaces(settings, seconds=10):
    """The detector's rate from the first frame of a new process and cluster. Discarding store, no workers."""
    figures = {"probe without workers: frames/s": measure_copy_path(4, has_workers=False) / FRAME_SIZE}
    for interface in ("bytes", "array", "allocate_frame"):
        with settings.start_cluster(receiver_command=discarding_receiver.COMMAND) as (cluster, _):
            figures |= prefix_figures(interface, run_trial(cluster, Trial(interface, seconds, DETECTOR_RATE, False)))
    return figures | {"holds": all(value for name, value in figures.items() if name.endswith("holds"))}


def measure_frames_and_images(settings, seconds=10, detector_seconds=60):
    """The rates that hold with workers and the discarding store, and images at the detector's rate."""
    probe_rate = measure_copy_path() / FRAME_SIZE
    with start_discarding_cluster(settings) as cluster:
        detector_figures = run_trial(cluster, Trial("send_image", detector_seconds, DETECTOR_RATE))
        image_figures = find_held_rate(cluster, "send_image", seconds)
        frame_figures = find_held_rate(cluster, "allocate_frame", seconds)
    return {
        "probe: frames/s": probe_rate,
        **prefix_figures("incompressible", frame_figures),
        **prefix_figures("images", image_figures),
        **prefix_figures(f"{DETECTOR_RATE} images/s", detector_figures),
        "incompressible over probe": frame_figures["frames/s"] / probe_rate,
        "images over incompressible": image_figures["frames/s"] / (frame_figures["frames/s"] or math.nan),
        "holds": detector_figures["holds"],
    }
