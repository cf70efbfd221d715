"""A frame set: which frames are saved, their sizes and checksums, and the gaps between them.

The bitmaps are always in memory. A row is in `rows` until the frame set is packed, and in a packed part after that.
"""

import heapq
import itertools
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.protocol.control import FailedFrames
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ROW_FIELDS, decode_bitmap, validate_table
from wedgeline.protocol.status import Gap
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.packed_parts import PartCache
from wedgeline.registry.schema import FrameLogRecord, FrameSetRecord, PackedPart, SessionRecord, decode_stored

Rows = NDArray[Any]

ROW_TYPE = np.dtype(ROW_FIELDS)
CHUNK_SIZE = 2048  # Rows in one array.
LOG_MERGE_COUNT = 64
LOG_RECORD_SIZE = 256 << 10
MAX_REASON_COUNT = 64
MAX_GAP_TEXT_SIZE = 12 << 20  # Bytes of the reasons in one list of gaps. Reasons are truncated to fit.

OTHER_REASON = "the sender reported a failure"
PENDING_REASON = "not reported yet; a sender is open"
UNREPORTED_REASON = "no sender saved it"


def parse_rows(table: bytes) -> Rows:
    validate_table(table)
    return np.frombuffer(table, ROW_TYPE)


def sort_unique_rows(rows: Rows) -> Rows:
    """Sort by number, and keep the first row of each number."""
    return rows[np.unique(rows["number"], return_index=True)[1]]


def select_rows(rows: Rows, numbers: BitMap) -> Rows:
    """`rows` is sorted, and has a row for each of `numbers`."""
    if len(numbers) == len(rows):
        return rows
    return rows[np.searchsorted(rows["number"], bitmaps.convert_to_array(numbers))]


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
        rows = np.empty(len(numbers), ROW_TYPE)
        for chunk_index, row_slice, offsets in self._split_by_chunk(bitmaps.convert_to_array(numbers)):
            rows[row_slice] = self._chunks[chunk_index][offsets]
        return rows

    @staticmethod
    def _split_by_chunk(sorted_numbers: NDArray[Any]) -> Iterator[tuple[int, slice, NDArray[Any]]]:
        chunk_indexes, offsets = np.divmod(np.ascontiguousarray(sorted_numbers), CHUNK_SIZE)
        start = 0
        while start < len(chunk_indexes):
            stop = int(chunk_indexes.searchsorted(chunk_indexes[start], "right"))
            yield int(chunk_indexes[start]), slice(start, stop), offsets[start:stop]
            start = stop


class FrameLog:
    """Appends reports to etcd, and merges small ones, so that the number of keys follows bytes and not reports."""

    def __init__(self, frame_set_id: int) -> None:
        self._frame_set_id = frame_set_id
        self._tail: list[FrameLogRecord] = []
        self._tail_size = 0
        self.next_sequence = 0

    def append_report(self, batches: BatchQueue, session_id: int, table: bytes, failures: list[FailedFrames]) -> None:
        record = FrameLogRecord(self._frame_set_id, self.next_sequence, {session_id: table}, failures)
        self.next_sequence += 1
        self._tail.append(record)
        self._tail_size += len(table) + sum(len(failure.frames) + len(failure.reason) for failure in failures)
        if self._tail_size >= LOG_RECORD_SIZE or len(self._tail) >= LOG_MERGE_COUNT:
            for merged_record in self._tail[1:]:
                batches.delete_key(merged_record.key)
            record = self._merge_tail()
            self._tail = [record]
        if self._tail_size >= LOG_RECORD_SIZE:
            self.close_tail()
        batches.put_record(record)

    def close_tail(self) -> None:
        """Merge no later report with an earlier one. A merge keeps the order of reports only within each session."""
        self._tail, self._tail_size = [], 0

    def _merge_tail(self) -> FrameLogRecord:
        tables: dict[int, list[bytes]] = {}
        for record in self._tail:
            for session_id, table in record.tables.items():
                tables.setdefault(session_id, []).append(table)
        return FrameLogRecord(
            self._frame_set_id,
            self._tail[0].sequence,
            {session_id: b"".join(parts) for session_id, parts in tables.items()},
            [failure for record in self._tail for failure in record.failures],
        )


class GapClass(NamedTuple):
    """Frames that are missing for one reason, and the bounds of their ranges."""

    reason: str
    is_pending: bool
    frames: BitMap
    firsts: BitMap
    lasts: BitMap

    @classmethod
    def create(cls, reason: str, is_pending: bool, frames: BitMap) -> "GapClass":
        return cls(reason, is_pending, frames, *bitmaps.find_range_bounds(frames))

    def iter_gaps(self, first_frame: int, reason_size: int) -> Iterator[Gap]:
        reason = self.reason.encode()[:reason_size].decode(errors="ignore")
        firsts: Iterable[int] = self.firsts.iter_equal_or_larger(first_frame)
        if first_frame in self.frames and first_frame not in self.firsts:
            firsts = itertools.chain([first_frame], firsts)
        for first, last in zip(firsts, self.lasts.iter_equal_or_larger(first_frame), strict=True):
            yield Gap(first, last, reason, self.is_pending)


def list_gaps(gap_classes: list[GapClass], first_frame: int, limit: int) -> list[Gap]:
    gap_count = min(limit, sum(len(gap_class.firsts) for gap_class in gap_classes))
    if not gap_count:
        return []
    streams = [gap_class.iter_gaps(first_frame, MAX_GAP_TEXT_SIZE // gap_count) for gap_class in gap_classes]
    return list(itertools.islice(heapq.merge(*streams, key=lambda gap: gap.first_frame), limit))


@dataclass(slots=True)
class ReportProgress:
    """What the reports of one session have shown in this epoch."""

    position: Position = field(default_factory=Position)  # Frames acknowledged before its confirmation are saved.
    frame_extent: int = 0  # One more than the highest frame number that the sender has accepted.
    report_time: float | None = None  # Service time.


class FrameSet:
    def __init__(self, record: FrameSetRecord, part_cache: PartCache) -> None:
        self.record = record
        self.frame_set_id = record.frame_set_id
        self.part_cache = part_cache
        self.run_ids: list[int] = []
        self.sessions: dict[int, SessionRecord] = {}
        self.active_sessions: dict[int, SessionRecord] = {}  # Open or sealing. Their partitions are disjoint.
        self.report_progress: dict[int, ReportProgress] = {}  # By session id.
        self.awaited_report_position = Position()
        self.saved = BitMap()
        self.saved_bytes = 0
        self.failures: dict[str, BitMap] = {}  # Disjoint, by reason.
        self.rows = RowStore()
        self.log = FrameLog(self.frame_set_id)
        self.parts: list[PackedPart] = []
        self.is_packed = False
        self.version = 0  # Rises with each change of the frames, the sessions or the frame count.
        self.frame_rate, self.byte_rate = RateMeter(), RateMeter()
        self._gap_classes: tuple[int, list[GapClass]] = (-1, [])

    @property
    def is_closed(self) -> bool:
        return self.record.frame_count is not None and not self.active_sessions

    @property
    def extent(self) -> int:
        """The frame count; before the run is finished, one more than the highest frame that is saved or failed."""
        if self.record.frame_count is not None:
            return self.record.frame_count
        return max((frames.max() + 1 for frames in (self.saved, *self.failures.values()) if frames), default=0)

    def add_rows(self, rows: Rows, numbers: BitMap) -> None:
        """`rows` is sorted and unique, and `numbers` holds its frame numbers."""
        new_numbers = numbers - self.saved
        new_rows = select_rows(rows, new_numbers)
        self.rows.put_rows(new_rows, new_numbers)
        self.saved |= new_numbers
        self.saved_bytes += int(new_rows["size"].sum(dtype=np.int64))
        self.is_packed = False
        self.version += 1

    def add_failures(self, failures: list[FailedFrames]) -> None:
        for failure in failures:
            frames = decode_bitmap(failure.frames)
            for reason in list(self.failures):
                bitmaps.remove_numbers(self.failures, reason, frames)
            has_entry = failure.reason in self.failures or len(self.failures) < MAX_REASON_COUNT
            bitmaps.add_numbers(self.failures, failure.reason if has_entry else OTHER_REASON, frames)
            self.is_packed = False
            self.version += 1

    def get_rows(self, numbers: BitMap) -> Rows:
        """Return the rows of the saved frames among `numbers`, in order. May raise `PartMissError`."""
        numbers = numbers & self.saved
        packed_numbers = numbers - self.rows.numbers
        if not packed_numbers:
            return self.rows.get_rows(numbers)
        parts = [part for part in self.parts if packed_numbers.range_cardinality(part.first, part.last + 1)]
        selections = [self.rows.get_rows(numbers - packed_numbers)]
        packed_array = bitmaps.convert_to_array(packed_numbers)
        for payload in self.part_cache.get_payloads(parts, self.record.primaries):
            rows = parse_rows(decode_stored(payload, bytes))
            candidates = rows[np.minimum(np.searchsorted(rows["number"], packed_array), len(rows) - 1)]
            selections.append(candidates[candidates["number"] == packed_array])
        return sort_unique_rows(np.concatenate(selections))

    def find_covered_wedges(self, frames: BitMap, wedge_size: int) -> BitMap:
        """Return the wedges whose numbers are all in `frames`."""
        frame_count = self.record.frame_count
        if frame_count is not None and frames:
            # Numbers past the frame count complete the short last wedge.
            stop = -(-frame_count // wedge_size) * wedge_size
            frames = (frames - bitmaps.create_range(stop, frames.max() + 1)) | bitmaps.create_range(frame_count, stop)
        return bitmaps.find_full_blocks(frames, wedge_size)

    def find_final_gaps(self) -> BitMap:
        return bitmaps.compute_union(gap_class.frames for gap_class in self.classify_gaps() if not gap_class.is_pending)

    def classify_gaps(self) -> list[GapClass]:
        """Gaps are derived from the saved frames. Reports only supply their reasons."""
        if self._gap_classes[0] != self.version:
            missing = bitmaps.create_range(0, self.extent) - self.saved
            groups = [(reason, False, missing & frames) for reason, frames in self.failures.items()]
            missing -= bitmaps.compute_union(self.failures.values())
            pending = bitmaps.compute_union(
                bitmaps.select_partition(missing, session.partition) for session in self.active_sessions.values()
            )
            groups += [(PENDING_REASON, True, pending), (UNREPORTED_REASON, False, missing - pending)]
            self._gap_classes = (self.version, [GapClass.create(*group) for group in groups if group[2]])
        return self._gap_classes[1]
