"""Frames in the buffers of `allocate_frame`, at a cost that does not depend on their size.

A detector's own receive call fills such a buffer. Here each buffer is filled once with an incompressible body, and a
frame differs from the others only in its trailer, which holds its number.
"""

from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
import xxhash

from wedgeline.sender.api import Sender
from wedgeline.synthetic.frames import FrameSettings, FrameSource

MIN_FRAME_SIZE = 256 << 10  # Smaller frames are sent faster as slices of `bytes`.
TRAILER_SIZE = 8
SIGNATURE_SIZE = 16  # A buffer that has this much of the body at both ends has been filled.
FILL_THREAD_COUNT = 8
SPARE_BUFFER_COUNT = 4


class PooledFrameSource(FrameSource):
    def __init__(self, settings: FrameSettings) -> None:
        super().__init__(settings)
        self._body = super().get_frame(0)[:-TRAILER_SIZE]
        self._body_hash = xxhash.xxh3_64(self._body)

    def get_frame(self, frame_number: int) -> memoryview:
        return memoryview(b"".join([self._body, frame_number.to_bytes(TRAILER_SIZE)]))

    def get_checksum(self, frame_number: int) -> int:
        frame_hash = self._body_hash.copy()
        frame_hash.update(frame_number.to_bytes(TRAILER_SIZE))
        return frame_hash.intdigest()

    def prepare_sender(self, sender: Sender, byte_count: int) -> None:
        buffer_count = byte_count // self.settings.frame_size + SPARE_BUFFER_COUNT
        with ThreadPoolExecutor(FILL_THREAD_COUNT) as executor:
            list(executor.map(self._allocate_frame, [sender] * buffer_count))

    def send_frame(self, sender: Sender, frame_number: int) -> Future[None]:
        buffer = self._allocate_frame(sender)
        buffer[-TRAILER_SIZE:] = frame_number.to_bytes(TRAILER_SIZE)
        return sender.send_frame(frame_number, buffer)

    def _allocate_frame(self, sender: Sender) -> memoryview:
        buffer, body = sender.allocate_frame(self.settings.frame_size), self._body
        end = slice(len(body) - SIGNATURE_SIZE, len(body))
        if buffer[:SIGNATURE_SIZE] != body[:SIGNATURE_SIZE] or buffer[end] != body[end]:
            np.copyto(np.asarray(buffer[: len(body)]), np.asarray(body))  # Releases the GIL.
        return buffer


def create_fastest_source(settings: FrameSettings) -> FrameSource:
    is_poolable = settings.frame_size >= MIN_FRAME_SIZE and settings.max_frame_size is None
    return PooledFrameSource(settings) if is_poolable else FrameSource(settings)
