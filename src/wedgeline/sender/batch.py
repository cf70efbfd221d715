"""Frames that travel together, and the share of the buffer that they occupy."""

import functools
import struct
import threading
from dataclasses import dataclass

import xxhash
from pyroaring import FrozenBitMap

from wedgeline.protocol.records import ROW, Payload, compute_checksum
from wedgeline.sender.futures import BatchOutcome
from wedgeline.sender.remote import RemotePayload

MAX_BUFFERED_FRAME_COUNT = 1 << 21  # The default buffer holds this many frames of 2 KiB.
# A batch of several frames with a larger mean size holds compressed images, whose checksums are computed in pieces.
MIN_PIECEWISE_SIZE = 512 << 10
CHECKSUM_PIECE_SIZE = 63 << 10  # xxhash keeps the GIL for less than 64 KiB.


def _compute_piecewise_checksum(payload: Payload) -> int:
    """Equal to `compute_checksum`, without a GIL handover."""
    view, hasher = memoryview(payload), xxhash.xxh3_64()
    for offset in range(0, len(view), CHECKSUM_PIECE_SIZE):
        hasher.update(view[offset : offset + CHECKSUM_PIECE_SIZE])
    return hasher.intdigest()


@dataclass(slots=True, eq=False)
class BufferUsage:
    byte_limit: int
    byte_count: int = 0
    frame_count: int = 0

    @property
    def free_frame_count(self) -> int:
        return MAX_BUFFERED_FRAME_COUNT - self.frame_count

    def has_space(self, byte_count: int, frame_count: int) -> bool:
        """An empty buffer takes one frame of any size."""
        if self.frame_count + frame_count > MAX_BUFFERED_FRAME_COUNT:
            return False
        return self.byte_count + byte_count <= self.byte_limit or self.frame_count + frame_count <= 1


class FrameBatch:
    """Its frames are fixed once the core has it. `outcome` and `usage` are the driver's."""

    def __init__(self, usage: BufferUsage, outcome: BatchOutcome) -> None:
        self.usage = usage
        self.outcome = outcome
        self.numbers: list[int] = []
        self.payloads: list[Payload] = []
        # A remote payload replaces `payloads`, in a batch of one frame.
        self.remote_payload: RemotePayload | None = None
        self.size = 0
        self.outcome_indexes: list[int] | None = None  # The indexes are None unless this is a part of a split batch.
        self.sequence = 0  # The order of arrival at the core. The parts of a batch share it, and `arrival_time`.
        self.arrival_time = 0.0
        self.announced_session_id: int | None = None  # The session that has reported its frames as repeats.
        self._table: bytes | None = None
        self._table_lock = threading.Lock()

    @functools.cached_property
    def number_set(self) -> FrozenBitMap:
        return FrozenBitMap(self.numbers)

    def get_table(self) -> bytes:
        """Compute each checksum once, so that every copy names the same one even if a zero-copy payload changes."""
        if payload := self.remote_payload:
            return ROW.pack(self.numbers[0], payload.size, payload.checksum)
        with self._table_lock:
            if self._table is None:
                fields = [0] * (3 * len(self.numbers))
                fields[0::3] = self.numbers
                fields[1::3] = map(len, self.payloads)
                is_image_stripe = len(self.numbers) > 1 and self.size > len(self.numbers) * MIN_PIECEWISE_SIZE
                fields[2::3] = map(_compute_piecewise_checksum if is_image_stripe else compute_checksum, self.payloads)
                self._table = struct.pack(ROW.format + ROW.format[1:] * (len(self.numbers) - 1), *fields)
            return self._table

    def set_table(self, table: bytes) -> None:
        """`table` was computed elsewhere, from payloads that cannot change."""
        self._table = table

    def select_frames(self, indexes: list[int]) -> "FrameBatch":
        part = FrameBatch(self.usage, self.outcome)
        part.numbers = [self.numbers[index] for index in indexes]
        part.payloads = [self.payloads[index] for index in indexes]
        part.size = sum(map(len, part.payloads))
        outcome_indexes = self.outcome_indexes
        part.outcome_indexes = indexes if outcome_indexes is None else [outcome_indexes[index] for index in indexes]
        part.sequence = self.sequence
        part.arrival_time = self.arrival_time
        part.announced_session_id = self.announced_session_id
        if (table := self._table) is not None:
            part._table = b"".join(table[index * ROW.size : (index + 1) * ROW.size] for index in indexes)
        return part
