"""A frame set: which frames are saved, their sizes and checksums, and the gaps between them.

The bitmaps are always in memory. A row is in `rows` until it is packed, and in a packed part after that. A row
of size 0 stands for a saved frame whose bytes and row are both lost.
"""

import bisect
import functools
import heapq
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.protocol.control import FailedFrames
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ROW, ROW_FIELDS, decode_bitmap, validate_table
from wedgeline.protocol.status import UNREPORTED_REASON, Gap
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.chunk_log import ChunkLog
from wedgeline.registry.model.frame_log import FrameLog
from wedgeline.registry.model.packed_parts import PartCache, PartIndex, PartMissError
from wedgeline.registry.model.row_recovery import RowRecovery
from wedgeline.registry.schema import FrameSetRecord, SessionRecord, SessionState, decode_stored

Rows = NDArray[Any]

ROW_TYPE = np.dtype(ROW_FIELDS)
CHUNK_SIZE = 2048  # One array holds this many rows.
FRAMES_PER_COST_UNIT = 1 << 18
MAX_RUN_FAILURE_REASON_COUNT = 256  # This limit is above the number of reasons that one sender can report.
RECOVERY_READAHEAD_COUNT = 32_768  # Up to this many rows are recovered together with those that a call needs.
MAX_GAP_TEXT_SIZE = 12 << 20  # The reasons in one list of gaps are truncated to fit into this many bytes.

OTHER_REASON = f"its reason is not kept, because the run has {MAX_RUN_FAILURE_REASON_COUNT} others"
PENDING_REASON = "not reported yet; a sender is open"


def parse_rows(table: bytes) -> Rows:
    validate_table(table)
    return np.frombuffer(table, ROW_TYPE)


def sort_unique_rows(rows: Rows) -> Rows:
    """Sort by number, and keep the first row of each number."""
    return rows if bitmaps.is_ascending(rows["number"]) else rows[np.unique(rows["number"], return_index=True)[1]]


def count_bytes(rows: Rows) -> int:
    return int(rows["size"].sum(dtype=np.int64))


def select_rows(rows: Rows, numbers: BitMap) -> Rows:
    """`rows` is sorted, and has a row for each of `numbers`."""
    if len(numbers) == len(rows):
        return rows
    return rows[np.searchsorted(rows["number"], bitmaps.convert_to_array(numbers))]


def _find_row_index(number_column: memoryview, number: int) -> int:
    """Return how many rows are below `number`. The numbers are distinct, so a part without gaps needs no search."""
    row_count = len(number_column)
    highest_index = max(min(number - number_column[0], row_count), 0)
    lowest_index = min(max(row_count - (number_column[-1] + 1 - number), 0), highest_index)
    return bisect.bisect_left(number_column, number, lowest_index, highest_index)


def _select_packed_rows(payload: bytes, numbers: BitMap) -> tuple[Rows, BitMap]:
    """Return the rows that a packed part has for `numbers`, and their numbers. The cost is that of those rows."""
    table, first, last = decode_stored(payload, memoryview), numbers.min(), numbers.max()
    number_column = table.cast("I")[:: ROW.size // 4]
    start, stop = _find_row_index(number_column, first), _find_row_index(number_column, last + 1)
    rows = np.frombuffer(table, ROW_TYPE, stop - start, start * ROW.size)
    if len(rows) == len(numbers) == last + 1 - first:
        return rows, numbers
    numbers = numbers & bitmaps.convert_to_bitmap(rows["number"])
    return select_rows(rows, numbers), numbers


class RowStore:
    """Rows by frame number, at 16 bytes each."""

    def __init__(self) -> None:
        self.numbers = BitMap()
        self._chunks: dict[int, Rows] = {}

    def put_rows(self, rows: Rows, numbers: BitMap) -> None:
        self.numbers |= numbers
        for chunk_index, row_slice, offsets in self._split_by_chunk(rows["number"]):
            if chunk_index not in self._chunks:
                self._chunks[chunk_index] = np.zeros(CHUNK_SIZE, ROW_TYPE)
            self._chunks[chunk_index][offsets] = rows[row_slice]

    def get_rows(self, numbers: BitMap) -> Rows:
        if numbers and numbers.max() - numbers.min() < len(numbers):
            return parse_rows(self.get_range_table(numbers.min(), numbers.max() + 1))
        rows = np.empty(len(numbers), ROW_TYPE)
        for chunk_index, row_slice, offsets in self._split_by_chunk(bitmaps.convert_to_array(numbers)):
            rows[row_slice] = self._chunks[chunk_index][offsets]
        return rows

    def get_range_table(self, start: int, stop: int) -> bytes:
        """Return the rows from `start` up to `stop`, all of which the store must have."""
        tables = []
        while start < stop:
            chunk_index, offset = divmod(start, CHUNK_SIZE)
            rows = self._chunks[chunk_index][offset : offset + stop - start]
            tables.append(rows.tobytes())
            start += len(rows)
        return b"".join(tables)

    def remove_rows(self, numbers: BitMap) -> None:
        self.numbers -= numbers
        self._chunks = {
            index: chunk
            for index, chunk in self._chunks.items()
            if self.numbers.range_cardinality(index * CHUNK_SIZE, (index + 1) * CHUNK_SIZE)
        }

    @staticmethod
    def _split_by_chunk(sorted_numbers: NDArray[Any]) -> Iterator[tuple[int, slice, NDArray[Any]]]:
        chunk_indexes, offsets = np.divmod(np.ascontiguousarray(sorted_numbers), CHUNK_SIZE)
        start = 0
        while start < len(chunk_indexes):
            stop = int(chunk_indexes.searchsorted(chunk_indexes[start], "right"))
            yield int(chunk_indexes[start]), slice(start, stop), offsets[start:stop]
            start = stop


@dataclass(frozen=True)
class GapClass:
    """Frames that are missing for one reason."""

    reason: str
    is_pending: bool
    frames: BitMap

    @functools.cached_property
    def gap_count(self) -> int:
        return self.frames.difference_cardinality(self.frames.shift(1))

    def iter_gaps(self, first_frame: int, reason_size: int) -> Iterator[Gap]:
        reason = self.reason.encode()[:reason_size].decode(errors="ignore")
        for first, last in bitmaps.iter_intervals(self.frames, first_frame):
            yield Gap(first, last, reason, self.is_pending)


def list_gaps(gap_classes: list[GapClass], first_frame: int, limit: int) -> list[Gap]:
    gap_count = min(limit, sum(len(gap_class.frames) for gap_class in gap_classes))
    if not gap_count:
        return []
    if any(gap_count * len(gap_class.reason.encode()) > MAX_GAP_TEXT_SIZE for gap_class in gap_classes):
        gap_count = min(limit, sum(gap_class.gap_count for gap_class in gap_classes))
    streams = [gap_class.iter_gaps(first_frame, MAX_GAP_TEXT_SIZE // gap_count) for gap_class in gap_classes]
    return list(itertools.islice(heapq.merge(*streams, key=lambda gap: gap.first_frame), limit))


@dataclass(slots=True)
class ReportProgress:
    """What the reports of one session have shown in this epoch."""

    position: Position = field(default_factory=Position)  # Frames acknowledged before its confirmation are saved.
    retried_frames: BitMap = field(default_factory=BitMap)  # These failed frames are in the sender's buffer again.
    report_time: float | None = None  # The time of the last report is a service time.


class FrameSet:
    def __init__(self, record: FrameSetRecord, part_cache: PartCache, row_recovery: RowRecovery) -> None:
        self.record = record
        self.frame_set_id = record.frame_set_id
        self._part_cache = part_cache
        self._row_recovery = row_recovery
        self.run_ids: list[int] = []
        self.sessions: dict[int, SessionRecord] = {}
        # These sessions are open or sealing. Their partitions are disjoint.
        self.active_sessions: dict[int, SessionRecord] = {}
        # These sessions are not open, but their senders may have buffered frames.
        self.awaited_sessions: dict[int, SessionRecord] = {}
        self.report_progress: dict[int, ReportProgress] = {}  # The progress is keyed by session id.
        self.awaited_report_position = Position()
        self.saved = BitMap()
        self.saved_bytes = 0
        self.failures: dict[str, BitMap] = {}  # This maps a reason to its failed frames. The bitmaps are disjoint.
        self.rows = RowStore()
        self.log = FrameLog(self.frame_set_id)
        self.parts = PartIndex()
        self.chunks = ChunkLog(self.frame_set_id)
        self.version = 0  # The version rises with each change of the frames, the sessions or the frame count.
        self.failure_time = -math.inf  # The service time at which a sender last reported failed frames.
        self.overloaded_reader_count = 0  # The gateway has reported this count at the service time `overload_time`.
        self.overload_time = -math.inf
        self.last_frame_time = 0.0  # The service time of the last saved frame, or of the takeover if that is later.
        self.frame_rate = RateMeter()
        self.byte_rate = RateMeter()
        self._gap_classes: tuple[int, list[GapClass]] = (-1, [])

    @property
    def frame_count(self) -> int | None:
        """The declared or the provisional count, or None unless a finish is in effect."""
        return self.extent if self.is_finished else None

    @property
    def is_finished(self) -> bool:
        return self.record.frame_count is not None or self.record.provisional_frame_count is not None

    @property
    def is_frame_count_uncertain(self) -> bool:
        return self.record.provisional_frame_count is not None or self.record.is_frame_count_contradicted

    @property
    def is_closed(self) -> bool:
        """Whether it is finished, and no sender is expected to save a further frame below its count."""
        if not self.is_finished or self.active_sessions:
            return False
        return not self.awaited_sessions or len(self.saved) == self.extent

    def estimate_cost(self) -> int:
        """Return what a pass over the bitmaps of all its runs costs, where a short run costs 1."""
        return len(self.run_ids) * (1 + self.extent // FRAMES_PER_COST_UNIT)

    def list_open_sessions(self) -> list[SessionRecord]:
        return [record for record in self.active_sessions.values() if record.state == SessionState.OPEN]

    def select_possible_frames(self, numbers: BitMap) -> BitMap:
        """Return the `numbers` that are below the declared count, or all of them if there is none."""
        frame_count = self.record.frame_count
        return numbers if frame_count is None else numbers & bitmaps.create_range(0, frame_count)

    def select_unsaved_frames(self, numbers: BitMap) -> BitMap:
        return self.select_possible_frames(numbers) - self.saved

    def select_pending_frames(self, numbers: BitMap) -> BitMap:
        """Return the `numbers` in the partitions of the active sessions and of the awaited senders."""
        records = (self.active_sessions | self.awaited_sessions).values()
        return bitmaps.select_partitions(numbers, (record.partition for record in records))

    @property
    def extent(self) -> int:
        """The declared count. Without one, it covers the provisional count and each frame that is saved or failed."""
        if self.record.frame_count is not None:
            return self.record.frame_count
        return max(self._compute_reported_extent(), self.record.provisional_frame_count or 0)

    def _compute_reported_extent(self) -> int:
        return max((frames.max() + 1 for frames in (self.saved, *self.failures.values()) if frames), default=0)

    def compute_accepted_extent(self) -> int:
        """Return one more than the highest frame that is saved, has failed, or was in the buffer of a sender."""
        sender_extents = (record.frame_extent for record in self.sessions.values())
        return max(self._compute_reported_extent(), self.record.sender_extent, *sender_extents)

    def count_untaken_frames(self) -> int:
        """Count the frames that the declared count covers only because they were expected."""
        finish, frame_count = self.record.finish, self.record.frame_count
        if frame_count is None or finish is None or finish.frame_count is not None or finish.stopped_early:
            return 0
        return max(frame_count - self.compute_accepted_extent(), 0)

    def add_rows(self, rows: Rows, numbers: BitMap, byte_count: int) -> int:
        """`rows` is sorted and unique, and has these `numbers` and `byte_count`. Return the bytes of the new frames."""
        has_repeats = numbers.intersect(self.saved)
        new_bytes = count_bytes(select_rows(rows, numbers - self.saved)) if has_repeats else byte_count
        self.rows.put_rows(rows, numbers)
        self.saved |= numbers
        self.saved_bytes += new_bytes
        self.version += 1
        return new_bytes

    def add_failures(self, failures: list[FailedFrames]) -> None:
        for failure in failures:
            frames = decode_bitmap(failure.frames)
            for reason in list(self.failures):
                bitmaps.remove_numbers(self.failures, reason, frames)
            has_entry = failure.reason in self.failures or len(self.failures) < MAX_RUN_FAILURE_REASON_COUNT
            bitmaps.add_numbers(self.failures, failure.reason if has_entry else OTHER_REASON, frames)
            self.version += 1

    def get_rows(self, numbers: BitMap) -> Rows:
        """Return the rows of the saved frames among `numbers`, in order. May raise `PartMissError`."""
        numbers = numbers & self.saved
        remaining = numbers - self.rows.numbers
        if not remaining:
            return self.rows.get_rows(numbers)
        selections = [self.rows.get_rows(numbers - remaining)] if len(remaining) < len(numbers) else []
        parts = [
            part for part, _ in self.parts.iter_parts(remaining) if not self._part_cache.find_problem(part.pointer)
        ]
        for payload in self._part_cache.get_payloads(parts, self.record.primaries):
            if remaining:
                rows, found_numbers = _select_packed_rows(payload, remaining)
                selections.append(rows)
                remaining = remaining - found_numbers
        if remaining:
            selections.append(self._recover_rows(remaining))
        return selections[0] if len(selections) == 1 else sort_unique_rows(np.concatenate(selections))

    def get_range_table(self, start: int, stop: int) -> bytes:
        """Return `get_rows` of the saved frames from `start` up to `stop`, as a table. May raise `PartMissError`.

        The table is a slice if the rows are all in memory, or all in one cached part without gaps.
        """
        unpacked_count = self.rows.numbers.range_cardinality(start, stop)
        if unpacked_count == stop - start:
            return self.rows.get_range_table(start, stop)
        part = None if unpacked_count else self.parts.find_dense_part(start, stop)
        if part is None or (payload := self._part_cache.get_cached_payload(part)) is None:
            return self.get_rows(bitmaps.create_range(start, stop)).tobytes()
        if start <= (part.first + part.last) // 2 < stop:  # Workers then do not wait at the start of the next part.
            next_parts = self.parts.iter_parts(BitMap([part.last + 1]))
            self._part_cache.prefetch_parts([entry.part for entry in next_parts], self.record.primaries)
        offset = len(payload) - (part.last + 1 - start) * ROW.size  # The table is at the end of the payload.
        return payload[offset : offset + (stop - start) * ROW.size]

    def get_pinned_rows(self, numbers: BitMap) -> Rows:
        """Return the rows of `get_rows` for the comparison with frames that are sent again. A row of size 0 is returned
        only if its loss is final.
        """
        rows = self.get_rows(numbers)
        if lost_numbers := bitmaps.convert_to_bitmap(rows["number"][rows["size"] == 0]):
            pointers = [part.pointer for part, _ in self.parts.iter_parts(lost_numbers)]
            self._row_recovery.validate_final_loss(lost_numbers, list(filter(self._part_cache.find_problem, pointers)))
        return rows

    def _recover_rows(self, numbers: BitMap) -> Rows:
        if self._row_recovery.request_rows(self.frame_set_id, numbers):
            following = bitmaps.create_range(numbers.max(), numbers.max() + RECOVERY_READAHEAD_COUNT)
            for _, part_numbers in self.parts.iter_parts(numbers):
                self._row_recovery.request_rows(self.frame_set_id, (following & part_numbers) - self.rows.numbers)
            raise PartMissError
        if self._row_recovery.has_awaited_receiver:
            raise PartMissError
        rows = np.zeros(len(numbers), ROW_TYPE)
        rows["number"] = bitmaps.convert_to_array(numbers)
        return rows

    def find_covered_wedges(self, frames: BitMap, wedge_size: int) -> BitMap:
        """Return the wedges whose numbers are all in `frames`."""
        frame_count = self.frame_count
        if frame_count is not None and frames:
            # Numbers past the frame count complete the short last wedge.
            stop = -(-frame_count // wedge_size) * wedge_size
            frames = (frames - bitmaps.create_range(stop, frames.max() + 1)) | bitmaps.create_range(frame_count, stop)
        return bitmaps.find_full_blocks(frames, wedge_size)

    def find_failed_frames(self) -> BitMap:
        return bitmaps.compute_union(self.failures.values())

    def find_retried_frames(self) -> BitMap:
        """Return the failed frames that a live sender holds again. An awaited one that has not said so may hold any."""
        failed_frames, retried_frames, partitions = self.find_failed_frames(), BitMap(), []
        for session_id, record in (self.active_sessions | self.awaited_sessions).items():
            progress = self.report_progress.get(session_id)
            if progress and progress.report_time is not None:
                retried_frames |= failed_frames & progress.retried_frames
            elif session_id in self.awaited_sessions:
                partitions.append(record.partition)
        return retried_frames | bitmaps.select_partitions(failed_frames, partitions)

    def find_final_gaps(self) -> BitMap:
        return bitmaps.compute_union(gap_class.frames for gap_class in self.classify_gaps() if not gap_class.is_pending)

    def find_unreported_gaps(self) -> BitMap:
        """Return the gaps that are not pending, and for which no sender has given a reason."""
        return self.find_final_gaps() - self.find_failed_frames()

    def classify_gaps(self) -> list[GapClass]:
        """Gaps are derived from the saved frames. Reports only supply their reasons."""
        if self._gap_classes[0] != self.version:
            missing = bitmaps.create_range(0, self.extent) - self.saved
            groups = [(reason, False, missing & self.failures[reason]) for reason in sorted(self.failures)]
            missing -= self.find_failed_frames()
            pending = self.select_pending_frames(missing)
            groups += [(PENDING_REASON, True, pending), (UNREPORTED_REASON, False, missing - pending)]
            self._gap_classes = (self.version, [GapClass(*group) for group in groups if group[2]])
        return self._gap_classes[1]
