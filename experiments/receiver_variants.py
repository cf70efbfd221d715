"""Ways for a receiver to move large frames, alternately, with a discarding store. See journal/receiver-copy-path.md.

python -m experiments.receiver_variants compare VARIANT... [--receivers 6] [--workers 0] [--seconds 3]

A variant is SEND:CHUNK_KIB:STREAMS:WATERMARK_KIB, and the default design is splice:0:1:1024. SEND is copy, splice,
splice-reads (replies to readers too), sendfile or sendfile-huge. CHUNK_KIB 0 checksums a whole frame. STREAMS is
the number to each peer, and WATERMARK_KIB is `context.LOW_WATERMARK`, or 0 for none.
"""

import ctypes
import itertools
import mmap
import os
import sys
import time
from functools import partial
from pathlib import Path

import cyclopts
import xxhash

from benchmarks.discarding_receiver import run_receiver
from benchmarks.harness import NO_INTEGRATION_COST, get_cpu_seconds, list_pids, start_cluster
from benchmarks.throughput import FRAME_SIZE
from wedgeline.protocol import data
from wedgeline.protocol.records import ROW
from wedgeline.receiver import context, forwarding, ingest
from wedgeline.transport import buffer_pool, splicer
from wedgeline.transport.connection import Connection

BUFFERED_FRAME_COUNT = 100
WARMUP_SECONDS = 2.0
HUGE_PAGE_SIZE = 2 << 20
MAP_FIXED = 0x10
MADV_COLLAPSE = 25

app = cyclopts.App()


class ParallelForwarder:
    def __init__(self, stream_count, receiver_context):
        self._forwarders = [forwarding.Forwarder(receiver_context) for _ in range(stream_count)]
        self._rotation = itertools.cycle(self._forwarders)

    def forward_entry(self, *arguments):
        next(self._rotation).forward_entry(*arguments)

    def reset_stalled_peers(self):
        for forwarder in self._forwarders:
            forwarder.reset_stalled_peers()


class SharedMemory(mmap.mmap):
    descriptor: int
    address: int


def get_address(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def map_shared_memory(size, has_huge_pages):
    """Map a memfd at a multiple of HUGE_PAGE_SIZE, which MADV_COLLAPSE requires."""
    memory = SharedMemory(-1, size + HUGE_PAGE_SIZE)
    memory.descriptor = os.memfd_create("pool")
    os.ftruncate(memory.descriptor, size)
    start = -get_address(memory) % HUGE_PAGE_SIZE
    memory.address = get_address(memory) + start
    arguments = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED, memory.descriptor, ctypes.c_long(0)
    ctypes.CDLL(None).mmap(ctypes.c_void_p(memory.address), ctypes.c_size_t(size), *arguments)
    if has_huge_pages:
        for offset in range(start, start + size, HUGE_PAGE_SIZE):
            memory[offset] = 0
        memory.madvise(MADV_COLLAPSE, start, size)
    return memoryview(memory)[start : start + size]


def send_from_file(tcp_socket, payload):
    offset = get_address(payload) - payload.obj.address
    end = offset + len(payload)
    while offset < end:
        offset += os.sendfile(tcp_socket.fileno(), payload.obj.descriptor, offset, end - offset)
    return len(payload)


def splice_replies(connection, message, payloads=(), send_message=Connection.send_message):
    if isinstance(message, data.Records) and len(payloads) == 1 and len(payloads[0]) == FRAME_SIZE:
        splicer.splice_message(connection, message, payloads)
    else:
        send_message(connection, message, payloads)


def receive_in_chunks(chunk_size, connection, table, buffer):
    """Checksum each chunk of a single record while it is in the CPU's cache."""
    (number, _, checksum), digest = ROW.unpack(table), xxhash.xxh3_64()
    for start in range(0, len(buffer), chunk_size):
        connection.receive_into(chunk := buffer[start : start + chunk_size])
        digest.update(chunk)
    return None if digest.intdigest() == checksum else number


@app.command(name="serve")
def serve_variant(variant: str, *, cluster: Path, name: str):
    send_method, chunk_kibibytes, stream_count, watermark_kibibytes = variant.split(":")
    if int(chunk_kibibytes):
        context.receive_payloads = partial(receive_in_chunks, int(chunk_kibibytes) << 10)
    context.LOW_WATERMARK = int(watermark_kibibytes) << 10 or 1 << 30
    ingest.Forwarder = partial(ParallelForwarder, int(stream_count))
    if send_method == "copy":
        splicer.splice_payload = lambda *_: 0
    elif send_method == "splice-reads":
        Connection.send_message = splice_replies
    elif send_method.startswith("sendfile"):
        buffer_pool._map_memory = lambda size: map_shared_memory(size, send_method == "sendfile-huge")
        splicer.splice_payload = send_from_file
    run_receiver(cluster=cluster, name=name)


def send_for(sender, first_number, seconds, frame_rate):
    """Return the next frame number."""
    number, start_time = first_number, time.monotonic()
    while (elapsed := time.monotonic() - start_time) < seconds:
        if (delay := (number - first_number) / frame_rate - elapsed) > 0:
            time.sleep(delay)
        sender.send_frame(number, sender.allocate_frame(FRAME_SIZE))
        number += 1
    return number


@app.command(name="compare")
def compare_variants(*variants: str, receivers: int = 6, workers: int = 0, seconds: float = 3, rate: float = 1e12):
    """`rate` limits the offered bytes per second. Workers can read only what is still in the receivers' memory."""
    for variant in variants:
        command = [sys.executable, "-m", "experiments.receiver_variants", "serve", variant]
        settings = {"receiver_settings": {"buffer_pool": "1GiB"}}
        with start_cluster("/var/tmp", receivers, workers, command, **settings) as (cluster, client):
            run = client.create_run("run", "synthetic", wedge_size=20, metadata=NO_INTEGRATION_COST.to_metadata())
            pids, payload = list_pids(cluster, "receiver"), os.urandom(FRAME_SIZE)
            with run.open_sender(BUFFERED_FRAME_COUNT * FRAME_SIZE) as sender:
                for buffer in [sender.allocate_frame(FRAME_SIZE) for _ in range(BUFFERED_FRAME_COUNT)]:
                    buffer[:] = payload
                first_number = send_for(sender, 0, WARMUP_SECONDS, rate / FRAME_SIZE)
                cpu_start = get_cpu_seconds(pids)
                gigabytes = (
                    (send_for(sender, first_number, seconds, rate / FRAME_SIZE) - first_number) * FRAME_SIZE / 1e9
                )
                cpu_seconds = get_cpu_seconds(pids) - cpu_start
            status = run.get_status()
        print(
            f"{variant:<24} {gigabytes / seconds:5.1f} GB/s, receivers {cpu_seconds / gigabytes:.3f} core-s/GB, "
            f"{status.completed_wedge_count} of {status.wedge_count} wedges served"
        )


if __name__ == "__main__":
    app()
