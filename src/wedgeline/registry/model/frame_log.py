"""The reports of a frame set that are in etcd, because they are not packed yet.

Small reports are merged, so that the number of keys follows bytes and not reports. A merged record groups its rows by
session, which loses their order. A frame that moves to another session therefore starts a new record.
"""

from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.control import FailedFrames
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import FrameLogRecord

MERGE_COUNT = 64
RECORD_SIZE = 256 << 10


@dataclass(slots=True)
class LogSection:
    """Consecutive records, which are packed together."""

    sequences: list[int] = field(default_factory=list)
    frames: BitMap = field(default_factory=BitMap)
    failed_frames: BitMap = field(default_factory=BitMap)
    failures: list[FailedFrames] = field(default_factory=list)  # The failures are kept as they were reported, in order.
    saved_bytes: int = 0  # This counts only the bytes of the frames that were not saved before.
    size: int = 0  # This is the size in bytes of the section's tables and failures.

    def add_record(self, record: FrameLogRecord, frames: BitMap, saved_bytes: int) -> None:
        self.sequences.append(record.sequence)
        self.frames |= frames
        self.saved_bytes += saved_bytes
        self.size += sum(map(len, record.tables.values()))
        self.failures += record.failures
        for failure in record.failures:
            self.failed_frames |= decode_bitmap(failure.frames)
            self.size += len(failure.frames) + len(failure.reason)


class FrameLog:
    def __init__(self, frame_set_id: int) -> None:
        self._frame_set_id = frame_set_id
        self._next_sequence = 0
        # These are the records of the last section, while that section can grow.
        self._mergeable_records: list[FrameLogRecord] = []
        self.sections: list[LogSection] = []

    def restore_record(self, record: FrameLogRecord, frames: BitMap, saved_bytes: int) -> None:
        self._next_sequence = record.sequence + 1
        self.sections.append(LogSection())
        self.sections[-1].add_record(record, frames, saved_bytes)

    def append_report(
        self,
        batches: BatchQueue,
        tables: dict[int, bytes],
        failures: list[FailedFrames],
        frames: BitMap,
        saved_bytes: int,
    ) -> None:
        """`frames` holds the numbers in `tables`."""
        record = FrameLogRecord(self._frame_set_id, self._next_sequence, tables, failures)
        self._next_sequence += 1
        if not self._mergeable_records or frames.intersect(self.sections[-1].frames):
            self.close_section()
            self.sections.append(LogSection())
        section = self.sections[-1]
        section.add_record(record, frames, saved_bytes)
        self._mergeable_records.append(record)
        if section.size >= RECORD_SIZE or len(self._mergeable_records) >= MERGE_COUNT:
            for merged_record in self._mergeable_records[1:]:
                batches.delete_key(merged_record.key)
            record = self._merge_records()
            self._mergeable_records = [record]
            section.sequences = [record.sequence]
        if section.size >= RECORD_SIZE:
            self.close_section()
        batches.put_record(record)

    def close_section(self) -> None:
        """Later reports leave the present records unchanged."""
        self._mergeable_records = []

    def _merge_records(self) -> FrameLogRecord:
        tables: dict[int, list[bytes]] = {}
        for record in self._mergeable_records:
            for session_id, table in record.tables.items():
                tables.setdefault(session_id, []).append(table)
        return FrameLogRecord(
            self._frame_set_id,
            self._mergeable_records[0].sequence,
            {session_id: b"".join(parts) for session_id, parts in tables.items()},
            [failure for record in self._mergeable_records for failure in record.failures],
        )
