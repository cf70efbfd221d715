"""Loopback TCP with 9 MB blocks: ways to send, congestion controls and socket buffers.

See journal/measurements/tcp-tuning.md.
"""

import ctypes
import fcntl
import multiprocessing
import os
import socket
import sys
import threading
import time

import numpy as np

from benchmarks.roofline import BLOCK_SIZE, allocate_block

SO_ZEROCOPY, MSG_ZEROCOPY = 60, 0x4000000


def create_splicer(outbound, source):
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 1 << 20)
    address, vmsplice = np.frombuffer(source, np.uint8).ctypes.data, ctypes.CDLL(None).vmsplice

    def send_block():
        offset = 0
        while offset < BLOCK_SIZE:
            size = vmsplice(write_end, (ctypes.c_size_t * 2)(address + offset, BLOCK_SIZE - offset), 1, 0)
            offset += size
            while size:
                size -= os.splice(read_end, outbound.fileno(), size)

    return send_block


def create_zerocopy_sender(outbound, source):
    outbound.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)

    def send_block():
        for offset in range(0, BLOCK_SIZE, 1 << 20):  # Pinned pages count against RLIMIT_MEMLOCK.
            outbound.sendall(source[offset : offset + (1 << 20)], MSG_ZEROCOPY)
        try:
            outbound.recvmsg(0, 256, socket.MSG_ERRQUEUE | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return

    return send_block


METHODS = {
    "sendmsg": lambda outbound, source: lambda: outbound.sendall(source),
    "vmsplice": create_splicer,
    "MSG_ZEROCOPY": create_zerocopy_sender,
}


def run_stream(method, congestion_control, buffer_size, barrier, outcomes):
    source, destination = allocate_block(), allocate_block()
    server = socket.create_server(("127.0.0.1", 0))
    outbound = socket.socket()
    outbound.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
    if buffer_size:
        outbound.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_size)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_size)
    outbound.connect(server.getsockname())
    inbound = server.accept()[0]

    def receive_blocks():
        while inbound.recv_into(destination, 0, socket.MSG_WAITALL):
            pass

    threading.Thread(target=receive_blocks, daemon=True).start()
    send_block = METHODS[method](outbound, source)
    barrier.wait()
    start, cpu_start, send_start, block_count = time.monotonic(), time.process_time(), time.thread_time(), 0
    while time.monotonic() - start < 1.5:
        send_block()
        block_count += 1
    gigabytes = block_count * BLOCK_SIZE / 1e9
    send_seconds, cpu_seconds = time.thread_time() - send_start, time.process_time() - cpu_start
    outcomes.put((gigabytes / (time.monotonic() - start), send_seconds / gigabytes, cpu_seconds / gigabytes))


def compare_variants(stream_count):
    variants = [(method, control, 0) for method in METHODS for control in ("bbr", "cubic")]
    for variant in [*variants, ("sendmsg", "cubic", 256 << 10), ("sendmsg", "cubic", 4 << 20)]:
        barrier, outcomes = multiprocessing.Barrier(stream_count), multiprocessing.Queue()
        for _ in range(stream_count):
            multiprocessing.Process(target=run_stream, args=(*variant, barrier, outcomes)).start()
        rate, send_cost, cost = np.mean([outcomes.get(timeout=60) for _ in range(stream_count)], axis=0)
        print(f"{variant}: {rate:.2f} GB/s a stream, {cost:.2f} core-s/GB, of which the sender {send_cost:.2f}")


if __name__ == "__main__":
    compare_variants(int(sys.argv[1]))
