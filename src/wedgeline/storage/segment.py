"""Segment files: their names, appending, finalizing, and the lists of dropped and quarantined records."""

import errno
import os
import re
import secrets
import time
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from wedgeline.protocol.records import ROW, Series
from wedgeline.protocol.tables import COPY_KEY_SIZE, RecordArray
from wedgeline.storage import files, layout
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.layout import EntryHeader, Extent

# journal/decisions/segment-store.md has the measurements behind these values.
SEGMENT_SIZE = 1 << 30
MIN_SEGMENT_COUNT = 32  # A full directory has at least this many segments, so a small disk gets smaller segments.
MAX_SEGMENT_ENTRY_COUNT = 8192  # This limit bounds the reads that recover an open segment.
MAX_SEGMENT_RECORD_COUNT = 1 << 18  # This limit bounds the size of an index.
MIN_PREALLOCATION = 256 << 10
MAX_PREALLOCATION = 128 << 20

SEGMENT_SUFFIX = ".segment"
DROPPED_SUFFIX = ".dropped"
QUARANTINED_SUFFIX = ".quarantined"
_SEGMENT_NAME = re.compile(r"([0-9a-f]{16})-([0-9a-f]{16})" + re.escape(SEGMENT_SUFFIX))


@dataclass(eq=False, slots=True)
class Segment:
    segment_id: int
    directory: DataDirectory
    collection_id: int
    nonce: int = field(default_factory=lambda: secrets.randbits(64))
    subdirectory_name: str = ""  # The name is empty unless the segment belongs to an earlier registry.
    file_size: int = 0  # The size excludes preallocation, and includes the trailer that an open segment will get.
    hole_size: int = 0
    end_offset: int = 0  # The indexed entries end at this offset.
    header_ranges: "array[int]" = field(default_factory=lambda: array("I"))  # Start and end of each entry's header.
    holes: set[tuple[int, int]] = field(default_factory=set)  # (start, end)
    page_keys: set[tuple[int, int]] = field(default_factory=set)  # The index pages that may refer to this segment.
    # Locations that the index does not refer to, by page key (see duplicates.py). Changed under the catalog's lock.
    duplicates: dict[tuple[int, int], RecordArray] = field(default_factory=dict)
    # These bytes are copy keys. The lock of the catalog guards them.
    unsaved_drops: bytearray = field(default_factory=bytearray)
    is_open: bool = False
    is_recovered: bool = True  # This is False while read errors may hide records of the file from the index.
    is_dirty: bool = False  # The lists or the holes on disk may differ from the catalog.
    has_drops: bool = False
    may_have_quarantined: bool = False
    relative_path: str = field(init=False)  # The path is relative to the data directory.
    path: Path = field(init=False)

    def __post_init__(self) -> None:
        # The nonce is in the name, so that no single block of the file is needed to read all the others.
        name = f"{self.collection_id:016x}-{self.nonce:016x}{SEGMENT_SUFFIX}"
        self.relative_path = os.path.join(self.subdirectory_name, name)
        self.path = self.directory.path / self.relative_path

    @property
    def dropped_path(self) -> Path:
        return self.path.with_suffix(DROPPED_SUFFIX)

    @property
    def quarantined_path(self) -> Path:
        return self.path.with_suffix(QUARANTINED_SUFFIX)

    @property
    def used_bytes(self) -> int:
        return self.file_size - self.hole_size

    def resize(self, file_size: int | None = None, hole_size: int | None = None) -> None:
        """Change either size, and the directory's count of used bytes with it."""
        previous_used_bytes = self.used_bytes
        self.file_size = self.file_size if file_size is None else file_size
        self.hole_size = self.hole_size if hole_size is None else hole_size
        self.directory.add_used_bytes(self.used_bytes - previous_used_bytes)

    def set_entries(self, index: layout.SegmentIndex, end_offset: int) -> None:
        self.header_ranges = array("I", layout.get_header_ranges(index).tobytes())
        self.end_offset = end_offset

    def add_entries(self, extents: Sequence[Extent]) -> None:
        for _, _, payload_offset, table in extents:
            self.header_ranges.extend(
                (payload_offset - layout.get_payload_offset(len(table) // ROW.size), payload_offset)
            )
        self.end_offset = layout.align_up(extents[-1].payload_offset + layout.get_payload_size(extents[-1].table))

    def save_dropped_records(self, copy_keys: bytes) -> None:
        """Durably add `copy_keys` to the list of dropped records. On a full disk, the filler file gives its space."""
        try:
            self._append_dropped_records(copy_keys)
        except OSError as error:
            if error.errno not in files.NO_SPACE_ERRNOS or isinstance(error, files.SyncError):
                raise
            self.directory.truncate_filler_file()
            self._append_dropped_records(copy_keys)

    def _append_dropped_records(self, copy_keys: bytes) -> None:
        with files.open_descriptor(self.dropped_path, os.O_WRONLY | os.O_CREAT) as descriptor:
            size = os.fstat(descriptor).st_size
            files.write_all(descriptor, [memoryview(copy_keys)], size - size % COPY_KEY_SIZE)
            files.sync_file(descriptor)
        files.sync_directory(self.path.parent)

    def punch_holes(self, holes: Iterable[tuple[int, int]]) -> bool:
        """Free the blocks of each (start, end). Returns False if the file is gone or its file system has no holes."""
        try:
            with files.open_descriptor(self.path, os.O_WRONLY) as descriptor:
                for start, end in holes:
                    files.punch_hole(descriptor, start, end - start)
        except OSError as error:
            if error.errno not in (errno.EOPNOTSUPP, errno.ENOENT):
                raise
            return False
        return True

    def find_list_names(self) -> list[str]:
        """Return the file names of those lists of dropped and quarantined records that exist."""
        return [path.name for path in (self.dropped_path, self.quarantined_path) if os.path.lexists(path)]

    def save_quarantined_records(self, copy_keys: bytes) -> None:
        """Replace the list of quarantined records. It is not synced: without it, the next read finds them again."""
        if not copy_keys:
            self.quarantined_path.unlink(missing_ok=True)
            return
        with files.open_descriptor(self.quarantined_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as descriptor:
            files.write_all(descriptor, [memoryview(copy_keys)], 0)


def delete_segment_files(segments: Sequence[Segment]) -> None:
    """Durably delete `segments` of one directory. The lists go last, or a crash would undo their drops."""
    for segment in segments:
        segment.path.unlink(missing_ok=True)
    files.sync_directory(segments[0].path.parent)
    for segment in segments:
        segment.dropped_path.unlink(missing_ok=True)
        segment.quarantined_path.unlink(missing_ok=True)


def parse_segment_name(name: str) -> tuple[int, int] | None:
    """Return (collection_id, nonce), or None if `name` is not a segment's."""
    match = _SEGMENT_NAME.fullmatch(name)
    return (int(match[1], 16), int(match[2], 16)) if match else None


def write_trailer(descriptor: int, nonce: int, extents: Sequence[Extent], end_offset: int) -> int:
    """Finalize a segment whose entries are durable and end at `end_offset`. Returns the size of the file.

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
        self._size_limit = min(SEGMENT_SIZE, segment.directory.total_bytes // MIN_SEGMENT_COUNT)
        segment.directory.check_attached()
        self._descriptor = os.open(segment.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_DIRECT, files.FILE_MODE)

    @property
    def is_empty(self) -> bool:
        return not self._extents

    @property
    def is_full(self) -> bool:
        return (
            self._end_offset >= self._size_limit
            or len(self._extents) >= MAX_SEGMENT_ENTRY_COUNT
            or self._record_count >= MAX_SEGMENT_RECORD_COUNT
        )

    def write_entries(self, entries: Sequence[Entry]) -> list[tuple[int, Extent]]:
        """Make `entries` durable, and return the offset and extent of each. After an error, only finalize or close."""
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
        extra_size = min(max(required_size, MIN_PREALLOCATION), MAX_PREALLOCATION, self._size_limit - required_size)
        size = required_size + extra_size - self._end_offset
        if extra_size <= 0 or not self.segment.directory.can_preallocate(size):
            return
        files.preallocate(self._descriptor, self._end_offset, size)  # The write itself decides whether there is space.
        self._allocated_size = self._end_offset + size

    def finalize(self) -> int:
        """Write the index and release the unused preallocation. Returns the size of the file."""
        return write_trailer(self._descriptor, self.segment.nonce, self._extents, self._end_offset)

    def close(self) -> None:
        os.close(self._descriptor)
