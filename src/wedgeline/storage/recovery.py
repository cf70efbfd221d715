"""Reading a segment's index at startup.

A finalized segment costs one or two reads. Any other is scanned entry by entry, synced and finalized. An invalid header
loses that entry alone: the scan resumes at the next valid one. Payloads are verified only where a crash may have torn
them, which is past the highest `synced_offset` of any entry.

A read error discards nothing. A record that cannot be read is quarantined, and a segment with an unreadable part stays
unchanged on disk, so that a later attempt can recover the rest.
"""

import logging
import os
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from wedgeline.errors import ConfigurationError
from wedgeline.protocol.records import ROW
from wedgeline.protocol.tables import (
    COPY_KEY_SIZE,
    IndexArray,
    RecordArray,
    get_copy_keys,
    get_offsets,
    verify_payloads,
    view_table,
)
from wedgeline.storage import files, layout
from wedgeline.storage.index import create_locations, expand_segment_index
from wedgeline.storage.layout import ALIGNMENT, EntryHeader, Extent, SegmentIndex
from wedgeline.storage.segment import Segment, write_trailer

logger = logging.getLogger(__name__)

_READ_AHEAD_SIZE = 64 << 10
_SEARCH_SIZE = 1 << 20
QUARANTINE_BIAS = 1 << 62
_ENTRY_MAGIC_WORD = int.from_bytes(layout.ENTRY_MAGIC, "little")


class RecoveredPage(NamedTuple):
    """The records of one segment that belong to one page of an index."""

    origin: int
    locations: RecordArray
    sequences: IndexArray  # The sequence of a quarantined record is negative, because `QUARANTINE_BIAS` is subtracted.


class SegmentRecovery:
    """Recovers segments one after another, with one read buffer. With `is_read_only`, it finalizes none."""

    def __init__(self, is_read_only: bool = False) -> None:
        self._is_read_only = is_read_only
        self._buffer = files.allocate_buffer(files.get_read_buffer_size(_SEARCH_SIZE))
        self._descriptor = -1
        self._file_size = 0
        self._window_offset = 0
        self._window = self._buffer[:0]
        self._has_read_error = False
        self._is_suspect = False  # Every record of the segment is quarantined.
        self._quarantined_keys: list[npt.NDArray[np.uint64]] = []
        self._dropped_keys: npt.NDArray[np.uint64] = np.empty(0, np.uint64)
        self.highest_sequence = 0

    def recover_segment(self, segment: Segment, file_names: Container[str]) -> tuple[list[RecoveredPage], int, bool]:
        """Return the records that were not dropped, the size of the file, and whether no read error may hide any."""
        self._window = self._buffer[:0]
        self._file_size = 0
        self._has_read_error = self._is_suspect = False
        self._quarantined_keys = [self._load_list(segment.quarantined_path, file_names)]
        self._dropped_keys = self._load_list(segment.dropped_path, file_names)
        try:
            index = self._recover_index(segment)
        except (ConfigurationError, PermissionError) as error:
            raise ConfigurationError(f"segment {segment.path}: {error}") from None
        except OSError as error:
            logger.error("cannot open a segment", extra={"path": str(segment.path), "error": str(error)})
            return [], self._file_size, False
        self.highest_sequence = max(self.highest_sequence, int(index.extents["sequence"].max(initial=0)))
        quarantined_keys = np.concatenate(self._quarantined_keys)
        segment.may_have_quarantined |= self._is_suspect or len(quarantined_keys) > 0
        if len(self._dropped_keys):
            segment.has_drops = segment.is_dirty = True
        pages = []
        for origin, locations, sequences in expand_segment_index(segment.segment_id, index):
            if segment.may_have_quarantined:
                sequences[np.isin(get_copy_keys(locations), quarantined_keys) | self._is_suspect] -= QUARANTINE_BIAS
            if len(self._dropped_keys):
                is_kept = np.isin(get_copy_keys(locations), self._dropped_keys, invert=True)
                pages.append(RecoveredPage(origin, locations.compress(is_kept), sequences[is_kept]))
            else:
                pages.append(RecoveredPage(origin, locations, sequences))
        return [page for page in pages if len(page.locations)], self._file_size, not self._has_read_error

    def _load_list(self, path: Path, file_names: Container[str]) -> npt.NDArray[np.uint64]:
        try:
            data = files.read_file(path) if path.name in file_names else b""
        except OSError as error:  # Any record may have been dropped and freed, so each must prove itself in a read.
            logger.error("cannot read a list of records", extra={"path": str(path), "error": str(error)})
            self._is_suspect = True
            data = b""
        return np.frombuffer(data, "<u8", len(data) // COPY_KEY_SIZE)

    def _recover_index(self, segment: Segment) -> SegmentIndex:
        with files.open_descriptor(segment.path, os.O_RDONLY | os.O_DIRECT) as self._descriptor:
            self._file_size = os.fstat(self._descriptor).st_size
            # An index lists only entries that were synced before it was written.
            index = self._read_finalized_index(segment.nonce)
            if index is not None:
                self._has_read_error = False
                trailer_size = layout.align_up(index.extents.nbytes + index.rows.nbytes + layout.FOOTER_SIZE)
                segment.set_entries(index, self._file_size - trailer_size)
                return index
            extents, end_offset = self._scan_entries(segment)
        if segment.directory.problem is None and not self._is_read_only:
            try:
                with files.open_descriptor(segment.path, os.O_WRONLY | os.O_DIRECT) as descriptor:
                    files.sync_file(descriptor)
                    if not self._has_read_error:
                        self._file_size = write_trailer(descriptor, segment.nonce, extents, end_offset)
            except OSError as error:
                segment.directory.stop_writes(error)
                self._is_suspect |= error.errno not in files.READ_ONLY_ERRNOS
        return layout.build_index(extents)

    def _read(self, offset: int, size: int) -> memoryview:
        """Return the range, or less of it at the end of the file or on a read error. Valid until the next call."""
        start = offset - self._window_offset
        if start < 0 or start + size > len(self._window):
            start = 0
            if not self._fill_window(offset, max(size, _READ_AHEAD_SIZE)):
                self._fill_window(offset, size)
        return self._window[start : start + size]

    def _fill_window(self, offset: int, size: int) -> bool:
        if files.get_read_buffer_size(size) > len(self._buffer):
            self._buffer = files.allocate_buffer(files.get_read_buffer_size(size))
        self._window_offset = offset
        self._window = self._buffer[:0]
        try:
            self._window = files.read_range(self._descriptor, offset, size, self._buffer)
        except OSError:
            self._has_read_error = True
            return False
        return True

    def _read_finalized_index(self, nonce: int) -> SegmentIndex | None:
        footer_offset = self._file_size - layout.FOOTER_SIZE
        if footer_offset < 0:
            return None
        self._read(max(0, self._file_size - _READ_AHEAD_SIZE), min(self._file_size, _READ_AHEAD_SIZE))
        footer = layout.decode_footer(self._read(footer_offset, layout.FOOTER_SIZE), nonce, footer_offset)
        if footer is None:
            return None
        return layout.decode_index(footer, bytes(self._read(footer_offset - footer.index_size, footer.index_size)))

    def _scan_entries(self, segment: Segment) -> tuple[list[Extent], int]:
        """Return the intact extents, and the offset at which the last entry ends."""
        extents = []
        offset = end_offset = synced_offset = skipped_bytes = 0
        while offset < self._file_size:
            header = self._read_header(segment.nonce, offset)
            if header is None:
                offset = self._find_entry_magic(offset + ALIGNMENT)
                continue
            record_count = len(header.table) // ROW.size
            payload_offset = offset + layout.get_payload_offset(record_count)
            extents.append(Extent(header.series.origin, header.sequence, payload_offset, header.table))
            synced_offset = max(synced_offset, header.synced_offset)
            skipped_bytes += offset - end_offset
            offset = end_offset = offset + layout.get_entry_size(record_count, layout.get_payload_size(header.table))
        segment.set_entries(layout.build_index(extents), min(end_offset, self._file_size))
        intact = [extent for extent in extents if extent.payload_offset <= synced_offset]
        for extent in extents[len(intact) :]:
            intact += self._verify_extent(extent)
        logger.log(
            logging.WARNING
            if (skipped_bytes and not len(self._dropped_keys)) or self._has_read_error
            else logging.INFO,
            "scanned a segment without a valid index",
            extra={"path": str(segment.path), "skipped_bytes": skipped_bytes, "has_read_error": self._has_read_error},
        )
        return intact, end_offset

    def _read_header(self, nonce: int, offset: int) -> EntryHeader | None:
        block_size = layout.get_entry_block_size(self._read(offset, layout.ENTRY_HEADER_SIZE), nonce, offset)
        return None if block_size is None else layout.decode_entry_header(self._read(offset, block_size), nonce, offset)

    def _find_entry_magic(self, offset: int) -> int:
        """Return the first aligned offset from `offset` on that may hold an entry, or the size of the file."""
        while offset < self._file_size:
            data = self._read(offset, _SEARCH_SIZE)
            if len(data) < ALIGNMENT:
                return offset  # A read error or the last block: the caller tries this block by itself.
            first_words = np.frombuffer(data, "<u4", len(data) // 4)[:: ALIGNMENT // 4]
            matches = np.flatnonzero(first_words == _ENTRY_MAGIC_WORD)
            if len(matches):
                return offset + int(matches[0]) * ALIGNMENT
            offset += _SEARCH_SIZE
        return self._file_size

    def _verify_extent(self, extent: Extent) -> list[Extent]:
        """Return `extent`, or if it is torn, an extent for each record whose payload matches its checksum."""
        rows = view_table(extent.table)
        offsets, size = get_offsets(rows), layout.get_payload_size(extent.table)
        data = self._read(extent.payload_offset, size)
        copy_keys = get_copy_keys(create_locations(rows, 0, offsets + extent.payload_offset))
        if len(data) < min(size, self._file_size - extent.payload_offset):  # A read error.
            self._quarantined_keys.append(copy_keys)
            return [extent]
        is_valid = verify_payloads(rows, data, offsets)
        if (is_valid | np.isin(copy_keys, self._dropped_keys)).all():
            return [extent]
        return [
            extent._replace(payload_offset=extent.payload_offset + int(offsets[index]), table=rows[index].tobytes())
            for index in np.flatnonzero(is_valid)
        ]
