"""Segment files: their names, how they are appended to and sealed, and their lists of dropped records."""

import errno
import os
import re
import secrets
import struct
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from wedgeline.protocol.records import ROW, Series
from wedgeline.storage import files, layout
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.layout import EntryHeader, Extent

# journal/segment-store.md has the measurements behind these values.
SEGMENT_SIZE = 1 << 30
MAX_SEGMENT_ENTRY_COUNT = 8192  # Bounds the reads that recover an open segment.
MAX_SEGMENT_RECORD_COUNT = 1 << 18  # Bounds the size of an index.
MIN_PREALLOCATION = 256 << 10
MAX_PREALLOCATION = 128 << 20

SEGMENT_SUFFIX = ".segment"
DROPPED_SUFFIX = ".dropped"
_SEGMENT_NAME = re.compile(r"([0-9a-f]{16})-([0-9a-f]{16})" + re.escape(SEGMENT_SUFFIX))
_DROPPED_RECORD = struct.Struct("<II")  # number, payload offset


@dataclass(eq=False, slots=True)
class Segment:
    segment_id: int
    directory: DataDirectory
    collection_id: int
    nonce: int = field(default_factory=lambda: secrets.randbits(64))
    used_bytes: int = 0
    page_keys: set[tuple[int, int]] = field(default_factory=set)  # The index pages that may refer to this segment.
    path: Path = field(init=False)

    def __post_init__(self) -> None:
        # The nonce is in the name, so that no single block of the file is needed to read all the others.
        self.path = self.directory.path / f"{self.collection_id:016x}-{self.nonce:016x}{SEGMENT_SUFFIX}"

    @property
    def dropped_path(self) -> Path:
        return self.path.with_suffix(DROPPED_SUFFIX)

    def save_dropped_records(self, records: Iterable[tuple[int, int]]) -> None:
        """Durably add (number, payload offset) pairs to the list of corrupt records."""
        data = b"".join([_DROPPED_RECORD.pack(*record) for record in records])
        with files.open_descriptor(self.dropped_path, os.O_WRONLY | os.O_CREAT) as descriptor:
            size = os.fstat(descriptor).st_size
            files.write_all(descriptor, [memoryview(data)], size - size % _DROPPED_RECORD.size)
            files.sync_file(descriptor)
        files.sync_directory(self.directory.path)

    def load_dropped_records(self) -> bytes:
        data = self.dropped_path.read_bytes()
        return data[: len(data) - len(data) % _DROPPED_RECORD.size]

    def delete_files(self) -> None:
        self.dropped_path.unlink(missing_ok=True)  # First, so that a crash leaves no list without its segment.
        self.path.unlink(missing_ok=True)


def parse_segment_name(name: str) -> tuple[int, int] | None:
    """Return (collection_id, nonce), or None if `name` is not a segment's."""
    match = _SEGMENT_NAME.fullmatch(name)
    return (int(match[1], 16), int(match[2], 16)) if match else None


def write_trailer(descriptor: int, nonce: int, extents: Sequence[Extent], end_offset: int) -> int:
    """Seal a segment whose entries are durable and end at `end_offset`. Returns the size of the file.

    Without space for the index the segment stays open, which costs only a scan at the next start.
    """
    trailer = layout.encode_trailer(extents, nonce, end_offset)
    buffer = files.allocate_buffer(len(trailer))
    buffer[:] = trailer
    file_size = end_offset + len(trailer)
    try:
        files.write_all(descriptor, [buffer], end_offset)
    except OSError as error:
        if error.errno not in files.NO_SPACE_ERRNOS:
            raise
        file_size = end_offset
    os.ftruncate(descriptor, file_size)
    files.sync_file(descriptor)
    return file_size


class Entry(NamedTuple):
    series: Series
    sequence: int
    table: bytes
    payload_size: int
    buffer: memoryview  # Exactly the entry's size.

    @property
    def used_bytes(self) -> int:
        return len(self.buffer) + layout.get_extent_index_size(self.table)


class SegmentWriter:
    """Appends to one new segment, from one thread. Each group is synced before the next is written."""

    def __init__(self, segment: Segment) -> None:
        self.segment = segment
        self.last_write_time = time.monotonic()
        self._extents: list[Extent] = []
        self._record_count = 0
        self._end_offset = 0
        self._allocated_size = 0
        self._descriptor = os.open(segment.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_DIRECT, files.FILE_MODE)

    @property
    def is_empty(self) -> bool:
        return not self._extents

    @property
    def is_full(self) -> bool:
        return (
            self._end_offset >= SEGMENT_SIZE
            or len(self._extents) >= MAX_SEGMENT_ENTRY_COUNT
            or self._record_count >= MAX_SEGMENT_RECORD_COUNT
        )

    def write_entries(self, entries: Sequence[Entry]) -> list[tuple[int, Extent]]:
        """Make `entries` durable, and return the offset and extent of each. After an error, only seal or close."""
        written = []
        offset = self._end_offset
        for entry in entries:
            header = EntryHeader(entry.series, entry.sequence, self._end_offset, entry.table)
            layout.fill_entry(entry.buffer, header, entry.payload_size, self.segment.nonce, offset)
            payload_offset = offset + layout.get_payload_offset(len(entry.table) // ROW.size)
            written.append((offset, Extent(entry.series.origin, entry.sequence, payload_offset, entry.table)))
            offset += len(entry.buffer)
        if offset > self._allocated_size:
            self._preallocate(offset)
        files.write_all(self._descriptor, [entry.buffer for entry in entries], self._end_offset)
        files.sync_file(self._descriptor)
        if self.is_empty:
            files.sync_directory(self.segment.directory.path)
        self._end_offset = offset
        self._extents += [extent for _, extent in written]
        self._record_count += sum(len(entry.table) for entry in entries) // ROW.size
        self.last_write_time = time.monotonic()
        return written

    def _preallocate(self, required_size: int) -> None:
        extra_size = min(max(required_size, MIN_PREALLOCATION), MAX_PREALLOCATION, SEGMENT_SIZE - required_size)
        size = required_size + extra_size - self._end_offset
        if extra_size <= 0 or not self.segment.directory.can_preallocate(size):
            return
        try:
            os.posix_fallocate(self._descriptor, self._end_offset, size)
        except OSError as error:
            # Preallocation is optional: the write itself decides whether there is space.
            # On a file system without fallocate, the emulation in glibc fails with EINVAL or EBADF.
            if error.errno not in {*files.NO_SPACE_ERRNOS, errno.EOPNOTSUPP, errno.EINVAL, errno.EBADF}:
                raise
        self._allocated_size = self._end_offset + size

    def seal(self) -> int:
        """Write the index and release the unused preallocation. Returns the size of the file."""
        return write_trailer(self._descriptor, self.segment.nonce, self._extents, self._end_offset)

    def close(self) -> None:
        os.close(self._descriptor)
