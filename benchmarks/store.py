"""The segment store by itself: append rate against the raw disk, and restart time.

python benchmarks/store.py append DIRECTORY [--processes 6] [--gigabytes 6] [--repeats 3]
python benchmarks/store.py restart DIRECTORY [--record-count 8000000]
"""

import multiprocessing
import os
import queue
import resource
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from mmap import MADV_HUGEPAGE
from pathlib import Path
from typing import NamedTuple

import cyclopts
import numpy as np

from wedgeline.protocol.records import ROW_FIELDS, Series, compute_checksum
from wedgeline.storage import files, layout
from wedgeline.storage.store import EntryLocation, Store

SERIES = Series(1, 1 << 32)
POOL_SIZE = 64 << 20

app = cyclopts.App(help=__doc__)


class Workload(NamedTuple):
    record_count: int
    record_size: int


LARGE_FRAMES = Workload(1, 9_000_000)
SMALL_FRAMES = Workload(64, 20_000)


def open_store(directory):
    directory.mkdir(exist_ok=True)
    return Store([directory], result_reserve=0, capacity=None, on_change=lambda *_: None)


def create_entries(workload, page_advice=MADV_HUGEPAGE):
    """Return a pool of (buffer of random records, table), cut from one mapping."""
    record_count, record_size = workload
    entry_size = layout.get_entry_size(record_count, record_count * record_size)
    pool = files.allocate_buffer(POOL_SIZE)
    pool.obj.madvise(page_advice)
    pool[:] = np.random.default_rng().bytes(POOL_SIZE)
    entries = []
    for index in range(min(64, POOL_SIZE // entry_size)):
        buffer = pool[index * entry_size :][:entry_size]
        offsets = [layout.get_payload_offset(record_count) + row * record_size for row in range(record_count)]
        rows = [(0, record_size, compute_checksum(buffer[offset:][:record_size])) for offset in offsets]
        entries.append((buffer, np.array(rows, ROW_FIELDS)))
    return entries


def append_entries(store, entries, entry_count):
    """Keep every buffer of `entries` in flight until `entry_count` appends are durable."""
    completions = queue.SimpleQueue()
    for entry in entries:
        completions.put((entry, None))
    for index in range(entry_count + len(entries)):
        entry, outcome = completions.get()
        assert outcome is None or isinstance(outcome, EntryLocation), outcome
        if index < entry_count:
            buffer, table = entry
            table["number"] = np.arange(index * len(table), (index + 1) * len(table))
            store.append(
                SERIES, table.tobytes(), buffer, lambda outcome, entry=entry: completions.put((entry, outcome))
            )


def time_section(barrier, section):
    """Return the start time, end time and CPU seconds of `section`, which all processes start together."""
    barrier.wait()
    start, cpu_start = time.monotonic(), time.process_time()
    section()
    timing = start, time.monotonic(), time.process_time() - cpu_start
    barrier.wait()
    return timing


def write_store(directory, byte_count, barrier, workload, should_verify=True, page_advice=MADV_HUGEPAGE):
    payload_size = workload.record_count * workload.record_size
    entries = create_entries(workload, page_advice)
    entry_count = byte_count // payload_size
    store = open_store(directory)
    timing = time_section(barrier, lambda: append_entries(store, entries, entry_count))
    assert len(store.get_inventory()[SERIES]) == entry_count * workload.record_count
    if should_verify:
        assert sum(len(step.valid) for step in store.scan(SERIES.collection_id)) == entry_count * workload.record_count
    store.close()
    return entry_count * payload_size, *timing


def write_raw(directory, byte_count, barrier, is_overwrite=False, buffer_count=None):
    """The roofline: 9 MB O_DIRECT writes to one file, each followed by fdatasync."""
    buffers = [buffer for buffer, _ in create_entries(LARGE_FRAMES)][:buffer_count]
    block_size = len(buffers[0])
    block_count = byte_count // block_size

    def write_blocks():
        for index in range(block_count):
            os.pwrite(descriptor, buffers[index % len(buffers)], index * block_size)
            os.fdatasync(descriptor)

    with files.open_descriptor(directory / "raw", os.O_CREAT | os.O_WRONLY | os.O_DIRECT) as descriptor:
        if is_overwrite:
            write_blocks()
        return block_count * block_size, *time_section(barrier, write_blocks)


def measure_rate(write, directory, processes, gigabytes):
    """Return GB/s of payload and CPU seconds per GB."""
    with (
        tempfile.TemporaryDirectory(dir=directory) as root,
        multiprocessing.Manager() as manager,
        ProcessPoolExecutor(processes) as pool,
    ):
        barrier = manager.Barrier(processes, timeout=300)
        byte_count = int(gigabytes * 1e9 / processes)
        futures = [pool.submit(write, Path(tempfile.mkdtemp(dir=root)), byte_count, barrier) for _ in range(processes)]
        byte_counts, starts, ends, cpu_seconds = zip(*(future.result() for future in futures), strict=True)
    total_gigabytes = sum(byte_counts) / 1e9
    return total_gigabytes / (max(ends) - min(starts)), sum(cpu_seconds) / total_gigabytes


def compare_rates(writers, directory, processes, gigabytes, repeats):
    """Run `writers` alternately, and print each one's rates and its median's ratio to the first one's."""
    results = {name: [] for name in writers}
    for _ in range(repeats):
        for name, write in writers.items():
            results[name].append(measure_rate(write, directory, processes, gigabytes))
    reference = statistics.median(rate for rate, _ in next(iter(results.values())))
    for name, runs in results.items():
        rates, cpu_costs = zip(*runs, strict=True)
        print(
            f"{name:28} {' '.join(f'{rate:.2f}' for rate in rates)} GB/s, "
            f"ratio {statistics.median(rates) / reference:.2f}, {statistics.median(cpu_costs):.3f} core-s/GB"
        )


@app.command(name="append")
def benchmark_append(directory: Path, *, processes: int = 6, gigabytes: float = 6, repeats: int = 3):
    writers = {
        "raw disk": write_raw,
        "raw disk, one reused buffer": partial(write_raw, buffer_count=1),
        "store, 1 x 9 MB": partial(write_store, workload=LARGE_FRAMES),
        "store, 64 x 20 kB": partial(write_store, workload=SMALL_FRAMES),
    }
    compare_rates(writers, directory, processes, gigabytes, repeats)


def fill_and_exit(directory, workload, entry_count):
    append_entries(open_store(directory), create_entries(workload), entry_count)
    os._exit(0)  # As in a crash: the last segments stay open.


def get_resident_bytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()


def time_restart(label, directory, record_count):
    resident_bytes, start = get_resident_bytes(), time.monotonic()
    store = open_store(directory)
    seconds, growth = time.monotonic() - start, get_resident_bytes() - resident_bytes
    inventory = store.get_inventory()[SERIES]
    assert len(inventory) == record_count
    rows = np.frombuffer(store.describe(SERIES, inventory[record_count // 2 :], 512), ROW_FIELDS)
    lookup_microseconds = []
    for lookup_rows in (rows[:1], rows):
        start = time.monotonic()
        for _ in range(100):
            assert len(store.locate(SERIES.collection_id, None, lookup_rows)) == len(lookup_rows)
        lookup_microseconds.append(f"{(time.monotonic() - start) * 1e4:.0f} us for {len(lookup_rows)}")
    store.close()
    print(
        f"{label}: {record_count} records, {len(list(directory.glob('*.segment')))} segments, {seconds:.2f} s, "
        f"{growth / record_count:.0f} resident bytes per record; locate {', '.join(lookup_microseconds)}"
    )


def run_process(target, *arguments):
    process = multiprocessing.Process(target=target, args=arguments)
    process.start()
    process.join()
    assert process.exitcode == 0


@app.command(name="restart")
def benchmark_restart(directory: Path, *, record_count: int = 8_000_000, batch_size: int = 64, record_size: int = 100):
    entry_count = record_count // batch_size
    with tempfile.TemporaryDirectory(dir=directory) as root:
        run_process(fill_and_exit, Path(root), Workload(batch_size, record_size), entry_count)
        for label in ("after a crash", "after a clean stop"):
            run_process(time_restart, label, Path(root), entry_count * batch_size)


if __name__ == "__main__":
    app()
