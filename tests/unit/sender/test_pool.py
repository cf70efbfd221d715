import os
import subprocess
import sys

import numpy as np

from wedgeline.sender import pool
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool
from wedgeline.transport.shared_memory import locate_payload


def test_buffer_is_reused_only_after_its_last_view_is_gone():
    frame_pool = FramePool()
    buffer = frame_pool.allocate_buffer(MIN_POOLED_SIZE)
    location, array = locate_payload(buffer), np.frombuffer(buffer[10:], np.uint8)
    del buffer
    other = frame_pool.allocate_buffer(MIN_POOLED_SIZE)
    assert locate_payload(other) != location
    del array, other
    assert location in [
        locate_payload(view) for view in [frame_pool.allocate_buffer(MIN_POOLED_SIZE) for _ in range(2)]
    ]


def test_location_of_a_slice_names_its_bytes():
    frame_pool, payload = FramePool(), os.urandom(2 * MIN_POOLED_SIZE)
    for buffer in [frame_pool.copy_payload(memoryview(source)) for source in (payload, bytearray(payload))]:
        memory, offset = locate_payload(buffer[100:])
        assert os.pread(memory.descriptor, len(payload) - 100, offset) == payload[100:]


def test_idle_buffers_of_other_sizes_give_their_memory_back(monkeypatch):
    monkeypatch.setattr(pool, "MAX_IDLE_BYTES", 0)
    frame_pool = FramePool()
    for size in range(4 << 20, 17 << 20, 2 << 20):
        memory, _ = locate_payload(frame_pool.allocate_buffer(size))  # A late thread of a copy would keep its buffer.
    assert os.fstat(memory.descriptor).st_blocks * 512 <= 20 << 20


def test_only_view_of_a_buffer_is_taken_without_a_copy():
    frame_pool = FramePool()
    view = frame_pool.allocate_buffer(2 * MIN_POOLED_SIZE)[8 : 8 + MIN_POOLED_SIZE]
    view[:] = expected = bytes(range(256)) * (MIN_POOLED_SIZE // 256)
    location = locate_payload(view)
    view = view.cast("H", (2, MIN_POOLED_SIZE // 4))
    payload = frame_pool.take_buffer(view)
    frame_pool.allocate_buffer(2 * MIN_POOLED_SIZE)[:] = bytes(2 * MIN_POOLED_SIZE)
    assert locate_payload(payload) == location
    assert payload == expected


def test_fork_cannot_overwrite_a_frame_of_its_parent():
    program = """
import os, wedgeline.sender.pool
pool = wedgeline.sender.pool.FramePool()
pool.copy_payload(memoryview(bytes(1 << 20)))
read_descriptor, write_descriptor = os.pipe()
if not os.fork():
    os.read(read_descriptor, 1)
    pool.copy_payload(memoryview(b"c" * (1 << 20)))
    os._exit(0)
payload = pool.copy_payload(memoryview(b"p" * (1 << 20)))
os.write(write_descriptor, b"x")
os.wait()
print(set(payload))
"""
    process = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60, check=True)
    assert process.stdout == f"{set(b'p')}\n"
    assert "InvalidRequestError: this process is a fork" in process.stderr
