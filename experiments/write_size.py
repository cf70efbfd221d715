"""How the size of each write of frames changes the disk's rate, and the latency of a small sync such as etcd's.

python -m experiments.write_size DIRECTORY. See journal/decisions/cost-of-small-frames-in-receivers.md.
"""

import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.roofline import allocate_block

TOTAL_SIZE = 1e9


def write_blocks(path, block, block_count, piece_size):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    os.posix_fallocate(descriptor, 0, block_count * len(block))
    for _ in range(block_count):
        for offset in range(0, len(block), piece_size):
            os.write(descriptor, block[offset : offset + piece_size])
        os.fdatasync(descriptor)
    os.close(descriptor)


def measure_writes(directory, blocks, piece_size):
    block_count, latencies = int(TOTAL_SIZE / len(blocks) / len(blocks[0])), []
    with tempfile.TemporaryDirectory(dir=directory) as path, ThreadPoolExecutor(len(blocks)) as executor:
        descriptor = os.open(f"{path}/log", os.O_CREAT | os.O_WRONLY)
        os.posix_fallocate(descriptor, 0, 16 << 20)
        start_time = time.monotonic()
        futures = [
            executor.submit(write_blocks, f"{path}/{index}", block, block_count, piece_size)
            for index, block in enumerate(blocks)
        ]
        while not all(future.done() for future in futures):
            sync_time = time.monotonic()
            os.write(descriptor, bytes(1000))
            os.fdatasync(descriptor)
            latencies.append(time.monotonic() - sync_time)
        rate = block_count * sum(map(len, blocks)) / (time.monotonic() - start_time)
        os.close(descriptor)
    print(
        f"{len(blocks)} writers, {piece_size >> 10} KiB: {rate / 1e9:.2f} GB/s, "
        f"small sync {statistics.fmean(latencies) * 1e3:.1f} ms",
        flush=True,
    )


if __name__ == "__main__":
    all_blocks = [allocate_block() for _ in range(12)]
    for writer_count in (12, 6, 2):
        for size in (16 << 20, 2 << 20, 1 << 20, 256 << 10):
            measure_writes(sys.argv[1], all_blocks[:writer_count], size)
