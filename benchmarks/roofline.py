"""What the hardware does without wedgeline: the disk with O_DIRECT and fdatasync, and loopback TCP."""

import multiprocessing
import os
import socket
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from wedgeline.transport.buffer_pool import BufferPool

BLOCK_SIZE = 9_003_008  # 9 MB, rounded up to 4 KiB.


def allocate_block():
    (pool := BufferPool(32 << 20)).populate()  # With huge pages, as in a receiver.
    view = pool.allocate(BLOCK_SIZE).view
    view[:] = os.urandom(BLOCK_SIZE)
    return view


def measure_disk(directory, byte_count=10e9, writer_count=6):
    """Return the bytes per second of `writer_count` writers that each append a block and sync it."""
    block_count = max(1, int(byte_count / BLOCK_SIZE / writer_count))

    def write_blocks(path, block):
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        for _ in range(block_count):
            os.write(descriptor, block)
            os.fdatasync(descriptor)
        os.close(descriptor)

    blocks = [allocate_block() for _ in range(writer_count)]
    with tempfile.TemporaryDirectory(dir=directory) as path, ThreadPoolExecutor(writer_count) as executor:
        start = time.monotonic()
        list(executor.map(write_blocks, [f"{path}/{index}" for index in range(writer_count)], blocks))
        seconds = time.monotonic() - start
    os.sync()  # The file system discards the freed blocks now, and not during the next measurement.
    return block_count * writer_count * BLOCK_SIZE / seconds


def _run_tcp_stream(barrier, seconds, byte_counts):
    source, destination = allocate_block(), allocate_block()
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as outbound:
        inbound = server.accept()[0]

        def receive_blocks():
            while inbound.recv_into(destination, 0, socket.MSG_WAITALL):
                pass

        threading.Thread(target=receive_blocks, daemon=True).start()
        barrier.wait()
        start, block_count = time.monotonic(), 0
        while time.monotonic() - start < seconds:
            outbound.sendall(source)
            block_count += 1
        byte_counts.put(block_count * BLOCK_SIZE / (time.monotonic() - start))


def measure_tcp(stream_count=16, seconds=3.0):
    """Return the total bytes per second of `stream_count` loopback streams."""
    context = multiprocessing.get_context("spawn")
    barrier, rates = context.Barrier(stream_count), context.SimpleQueue()
    processes = [context.Process(target=_run_tcp_stream, args=(barrier, seconds, rates)) for _ in range(stream_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    return sum(rates.get() for _ in processes)
