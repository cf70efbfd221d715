"""Encodes an image straight from the caller's array, before `send_image` returns.

The thread team compresses the pieces of a large image into a scratch buffer, and joins them in a buffer of the pool.
One job does both, with a buffer that suits the previous image. If it does not suit this one, or a call was late, a
second job joins the pieces in another buffer. From there on the image is a frame like any other.
See journal/decisions/native-sender.md and late-pieces.md.
"""

import ctypes
from array import array
from collections import deque
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.compression import BLOCK_SIZE, check_encoder_result, get_max_blocks_size, load_encoder
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.formats.kernels.compiler import load_kernel
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, choose_stripe_size
from wedgeline.protocol.records import Payload
from wedgeline.sender.native.primitives import get_function_address
from wedgeline.sender.native.team_kernels import JobField, JobKind, join_output
from wedgeline.sender.native.thread_team import PIECE_SIZE, Job, list_piece_sizes, load_thread_team, pin_memory
from wedgeline.sender.pool import ARENA_SIZE, MIN_POOLED_SIZE, FramePool, compute_capacity
from wedgeline.transport.shared_memory import get_address

MAX_STRIPED_SIZE = 2 << 20  # An image message of up to this size shares a stripe with others.
MAX_BRIEF_COPY_SIZE = 2 << 20  # One core copies this much in about 0.1 ms.
IMAGE_STRIPE_SIZE = 16  # This stripe size applies to payloads that would otherwise have a stripe each.
SIZE_MARGIN = 1.03  # The buffer for a message holds at least this multiple of the previous message.
MIN_BUFFER_USE = 0.75  # A message that fills less of that buffer gets a smaller one.

_JOIN_TARGET, _JOIN_CAPACITY = int(JobField.JOIN_TARGET), int(JobField.JOIN_CAPACITY)  # These are faster to look up.


class _Workspace:
    """The jobs and the scratch buffer for one image at a time."""

    def __init__(self, encoder: ImageEncoder) -> None:
        self._piece_sizes = list_piece_sizes(encoder.image_size, PIECE_SIZE)
        self._piece_count = piece_count = len(self._piece_sizes)
        self._team, self._encoder = load_thread_team(), encoder
        self._encoding_job = self._copy_job = self._team.create_copy_job(piece_count)
        self._long_join_kind = JobKind.FOLLOW_UP if encoder.is_compressed else JobKind.FIRST
        self._expected_size = 0  # The size of the previous message.
        if not encoder.is_compressed:
            return
        # Only the pages that are written take memory.
        self._scratch = np.empty((piece_count, get_max_blocks_size(PIECE_SIZE)), np.uint8)
        self._piece_addresses = array("q", [piece.ctypes.data for piece in self._scratch])
        self._encode_piece = load_encoder(element_size := encoder.dtype.itemsize, encoder.version)
        encode_address, join_address = map(get_function_address, (self._encode_piece, load_kernel(join_output)))
        self._encoding_job = job = Job([encode_address] * piece_count + [join_address] * piece_count)
        job.set_column(0, [*range(piece_count)] * 2)  # Each image replaces the first half.
        job.set_column(1, self._piece_addresses)
        job.set_column(2, [size // element_size for size in self._piece_sizes])
        job.set_column(3, [element_size] * piece_count)
        job.set_column(4, [BLOCK_SIZE // element_size] * piece_count)

    @property
    def has_late_call(self) -> bool:
        return not (self._encoding_job.is_finished and self._copy_job.is_finished)

    def create_payload(self, header: bytes, image: NDArray[Any], pool: FramePool) -> Payload:
        address, pin = image.ctypes.data, pin_memory(image)
        source_addresses = range(address, address + image.nbytes, PIECE_SIZE)
        if not self._encoder.is_compressed:
            return self._join_pieces(header, source_addresses, self._piece_sizes, pin, pool)
        job, prefix_size, buffer = self._encoding_job, self._encoder.get_prefix_size(header), memoryview(b"")
        job.set_column(0, source_addresses)
        if self._expected_size >= max(MIN_POOLED_SIZE, prefix_size):
            buffer = pool.allocate_buffer(min(compute_capacity(int(self._expected_size * SIZE_MARGIN)), ARENA_SIZE))
            job.words[_JOIN_TARGET] = get_address(buffer) + prefix_size
            job.words[_JOIN_CAPACITY] = len(buffer) - prefix_size
        job.call_count = self._piece_count * (2 if buffer else 1)
        late_indexes = self._team.run_job(job, pin and (pin, self._scratch, buffer.obj))
        results = job.get_results()
        sizes = results[: self._piece_count]
        if buffer and min(results) >= 0:  # Every piece is encoded and joined.
            self._expected_size = size = prefix_size + sum(sizes)
            if size >= max(MIN_BUFFER_USE * len(buffer), MIN_POOLED_SIZE):
                buffer[:prefix_size] = self._encoder.create_prefix(header, size - prefix_size)
                return buffer[:size]
        addresses, owners = self._piece_addresses[:], [self._scratch]
        for index in late_indexes:
            if index < self._piece_count:  # The late thread may still write to its part of the scratch buffer.
                owners.append(piece := np.empty_like(self._scratch[0]))
                arguments = job.get_arguments(index)
                arguments[1] = addresses[index] = piece.ctypes.data
                sizes[index] = self._encode_piece(*arguments)
        check_encoder_result(min(sizes))
        self._expected_size = prefix_size + sum(sizes)
        return self._join_pieces(header, addresses, sizes, owners, pool)

    def _join_pieces(
        self,
        header: bytes,
        addresses: Sequence[int],
        sizes: Sequence[int],
        owners: Sequence[object] | None,
        pool: FramePool,
    ) -> Payload:
        prefix = self._encoder.create_prefix(header, size_sum := sum(sizes))
        if (message_size := len(prefix) + size_sum) < MIN_POOLED_SIZE:
            return b"".join([prefix, *map(ctypes.string_at, addresses, sizes)])
        payload = pool.allocate_buffer(message_size)
        payload[: len(prefix)] = prefix
        target_address = get_address(payload) + len(prefix)
        kind = JobKind.BRIEF if message_size <= MAX_BRIEF_COPY_SIZE else self._long_join_kind
        owners = owners and (owners, payload.obj)
        self._team.copy_pieces(self._copy_job, target_address, addresses, sizes, owners, kind)
        return payload


class ImageWriter:
    """Thread-safe."""

    def __init__(self, image_format: ImageFormat) -> None:
        self.encoder = ImageEncoder(image_format)
        self._idle_workspaces: deque[_Workspace] = deque()  # There is one for each concurrent caller and late thread.

    def create_payload(self, header: bytes, image: NDArray[Any], pool: FramePool) -> Payload:
        """Return the message of a validated `image`, in memory that nobody else can change."""
        if self.encoder.image_size <= PIECE_SIZE:
            return self.encoder.create_message(header, image)
        workspace = self._take_workspace()
        payload = workspace.create_payload(header, np.ascontiguousarray(image), pool)
        self._idle_workspaces.append(workspace)
        return payload

    def choose_stripe_size(self, message_size: int, wedge_size: int) -> int:
        """Return the stripe size for a run whose first image has a message of `message_size` bytes.

        Compressed images share a batch, since the cost of a batch would otherwise limit their rate.
        """
        stripe_size = choose_stripe_size(message_size, wedge_size)
        if self.encoder.is_compressed and stripe_size == 1 and message_size <= MAX_STRIPED_SIZE:
            return min(IMAGE_STRIPE_SIZE, MAX_STRIPE_BYTES // message_size)
        return stripe_size

    def _take_workspace(self) -> _Workspace:
        for _ in range(len(self._idle_workspaces)):
            try:
                workspace = self._idle_workspaces.pop()
            except IndexError:  # Other callers have taken the remaining ones.
                break
            if not workspace.has_late_call:
                return workspace
            self._idle_workspaces.appendleft(workspace)
        return _Workspace(self.encoder)
