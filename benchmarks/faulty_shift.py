"""A shift with `archive --keep hits --release`, under disk errors and killed archivers and coordinators.

    python -m benchmarks.faulty_shift DIRECTORY

The detector never waits, and the receivers hold a fraction of the shift. strace makes the archivers' reads, writes,
syncs, links and renames fail. At the end, each image with a crystal must be in the archive, and no frame was refused.
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import cyclopts
import h5py
import numpy as np

import wedgeline
from benchmarks.harness import start_cluster
from benchmarks.scale.nodes import get_leader
from wedgeline.archive.destination import UNCONFIRMED_NAME
from wedgeline.synthetic.diffraction import DiffractionModel

COMMAND = [sys.executable, "-m", "wedgeline"]
FAILING_CALLS = {
    "EIO": "pread64,preadv,preadv2,fsync,fdatasync",
    "ENOSPC": "pwrite64,pwritev,pwritev2,link,linkat,rename",
}
BLANK_COUNT = 16
FAULT_INTERVAL = 12.0
DRAIN_TIMEOUT = 300.0


class Images:
    """Each image differs from every other, and the seed decides which have a crystal."""

    def __init__(self, seed):
        self._seed, self._model = seed, DiffractionModel((1024, 1024), seed)
        self.image_format = self._model.image_format
        blanks = [self._model.compute_blank(index) for index in range(BLANK_COUNT)]
        self._images = [(blank, self._model.add_crystal(blank, index)) for index, blank in enumerate(blanks)]

    def is_hit(self, index):
        return random.Random(self._seed << 32 | index).random() < 0.2

    def create_image(self, index):
        image = self._images[index % BLANK_COUNT][self.is_hit(index)].copy()
        image[0, :32] = index >> np.arange(32) & 1
        return image


@contextlib.contextmanager
def run_process_group(command, log_path):
    with log_path.open("ab") as log, subprocess.Popen(command, stderr=log, start_new_session=True) as process:
        try:
            yield process
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def build_archiver_command(cluster, archive, error_interval):
    """In each thread, one in `error_interval` calls of each kind fails. The loader's first reads must not."""
    command = [*COMMAND, "archive", archive, "--keep", "hits", "--release", "--slots", "2"]
    injections = [f"-einject={calls}:error={name}:when=60+{error_interval}" for name, calls in FAILING_CALLS.items()]
    tracer = ["strace", "-fZqq", "--seccomp-bpf", f"-etrace={','.join(FAILING_CALLS.values())}", "-s0", *injections]
    return [*(tracer if error_interval else ()), *command, "--cluster", cluster.config_path]


def run_faulty_archivers(cluster, archive, error_interval, log_path, stop_event, kill_counts):
    """Kill the archiver at each second `FAULT_INTERVAL`, and the active coordinator at the others."""
    while not stop_event.is_set():
        with run_process_group(build_archiver_command(cluster, archive, error_interval), log_path):
            if not stop_event.wait(FAULT_INTERVAL):
                cluster.signal_node(name := get_leader(cluster, "coordinator").name, signal.SIGKILL)
                cluster.start_node(name)
                kill_counts["coordinator"] += 1
                stop_event.wait(FAULT_INTERVAL)
        kill_counts["archiver"] += 1


def send_runs(client, images, run_count, frame_count, frame_rate):
    """The buffer holds two seconds of raw images. Closing a sender raises if it has refused a frame.

    Yield the share of its space that the fullest receiver uses at the end of each run.
    """
    for run_index in range(run_count):
        run = client.create_run(f"run-{run_index}", "peakfinder", 20, image_format=images.image_format)
        with run.open_sender(int(frame_rate * (4 << 20)), "refuse") as sender:
            start_time = time.monotonic()
            for number in range(frame_count):
                time.sleep(max(0, start_time + number / frame_rate - time.monotonic()))
                sender.send_image(number, images.create_image(run_index * frame_count + number))
        run.finish(frame_count)
        healths = [receiver.health for receiver in client.get_status().receivers if receiver.health]
        yield max((each.used_bytes / (each.used_bytes + each.free_bytes) for each in healths), default=0)


def verify_archive(archive, images, frame_count):
    """Return the number of hits, which the library and the master file must both give, and that of the discards."""
    counts = Counter()
    for run_index, run in enumerate(wedgeline.open_archive(archive).list_runs()):
        first_index, status = run_index * frame_count, run.get_status()
        hits = [number for number in range(frame_count) if images.is_hit(first_index + number)]
        assert status.is_complete and status.saved_frame_count == frame_count and status.counters["hits"] == len(hits)
        with h5py.File(run.path / f"{run.name}_master.h5", locking=False) as file:
            for number in hits:
                expected_image = images.create_image(first_index + number)
                assert np.array_equal(run.read_images([number])[0], expected_image), (run.name, number)
                assert np.array_equal(file["/entry/data/data"][number], expected_image), (run.name, number)
        counts.update(verified_hits=len(hits), discarded_frames=len(run.get_discarded_frames()))
    return counts


def run_shift(
    directory: Path,
    /,
    *,
    run_count: int = 8,
    frame_count: int = 600,
    frame_rate: float = 30.0,
    capacity: str = "600MB",
    error_interval: int = 97,
    seed: int = 0,
):
    """CAPACITY is that of each of three receivers."""
    images, stop_event, kill_counts = Images(seed), threading.Event(), Counter()
    settings = {"capacity": capacity, "result_reserve": "16MB", "buffer_pool": "64MiB"}
    with (
        tempfile.TemporaryDirectory(dir=directory) as path,
        start_cluster(directory, 3, receiver_settings=settings) as (cluster, client),
    ):
        archive, log_path = Path(path, "archive"), Path(path, "processes.log")
        worker_command = [*COMMAND, "worker", "--processor", "peakfinder", "--cluster", cluster.config_path]
        arguments = cluster, archive, error_interval, log_path, stop_event, kill_counts
        with run_process_group(worker_command, log_path):
            (thread := threading.Thread(target=run_faulty_archivers, args=arguments)).start()
            try:
                fullest_share = max(send_runs(client, images, run_count, frame_count, frame_rate))
            finally:
                stop_event.set()
                thread.join()
            figures = {
                "released_under_faults": sum(run.get_status().released_frame_count for run in client.list_runs())
            }
            with run_process_group(build_archiver_command(cluster, archive, 0), log_path):
                deadline = time.monotonic() + DRAIN_TIMEOUT
                (archive / UNCONFIRMED_NAME).unlink(missing_ok=True)
                while client.get_status().problems or not all(
                    run.get_status().is_archived for run in client.list_runs()
                ):
                    assert time.monotonic() < deadline, client.get_status().findings
                    time.sleep(1)
        log = log_path.read_text(errors="replace")
        figures |= {"injected_errors": log.count("(INJECTED)"), "failed_jobs": log.count('"event":"failed"')}
        figures |= {"frames": run_count * frame_count, "kills": kill_counts, "fullest_share": round(fullest_share, 2)}
        print(json.dumps(figures | verify_archive(archive, images, frame_count)))


if __name__ == "__main__":
    cyclopts.run(run_shift)
