"""What archiving costs for a byte, a wedge and a run: `python -m benchmarks.archiver COMMAND`.

Every command reads its files back with HDF5 or `run delete`, and compares them with what was sent.
"""

import contextlib
import math
import multiprocessing
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import cyclopts
import numpy as np

import wedgeline
from benchmarks.commands import start_command
from benchmarks.harness import Stream, get_cpu_seconds, list_pids, start_cluster
from benchmarks.roofline import BLOCK_SIZE, allocate_block
from wedgeline.archive.pool import DEFAULT_PROCESS_COUNT
from wedgeline.archive.results import ResultExporter
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.formats.result_file import read_index
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.jungfrau.geometry import create_geometry
from wedgeline.protocol.records import compute_checksum
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import ImageSource
from wedgeline.synthetic.integration import IntegrationSettings

WEDGE_SIZE = 100
SLOT_COUNT = DEFAULT_PROCESS_COUNT
SAMPLE_COUNT = 5
DEFAULT_DIRECTORY = Path("/var/tmp")
ImageKind = Literal["photons", "raw", "jungfrau"]
app = cyclopts.App(help=__doc__)


def wait_until(is_reached, timeout=600.0, interval=0.1):
    """Return the time at which `is_reached` first returned a true value."""
    deadline = time.monotonic() + timeout
    while not is_reached():
        assert time.monotonic() < deadline, f"the condition was not reached within {timeout:g} s"
        time.sleep(interval)
    return time.monotonic()


@contextlib.contextmanager
def start_archivers(cluster, client, name, archiver_count=1, slot_count=SLOT_COUNT):
    """Yield the archive's directory, and a function that returns the CPU seconds of all archivers so far."""
    directory = cluster.config_path.parent / name

    def get_archiver_cpu_seconds():
        lists = (path.read_text() for each in processes for path in Path(f"/proc/{each.pid}/task").glob("*/children"))
        return get_cpu_seconds([each.pid for each in processes] + " ".join(lists).split())

    with contextlib.ExitStack() as stack:
        arguments = cluster, "archive", directory, "--slots", slot_count
        processes = [stack.enter_context(start_command(*arguments)) for _ in range(archiver_count)]
        wait_until(
            lambda: (archive := client.get_status().archive) and archive.slot_count >= archiver_count * slot_count
        )
        yield directory, get_archiver_cpu_seconds


def create_jungfrau_format():
    shape, geometry = (8, 512, 1024), create_geometry(4, 2, wavelength=1.0, distance=0.1)
    pixel_mask = np.random.default_rng(0).random(shape) < 1e-3
    return wedgeline.ImageFormat(shape, "i2", pixel_mask=pixel_mask, geometry=geometry)


class JungfrauSource(ImageSource):
    """The modelled photon counts as a stack of 8 modules, whose geometry has a panel for each of the 64 chips."""

    def __init__(self, metadata):
        super().__init__(FrameSettings.from_metadata(metadata), IntegrationSettings.from_metadata(metadata))
        self.image_format = create_jungfrau_format()
        self._encoder = ImageEncoder(self.image_format)

    def compute_variant(self, index):
        return [image[:2048, :2048].reshape(8, 512, 1024).astype("i2") for image in super().compute_variant(index)]


def create_stream(client, frame_count, frame_size, images, **options):
    if images != "jungfrau":
        return Stream.create(client, frame_count, frame_size, images=images, **options)
    stream = Stream.create(client, frame_count, images="photons", image_format=create_jungfrau_format(), **options)
    stream.detector.source = JungfrauSource(stream.run.metadata)
    return stream


def send_run(client, frame_count, frame_size, images=None, **options):
    (stream := create_stream(client, frame_count, frame_size, images, **options)).send_frames()
    return stream


def check_directory(path, stream):
    """Compare a sample of the wedge files, and of the images of the master file, with their source."""
    layout, source, numbers = ExportLayout(path, stream.run.name), stream.detector.source, stream.detector.frame_numbers
    for number in random.Random(0).sample(numbers, min(SAMPLE_COUNT, len(numbers))):
        wedge_index = number // WEDGE_SIZE
        expected = {each: bytes(source.get_frame(each)) for each in numbers[wedge_index * WEDGE_SIZE :][:WEDGE_SIZE]}
        assert dict(iter_intact_frames(layout.get_wedge_path(wedge_index))) == expected, f"wedge {wedge_index} differs"
        if source.settings.images:
            with h5py.File(layout.master_path) as file:
                assert np.array_equal(file["/entry/data/data"][number], source.get_image(number))


def run_command(cluster, *arguments):
    """Return the elapsed seconds of `wedgeline ARGUMENTS`."""
    start_time = time.monotonic()
    command = [*WEDGELINE_COMMAND, *map(str, arguments), "--cluster", cluster.config_path]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def measure_fetch(config_path, run_name, frame_count):
    """Return the CPU seconds for reading every frame wedge by wedge, as a worker does, and the elapsed seconds."""
    bytearray(30 << 20)  # After freeing this, glibc reuses memory for frames without page faults.
    with wedgeline.connect(config_path) as client:
        run, numbers = client.get_run(run_name), range(frame_count)
        assert sum(1 for _ in run.iter_frames(numbers[:WEDGE_SIZE]))  # This warms the connections and the allocator.
        start_cpu_seconds = time.process_time()
        wedges = (numbers[first : first + WEDGE_SIZE] for first in numbers[::WEDGE_SIZE])
        assert sum(1 for wedge in wedges for _ in run.iter_frames(wedge)) == frame_count
        cpu_seconds, start_time = time.process_time() - start_cpu_seconds, time.monotonic()
        assert sum(1 for _ in run.iter_frames(numbers)) == frame_count
        return cpu_seconds, time.monotonic() - start_time


def fetch_in_process(cluster, stream):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        arguments = cluster.config_path, stream.run.name, len(stream.detector.frame_numbers)
        return executor.submit(measure_fetch, *arguments).result()


def measure_file_floor(path, byte_count):
    """Return the CPU seconds for writing `byte_count` bytes, syncing them, and hashing them from the disk."""
    block, block_count, start_cpu_seconds = allocate_block(), byte_count // BLOCK_SIZE, time.process_time()
    with path.open("wb", 0) as file:
        for _ in range(block_count):
            file.write(block)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.fdatasync(file.fileno())
    with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", 0) as file:
        while file.readinto(block):
            compute_checksum(block)
    path.unlink()
    return (time.process_time() - start_cpu_seconds) * byte_count / (block_count * BLOCK_SIZE)


@app.command(name="bytes")
def measure_bytes(
    directory: Path = DEFAULT_DIRECTORY,
    frame_count: int = 400,
    frame_size: int = 9_000_000,
    images: ImageKind | None = None,
    slots: int = 2,
    workers: int = 0,
):
    """Print the CPU time of an archiver that is already running, over that of fetching the same frames.

    With `workers`, the archiver verifies their drafts, except for the wedges that it gets first.
    """
    with (
        start_cluster(directory, worker_count=workers) as (cluster, client),
        start_archivers(cluster, client, "archive", 1, slots) as (archive, get_archiver_cpu_seconds),
    ):
        for count in (slots * WEDGE_SIZE // 10, frame_count):  # The first run warms the slots.
            start_cpu_seconds, wedge_size = get_archiver_cpu_seconds(), WEDGE_SIZE if count == frame_count else 2
            stream = send_run(client, count, frame_size, images, wedge_size=wedge_size)
            wait_until(lambda run=stream.run: run.get_status(0).is_exported)
        cpu_seconds, gigabytes = (
            get_archiver_cpu_seconds() - start_cpu_seconds,
            stream.run.get_status().saved_bytes / 1e9,
        )
        check_directory(archive / stream.run.name, stream)
        fetch_seconds, _ = fetch_in_process(cluster, stream)
        floor_seconds = fetch_seconds + measure_file_floor(archive / "floor", int(min(gigabytes, 1) * 1e9)) * max(
            gigabytes, 1
        )
    print(
        f"{images or 'opaque'} frames of {gigabytes / frame_count * 1e3:.3f} MB, core-s/GB: "
        f"fetch {fetch_seconds / gigabytes:.2f}, floor {floor_seconds / gigabytes:.2f}, "
        f"archiver {cpu_seconds / gigabytes:.2f}, which is {cpu_seconds / fetch_seconds:.2f} times the fetch"
    )


@app.command(name="wedges")
def measure_wedges(
    directory: Path = DEFAULT_DIRECTORY,
    wedge_count: int = 4000,
    frame_size: int = 512,
    images: ImageKind | None = None,
    archivers: tuple[int, ...] = (1, 2, 4),
    slots: int = SLOT_COUNT,
):
    """Print the rate at which each number of archivers works off a backlog, once all of their slots have started."""
    with start_cluster(directory) as (cluster, client):
        stream, coordinator_pids = (
            send_run(client, wedge_count * WEDGE_SIZE, frame_size, images),
            list_pids(cluster, "coordinator"),
        )
        for count in archivers:
            with start_archivers(cluster, client, f"archive-{count}", count, slots) as (
                archive,
                get_archiver_cpu_seconds,
            ):
                samples = []
                for fraction in (0.8, 0.0):
                    limit = fraction * wedge_count * WEDGE_SIZE
                    wait_until(lambda limit=limit: client.get_status().archive.backlog_frame_count <= limit)
                    backlog = client.get_status().archive.backlog_frame_count / WEDGE_SIZE
                    samples.append(
                        (-backlog, time.monotonic(), get_archiver_cpu_seconds(), get_cpu_seconds(coordinator_pids))
                    )
                wait_until(lambda: stream.run.get_status(0).is_exported)
            check_directory(archive / stream.run.name, stream)
            done_count, seconds, cpu_seconds, coordinator_seconds = np.subtract(samples[1], samples[0])
            archiver_ms, coordinator_ms = np.array([cpu_seconds, coordinator_seconds]) / done_count * 1e3
            print(
                f"{count} archivers of {slots} slots: {done_count / seconds:.0f} wedges/s; CPU ms for a wedge: "
                f"archiver {archiver_ms:.1f}, coordinator {coordinator_ms:.2f}",
                flush=True,
            )
            wait_until(lambda: not client.get_status().archive.slot_count)


@app.command(name="long-run")
def measure_long_run(
    directory: Path = DEFAULT_DIRECTORY,
    wedge_count: int = 13_200,
    frame_size: int = 512,
    images: ImageKind | None = None,
    wedge_rate: float = 350.0,
    archivers: int = 1,
    workers: int = 4,
):
    """Stream a run at `wedge_rate`. Print the seconds from its last result to `is_archived`, and of `run delete`."""
    with (
        start_cluster(directory, worker_count=workers) as (cluster, client),
        start_archivers(cluster, client, "archive", archivers) as (archive, _),
    ):
        start_time = time.monotonic()
        stream = send_run(client, wedge_count * WEDGE_SIZE, frame_size, images, rate=wedge_rate * WEDGE_SIZE)
        drain_time = wait_until(lambda: stream.run.get_status(0).is_drained)
        backlog = client.get_status().archive.backlog_frame_count // WEDGE_SIZE
        archive_seconds = wait_until(lambda: stream.run.get_status(0).is_archived) - drain_time
        check_directory(archive / stream.run.name, stream)
        delete_seconds = run_command(cluster, "run", "delete", stream.run.name)
    print(
        f"{wedge_count} wedges processed at {wedge_count / (drain_time - start_time):.0f} wedges/s; last backlog "
        f"{backlog}; archived {archive_seconds:.1f} s after the last result; deleted in {delete_seconds:.1f} s"
    )


@app.command(name="short-runs")
def measure_short_runs(
    directory: Path = DEFAULT_DIRECTORY,
    run_count: int = 100,
    frame_count: int = 3,
    frame_size: int = 9_000_000,
    images: ImageKind | None = None,
    run_rate: float = 5.0,
):
    """Start `run_rate` runs a second. Print the archiver's CPU time for each, and its delay after the last result."""
    with (
        start_cluster(directory, worker_count=2) as (cluster, client),
        start_archivers(cluster, client, "archive") as (archive, get_archiver_cpu_seconds),
        ThreadPoolExecutor(8) as executor,
    ):
        template = create_stream(client, frame_count, frame_size, images)
        options = {"metadata": template.run.metadata, "image_format": template.run.image_format}

        def send_short_run(name):
            run = client.create_run(name, "synthetic", **options)
            Stream(run, Detector(template.detector.source, range(frame_count), Schedule(math.inf))).send_frames()
            return run

        for phase, count in (("warm", 3 * SLOT_COUNT), ("run", run_count)):
            start_time, start_cpu_seconds, futures = time.monotonic(), get_archiver_cpu_seconds(), []
            for index in range(count):
                time.sleep(max(start_time + index / run_rate - time.monotonic(), 0))
                futures.append(executor.submit(send_short_run, f"{phase}-{index}"))
            runs = [future.result() for future in futures]
            drain_time = max(wait_until(lambda run=run: run.get_status(0).is_drained) for run in runs[-8:])
            end_time = wait_until(lambda: not client.get_status().archive.unarchived_run_count)
        cpu_seconds = get_archiver_cpu_seconds() - start_cpu_seconds
        for run in runs:
            check_directory(archive / run.name, Stream(run, template.detector))
            run.delete()
    print(
        f"{run_count} runs of {frame_count} {images or 'opaque'} frames at {run_count / (drain_time - start_time):.1f} "
        f"runs/s: {cpu_seconds / run_count * 1e3:.0f} CPU ms a run; archived {end_time - drain_time:.1f} s later"
    )


@app.command(name="exports")
def measure_exports(directory: Path = DEFAULT_DIRECTORY, wedge_count: int = 1500, frame_size: int = 20_000):
    """Print the rates of `export frames` and `export results` as shares of `iter_frames` and `iter_results`.

    The commands' start is included for the frames. The results are too few for that, and are exported in this process.
    """
    with start_cluster(directory, worker_count=4) as (cluster, client):
        stream, path = send_run(client, wedge_count * WEDGE_SIZE, frame_size), cluster.config_path.parent / "export"
        stream.run.wait_until_complete(600)
        _, read_seconds = fetch_in_process(cluster, stream)
        export_seconds = run_command(cluster, "export", "frames", stream.run.name, path)
        check_directory(path, stream)
        shutil.rmtree(path)
        gigabytes = stream.run.get_status().saved_bytes / 1e9
        print(
            f"frames, GB/s: iter_frames {gigabytes / read_seconds:.2f}, export {gigabytes / export_seconds:.2f}, "
            f"which is {read_seconds / export_seconds:.0%}"
        )
        for result_size, result_count in ((100, 13_200), (20_000, 13_200), (2_000_000, 500)):
            run = commit_results(client, result_size, result_count)
            start_time = time.monotonic()
            checksums = {result.wedge_index: compute_checksum(result.payload) for result in run.iter_results()}
            read_seconds, start_time = time.monotonic() - start_time, time.monotonic()
            ResultExporter(client, run, path := cluster.config_path.parent / f"{run.name}.bin").replace_file(False)
            export_seconds = time.monotonic() - start_time
            with path.open("rb") as file:
                parts = read_index(path).results
                assert {part.wedge_index: compute_checksum(file.read(part.size)) for part in parts} == checksums
            print(
                f"{result_count} results of {result_size} bytes, seconds: iter_results {read_seconds:.2f}, "
                f"export {export_seconds:.2f}, which is {read_seconds / export_seconds:.0%}"
            )


def commit_results(client, result_size, result_count):
    """Return a complete run whose wedges have one frame each, and random results of `result_size` bytes."""
    name = f"results-{result_size}"
    run = client.create_run(name, name, wedge_size=1)
    with run.open_sender() as sender:
        for number in range(result_count):
            sender.send_frame(number, b"frame")
    run.finish()

    def commit_result(_):
        client.claim_wedge(name, timeout=60).commit(os.urandom(result_size))

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(commit_result, range(result_count)))
    run.wait_until_complete(60)
    return run


if __name__ == "__main__":
    app()
