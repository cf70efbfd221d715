"""Frames that travel together, and the share of the buffer that they occupy."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from pyroaring import FrozenBitMap

from wedgeline.fork_safety import cached_property
from wedgeline.protocol.records import ROW, Payload, compute_checksum, pack_rows
from wedgeline.sender.futures import BatchOutcome
from wedgeline.sender.remote import RemotePayload

if TYPE_CHECKING:
    from wedgeline.sender.native.frame_list import FrameList

MAX_BUFFERED_FRAME_COUNT = 1 << 21  # The default buffer holds this many frames of 2 KiB.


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
        self.remote_payloads: Sequence[RemotePayload] = ()  # They replace `payloads`, and all have one holder.
        self.size = 0
        self.outcome_indexes: list[int] | None = None  # The indexes are None unless this is a part of a split batch.
        self.sequence = 0  # The order of arrival at the core. The parts of a batch share it, and `arrival_time`.
        self.arrival_time = 0.0
        self.announced_session_id: int | None = None  # The session that has reported its frames as repeats.
        self.known_table: bytes | None = None
        # This is set once a stream has the batch, and may be computing its checksums.
        self.frame_list: FrameList | None = None

    @cached_property
    def number_set(self) -> FrozenBitMap:
        return FrozenBitMap(self.numbers)

    def get_table(self) -> bytes:
        """Compute each checksum once, so that every copy names the same one even if a zero-copy payload changes."""
        if self.known_table is None and self.remote_payloads:
            frames = zip(self.numbers, self.remote_payloads, strict=True)
            self.known_table = pack_rows((number, payload.size, payload.checksum) for number, payload in frames)
        elif self.known_table is None and self.frame_list:
            self.known_table = self.frame_list.get_table()
        elif self.known_table is None:
            sizes, checksums = map(len, self.payloads), map(compute_checksum, self.payloads)
            self.known_table = pack_rows(zip(self.numbers, sizes, checksums, strict=True))
        return self.known_table

    def select_frames(self, indexes: list[int]) -> "FrameBatch":
        part = FrameBatch(self.usage, self.outcome)
        part.numbers = [self.numbers[index] for index in indexes]
        if self.remote_payloads:
            part.remote_payloads = [self.remote_payloads[index] for index in indexes]
        else:
            part.payloads = [self.payloads[index] for index in indexes]
        part.size = sum(map(len, part.remote_payloads or part.payloads))
        outcome_indexes = self.outcome_indexes
        part.outcome_indexes = indexes if outcome_indexes is None else [outcome_indexes[index] for index in indexes]
        part.sequence = self.sequence
        part.arrival_time = self.arrival_time
        part.announced_session_id = self.announced_session_id
        if self.known_table or self.frame_list:
            table = self.get_table()
            part.known_table = b"".join(table[index * ROW.size : (index + 1) * ROW.size] for index in indexes)
        return part
