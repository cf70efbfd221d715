"""`export frames` and `archive`, against the read rate and the disk rate of the same run. Prints its figure last.

The receivers and the export share one disk here, and the export reads back what it wrote. So a third reference does the
same disk work with O_DIRECT and nothing else: read a file, write a copy, sync it and read the copy.
"""

import multiprocessing
import os
import resource
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import cyclopts
import h5py
import numpy as np

import wedgeline
from benchmarks.commands import start_command
from benchmarks.harness import start_cluster
from benchmarks.roofline import BLOCK_SIZE, allocate_block, measure_disk
from wedgeline.archive.export import export_frames
from wedgeline.archive.pool import DEFAULT_PROCESS_COUNT
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

SHAPE = (2120, 2120)  # 9 MB of 16-bit pixels, stored without compression.
RANDOM_PIXELS = np.random.default_rng(0).integers(0, 65535, SHAPE, np.uint16)


def create_image(frame_number):
    return RANDOM_PIXELS ^ np.uint16(frame_number)


def fill_run(client, frame_count, wedge_size):
    series = SyntheticSeries(frame_count, SHAPE, compression=None)
    run = client.create_run("export", "none", wedge_size, attachments={"start.cbor": series.encode_start()})
    with run.open_sender(buffer_bytes=256 << 20) as sender:
        for number in range(frame_count):
            data = {"threshold_1": encode_array(create_image(number), None)}
            sender.send_frame(number, series.encode_image(number, data=data))
    run.finish()
    return run


def read_frames(config_path, frame_numbers):
    with wedgeline.connect(config_path) as client:
        run, start_time = client.get_run("export"), time.monotonic()
        assert sum(1 for _ in run.iter_frames(frame_numbers)) == len(frame_numbers)
        return start_time, time.monotonic()


def measure_read_seconds(config_path, frame_count, wedge_size, job_count):
    """Read every frame and discard it. The start of the processes is not counted."""
    wedges = [range(frame_count)[first : first + wedge_size] for first in range(0, frame_count, wedge_size)]
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        start_times, end_times = zip(*executor.map(partial(read_frames, config_path), wedges), strict=True)
    return max(end_times) - min(start_times)


def measure_verified_copy(directory, byte_count, job_count):
    block_count = int(byte_count / BLOCK_SIZE / job_count)

    def transfer(source_path, destination_path, block):
        source = source_path and os.open(source_path, os.O_RDONLY | os.O_DIRECT)
        destination = destination_path and os.open(destination_path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        for _ in range(block_count):
            assert not source or os.readv(source, [block]) == BLOCK_SIZE
            assert not destination or os.write(destination, block) == BLOCK_SIZE
        for descriptor in filter(None, (source, destination)):
            os.fdatasync(descriptor)
            os.close(descriptor)

    def copy_and_read(path, block):
        transfer(path, f"{path}.copy", block)
        transfer(f"{path}.copy", None, block)

    blocks = [allocate_block() for _ in range(job_count)]
    with tempfile.TemporaryDirectory(dir=directory) as name, ThreadPoolExecutor(job_count) as executor:
        paths = [f"{name}/{index}" for index in range(job_count)]
        list(executor.map(partial(transfer, None), paths, blocks))
        start_time = time.monotonic()
        list(executor.map(copy_and_read, paths, blocks))
        seconds = time.monotonic() - start_time
    os.sync()
    return block_count * job_count * BLOCK_SIZE / seconds


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_export(client, output_directory, frame_count, job_count):
    """Return the elapsed and CPU seconds, with the start of the processes, the verification and the master file."""
    start_time, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    export = export_frames(client, "export", output_directory, job_count=job_count)
    durations = time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu_seconds
    assert export.verified_frame_count == frame_count
    with h5py.File(export.master_file) as file:
        for number in range(0, frame_count, max(frame_count // 10, 1)):
            assert np.array_equal(file["/entry/data/data"][number], create_image(number)), f"frame {number} differs"
    shutil.rmtree(output_directory)
    os.sync()
    return durations


def measure_archive_seconds(cluster, client, output_directory, slot_count):
    """Count from the first claim to the last verified wedge, since an archiver is a service that is already running."""

    def wait_for_archive(is_reached):
        while not ((archive := client.get_status().archive) and is_reached(archive)):
            assert process.poll() is None and not (archive and archive.error), archive
            time.sleep(0.02)
        return time.monotonic()

    with start_command(cluster, "archive", output_directory, "--slots", slot_count) as process:
        start_time = wait_for_archive(lambda archive: archive.slot_count and archive.backlog_frame_count)
        seconds = wait_for_archive(lambda archive: not archive.backlog_frame_count) - start_time
        process.terminate()
        process.wait()
    shutil.rmtree(output_directory)
    os.sync()
    return seconds


def run_benchmark(
    *,
    directory: Path = Path("/var/tmp"),
    frame_count: int = 1600,
    wedge_size: int = 100,
    jobs: int = DEFAULT_PROCESS_COUNT,
    repeats: int = 3,
):
    """Export `frame_count` frames of 9 MB, which takes four times their size in `directory`."""
    rates, ratios = [], []
    with start_cluster(directory) as (cluster, client):
        byte_count = fill_run(client, frame_count, wedge_size).get_status().saved_bytes
        for index in range(repeats):
            read_rate = byte_count / measure_read_seconds(cluster.config_path, frame_count, wedge_size, jobs)
            disk_rate = measure_disk(directory, byte_count)
            seconds, cpu_seconds = measure_export(client, cluster.config_path.parent / "export", frame_count, jobs)
            archive_directory = cluster.config_path.parent / f"archive-{index}"
            archive_rate = byte_count / measure_archive_seconds(cluster, client, archive_directory, jobs)
            copy_rate = measure_verified_copy(directory, byte_count / 2, jobs)
            rates.append(byte_count / seconds)
            ratios.append(rates[-1] / min(read_rate, disk_rate))
            print(
                f"GB/s: read {read_rate / 1e9:.2f}, disk {disk_rate / 1e9:.2f}, verified copy {copy_rate / 1e9:.2f}, "
                f"export {rates[-1] / 1e9:.2f} at {cpu_seconds / byte_count * 1e9:.2f} core-s/GB; "
                f"{ratios[-1]:.0%} of the lower of read and disk, {rates[-1] / copy_rate:.0%} of the verified copy; "
                f"archive {archive_rate / 1e9:.2f}, {archive_rate / copy_rate:.0%} of the verified copy"
            )
    print(f"median: {statistics.median(ratios):.0%} of the lower of read and disk")
    print(f"{statistics.median(rates) / 1e9:.3f} GB/s exported")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
