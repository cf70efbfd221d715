"""Writes and verifies wedge files in three ways: buffered, buffered with a limited page cache, and with O_DIRECT.

The product writes in the second way, which is the fastest, and reads back with O_DIRECT.
See journal/decisions/export.md.
Run: python -m experiments.export_direct_io [DIRECTORY]
"""

import functools
import io
import mmap
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import h5py

from benchmarks.export import RANDOM_PIXELS, SHAPE
from benchmarks.roofline import measure_disk
from wedgeline.formats import wedge_file
from wedgeline.storage.disk_reader import evict_file, limit_page_cache
from wedgeline.storage.files import allocate_buffer, write_all
from wedgeline.storage.layout import ALIGNMENT
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

MIN_DIRECT_SIZE = 256 << 10
BUFFER_SIZE = 16 << 20
PROCESS_COUNT = 8
FRAME_COUNT = 50
GIGABYTES_PER_FILE = FRAME_COUNT * RANDOM_PIXELS.nbytes / 1e9


@functools.cache
def _get_aligned_buffer() -> memoryview:
    """One for each process. h5py's lock serializes its use."""
    buffer = allocate_buffer(BUFFER_SIZE)
    buffer.obj.madvise(mmap.MADV_HUGEPAGE)
    return buffer


class DirectFile(io.FileIO):
    """A file object for h5py that moves large, aligned ranges with O_DIRECT and the rest through the page cache."""

    def __init__(self, path: Path, mode: str) -> None:
        self._direct_descriptor = -1
        super().__init__(path, mode)
        self._direct_descriptor = os.open(path, (os.O_RDWR if self.writable() else os.O_RDONLY) | os.O_DIRECT)

    def close(self) -> None:
        if not self.closed and self._direct_descriptor >= 0:
            os.close(self._direct_descriptor)
        super().close()

    def write(self, data: Any) -> int:
        view, offset = memoryview(data).cast("B"), self.tell()
        for start, stop, is_direct in _split_range(offset, len(view)):
            part = view[start:stop]
            if is_direct:
                buffer = _get_aligned_buffer()[: len(part)]
                buffer[:] = part
                write_all(self._direct_descriptor, [buffer], offset + start)
            else:
                write_all(self.fileno(), [part], offset + start)
        self.seek(offset + len(view))
        return len(view)

    def readinto(self, data: Any) -> int:
        view, offset = memoryview(data).cast("B"), self.tell()
        size = 0
        for start, stop, is_direct in _split_range(offset, len(view)):
            if is_direct:
                buffer = _get_aligned_buffer()[: stop - start]
                size += os.preadv(self._direct_descriptor, [buffer], offset + start)
                view[start:size] = buffer[: size - start]
            else:
                size += os.preadv(self.fileno(), [view[start:stop]], offset + start)
            if size < stop:
                break
        self.seek(offset + size)
        return size


def _split_range(offset: int, size: int) -> Iterator[tuple[int, int, bool]]:
    """Yield (start, stop, is_direct) relative to `offset`. A direct part covers whole pages of the file."""
    start = min(-offset % ALIGNMENT, size)
    stop = start + (size - start) // ALIGNMENT * ALIGNMENT
    if stop - start < MIN_DIRECT_SIZE:
        start = stop = size
    if start:
        yield 0, start, False
    for part_start in range(start, stop, BUFFER_SIZE):
        yield part_start, min(part_start + BUFFER_SIZE, stop), True
    if stop < size:
        yield stop, size, False


def open_direct(path, mode, **_):
    file = DirectFile(path, "w+" if mode == "w" else "r")
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
    return h5py.File(file, mode, rdcc_nbytes=0, alignment_threshold=MIN_DIRECT_SIZE, alignment_interval=ALIGNMENT)


def run_phases(mode, path, barrier, durations):
    """Put the elapsed and CPU seconds of the write phase and of the read phase into `durations`."""
    payload = SyntheticSeries(1, SHAPE).encode_image(0, data={"threshold_1": encode_array(RANDOM_PIXELS, None)})
    descriptor = os.open(path, os.O_CREAT | os.O_RDONLY)
    wrap = functools.partial(limit_page_cache, descriptor=descriptor) if mode == "limited" else iter
    if mode == "direct":
        wedge_file.h5py = SimpleNamespace(File=open_direct)

    def write_file():
        frames = ((number, payload) for number in range(FRAME_COUNT))
        wedge_file.write_wedge_file(path, "run", range(FRAME_COUNT), wrap(frames), None)
        evict_file(path)

    def read_file():
        assert sum(1 for _ in wrap(wedge_file.iter_intact_payloads(path))) == FRAME_COUNT

    def time_phase(phase):
        barrier.wait()
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        phase()
        barrier.wait()
        return time.monotonic() - start_time, time.process_time() - start_cpu_seconds

    durations.put({"write": time_phase(write_file), "read": time_phase(read_file)})


def measure_mode(mode, directory):
    barrier, durations = multiprocessing.Barrier(PROCESS_COUNT), multiprocessing.SimpleQueue()
    with tempfile.TemporaryDirectory(dir=directory) as name:
        processes = [
            multiprocessing.Process(target=run_phases, args=(mode, Path(name, str(index)), barrier, durations))
            for index in range(PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
            assert process.exitcode == 0
    os.sync()
    for phase, (seconds, cpu_seconds) in durations.get().items():
        rate = PROCESS_COUNT * GIGABYTES_PER_FILE / seconds
        print(f"{mode} {phase}: {rate:.2f} GB/s at {cpu_seconds / GIGABYTES_PER_FILE:.2f} core-s/GB")


if __name__ == "__main__":
    directory = sys.argv[1] if len(sys.argv) > 1 else "/var/tmp"
    for mode in ("buffered", "limited", "direct") * 3:
        measure_mode(mode, directory)
    print(f"disk: {measure_disk(directory, PROCESS_COUNT * GIGABYTES_PER_FILE * 1e9) / 1e9:.2f} GB/s")
