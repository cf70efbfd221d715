"""The roofline of 9 MB frames on one host: what plain Python moves from a sender through two receivers to a worker.

It has no disk, no replies and no failure handling. Every hop computes XXH3, in pieces that are still in the CPU cache,
and sends with `sendfile`. Buffers cycle through pools that are larger than the caches.
"""

import itertools
import mmap
import multiprocessing
import os
import queue
import socket
import threading
import time

import xxhash

FRAME_SIZE = 9_000_000
SLOT_SIZE = 10 << 20
PIECE_SIZE = 512 << 10
RECEIVER_COUNT, STREAM_COUNT, SLOT_COUNT = 6, 2, 12
WARM_UP_SECONDS = 2


class SlotPool:
    """Only a shared pool can send."""

    def __init__(self, is_shared):
        self._descriptor = os.memfd_create("pool") if is_shared else -1
        if is_shared:
            os.ftruncate(self._descriptor, SLOT_COUNT * SLOT_SIZE)
        flags = mmap.MAP_SHARED if is_shared else mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        memory = mmap.mmap(self._descriptor, SLOT_COUNT * SLOT_SIZE, flags)
        memory.madvise(mmap.MADV_HUGEPAGE)
        memory.write(os.urandom(SLOT_SIZE) * SLOT_COUNT)
        self.views = [memoryview(memory)[index * SLOT_SIZE :][:FRAME_SIZE] for index in range(SLOT_COUNT)]

    def send_frame(self, connection, index, checksum):
        offset = 0
        while offset < FRAME_SIZE:
            offset += os.sendfile(
                connection.fileno(), self._descriptor, index * SLOT_SIZE + offset, FRAME_SIZE - offset
            )
        connection.sendall(checksum)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def send_frames(listener, pool, frames):
    """Send each (slot index, checksum) of `frames` to `listener`."""
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.connect(listener.getsockname())
    for index, checksum in frames:
        pool.send_frame(connection, index, checksum)


def receive_frames(listener, pool, callbacks):
    connection = listener.accept()[0]
    for index in itertools.cycle(range(SLOT_COUNT)):
        hasher = xxhash.xxh3_64()
        for offset in range(0, FRAME_SIZE, PIECE_SIZE):
            connection.recv_into(piece := pool.views[index][offset : offset + PIECE_SIZE], 0, socket.MSG_WAITALL)
            hasher.update(piece)
        if (checksum := connection.recv(8, socket.MSG_WAITALL)) != hasher.digest():
            os._exit(1)
        for callback in callbacks:
            callback((index, checksum))


def iter_new_frames(pool):
    return ((index, xxhash.xxh3_64_digest(pool.views[index])) for index in itertools.cycle(range(SLOT_COUNT)))


def run_sender(primaries):
    for listener, pool in [(listener, SlotPool(is_shared=True)) for listener in primaries * STREAM_COUNT]:
        start_thread(send_frames, listener, pool, iter_new_frames(pool))


def run_receiver(primary, secondary, targets, frame_counts, receiver_index):
    def count_frame(_):
        frame_counts[receiver_index] += 1

    for _ in range(STREAM_COUNT):
        pool = SlotPool(is_shared=True)
        queues = [queue.Queue(SLOT_COUNT // 3) for _ in targets]  # A slot must outlive the socket's queue.
        start_thread(receive_frames, primary, pool, [frames.put for frames in queues])
        for target, frames in zip(targets, queues, strict=True):
            start_thread(send_frames, target, pool, iter(frames.get, None))
        start_thread(receive_frames, secondary, SlotPool(is_shared=True), [count_frame])


def run_worker(listener):
    for _ in range(STREAM_COUNT):
        start_thread(receive_frames, listener, SlotPool(is_shared=False), [])


def run_role(barrier, start_threads, *arguments):
    threading.excepthook = lambda _: os._exit(1)
    start_threads(*arguments)
    barrier.wait()
    threading.Event().wait()


def measure_copy_path(seconds=8.0, has_workers=True):
    """Return the bytes per second that reach their second receiver."""
    context = multiprocessing.get_context("fork")
    frame_counts = context.RawArray("q", RECEIVER_COUNT)
    listeners = [[socket.create_server(("127.0.0.1", 0)) for _ in range(RECEIVER_COUNT)] for _ in range(3)]
    primaries, secondaries, workers = listeners
    roles = [(run_sender, primaries), *((run_worker, listener) for listener in workers if has_workers)]
    for index in range(RECEIVER_COUNT):
        targets = [secondaries[index - 1], workers[index]] if has_workers else [secondaries[index - 1]]
        roles.append((run_receiver, primaries[index], secondaries[index], targets, frame_counts, index))
    barrier = context.Barrier(len(roles) + 1)
    processes = [context.Process(target=run_role, args=(barrier, *role), daemon=True) for role in roles]
    for process in processes:
        process.start()
    barrier.wait()
    time.sleep(WARM_UP_SECONDS)
    first_count = sum(frame_counts)
    time.sleep(seconds)
    frame_count = sum(frame_counts) - first_count
    assert all(process.is_alive() for process in processes), "a checksum differed, or a connection failed"
    for process in processes:
        process.kill()
        process.join()
    for listener in itertools.chain.from_iterable(listeners):
        listener.close()
    return frame_count * FRAME_SIZE / seconds
