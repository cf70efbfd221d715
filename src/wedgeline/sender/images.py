"""Encodes an image straight from the caller's array, before `send_image` returns.

The thread team compresses the pieces of a large image into a scratch buffer, and then joins them in a buffer of the
pool. From there on the image is a frame like any other. See journal/decisions/native-sender.md.
"""

import ctypes
import itertools
from collections import deque
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.compression import BLOCK_SIZE, get_max_blocks_size, load_encoder
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, choose_stripe_size
from wedgeline.protocol.records import Payload
from wedgeline.sender.native.primitives import libc
from wedgeline.sender.native.thread_team import PIECE_SIZE, list_piece_sizes, load_thread_team
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool
from wedgeline.transport.shared_memory import get_address

MAX_STRIPED_SIZE = 2 << 20  # An image message of up to this size shares a stripe with others.
MAX_COPY_SIZE_WITH_GIL = 2 << 20  # The team copies this much in about 0.1 ms.
IMAGE_STRIPE_SIZE = 16  # This stripe size applies to payloads that would otherwise have a stripe each.


class ImageWriter:
    """Thread-safe."""

    def __init__(self, image_format: ImageFormat) -> None:
        self.encoder = encoder = ImageEncoder(image_format)
        self._piece_sizes = list_piece_sizes(encoder.image_size, PIECE_SIZE)
        self._scratch_stride = get_max_blocks_size(PIECE_SIZE)
        # There is one buffer for each concurrent caller. Only the pages that are written take memory.
        self._idle_scratch_buffers: deque[NDArray[np.uint8]] = deque()
        if encoder.is_compressed:
            self._encode_piece = load_encoder(encoder.dtype.itemsize, encoder.version)
        self._piece_lengths = [size // encoder.dtype.itemsize for size in self._piece_sizes]

    def create_payload(self, header: bytes, array: NDArray[Any], pool: FramePool) -> Payload:
        """Return the message of a validated `array`, in memory that nobody else can change."""
        if self.encoder.image_size <= PIECE_SIZE:
            return self.encoder.create_message(header, array)
        array = np.ascontiguousarray(array)
        if not self.encoder.is_compressed:
            piece_addresses = range(array.ctypes.data, array.ctypes.data + array.nbytes, PIECE_SIZE)
            return self._join_pieces(header, piece_addresses, self._piece_sizes, pool)
        try:
            scratch = self._idle_scratch_buffers.pop()
        except IndexError:
            scratch = np.empty(len(self._piece_sizes) * self._scratch_stride, np.uint8)
        scratch_address = scratch.ctypes.data
        piece_addresses = range(scratch_address, scratch_address + len(scratch), self._scratch_stride)
        piece_sizes = load_thread_team().map_function(
            self._encode_piece,
            itertools.count(array.ctypes.data, PIECE_SIZE),
            piece_addresses,
            self._piece_lengths,
            itertools.repeat(array.itemsize),
            itertools.repeat(BLOCK_SIZE // array.itemsize),
        )
        if min(piece_sizes) < 0:
            raise MemoryError(f"the encoder failed with error code {min(piece_sizes)}")
        payload = self._join_pieces(header, piece_addresses, piece_sizes, pool)
        self._idle_scratch_buffers.append(scratch)
        return payload

    def choose_stripe_size(self, message_size: int, wedge_size: int) -> int:
        """Return the stripe size for a run whose first image has a message of `message_size` bytes.

        Compressed images share a batch, since the cost of a batch would otherwise limit their rate.
        """
        stripe_size = choose_stripe_size(message_size, wedge_size)
        if self.encoder.is_compressed and stripe_size == 1 and message_size <= MAX_STRIPED_SIZE:
            return min(IMAGE_STRIPE_SIZE, MAX_STRIPE_BYTES // message_size)
        return stripe_size

    def _join_pieces(self, header: bytes, addresses: range, sizes: list[int], pool: FramePool) -> Payload:
        prefix = self.encoder.create_prefix(header, sum(sizes))
        if (message_size := len(prefix) + sum(sizes)) < MIN_POOLED_SIZE:
            return b"".join([prefix, *map(ctypes.string_at, addresses, sizes)])
        payload = pool.allocate_buffer(message_size)
        payload[: len(prefix)] = prefix
        target_addresses = itertools.accumulate(sizes, initial=get_address(payload) + len(prefix))
        keeps_gil = message_size <= MAX_COPY_SIZE_WITH_GIL
        load_thread_team().map_function(libc.memcpy, target_addresses, addresses, sizes, keeps_gil=keeps_gil)
        return payload
