"""Reading a segment's index at startup.

A sealed segment costs one or two reads. Any other is scanned entry by entry, synced and sealed. An invalid header
loses that entry alone: the scan resumes at the next valid one. Payloads are verified only where a crash may have torn
them, which is past the highest `synced_offset` of any entry.
"""

import logging
import os
from collections.abc import Iterator

import numpy as np

from wedgeline.protocol.records import ROW, compute_checksum, unpack_rows
from wedgeline.storage import files, layout
from wedgeline.storage.layout import ALIGNMENT, EntryHeader, Extent, SegmentIndex
from wedgeline.storage.segment import Segment, write_trailer

logger = logging.getLogger(__name__)

_READ_AHEAD_SIZE = 64 << 10
_SEARCH_SIZE = 1 << 20
_ENTRY_MAGIC_WORD = int.from_bytes(layout.ENTRY_MAGIC, "little")


class SegmentRecovery:
    """Recovers segments one after another, with one read buffer."""

    def __init__(self) -> None:
        self._buffer = files.allocate_buffer(files.get_read_buffer_size(_SEARCH_SIZE))
        self._descriptor = -1
        self._file_size = 0
        self._window_offset = 0
        self._window = self._buffer[:0]
        self._has_read_error = False

    def recover_index(self, segment: Segment) -> SegmentIndex:
        """Return the segment's records, all of them durable, and set its `used_bytes`."""
        with files.open_descriptor(segment.path, os.O_RDWR | os.O_DIRECT) as self._descriptor:
            segment.used_bytes = self._file_size = os.fstat(self._descriptor).st_size
            self._window, self._has_read_error = self._buffer[:0], False
            # An index lists only entries that were synced before it was written.
            index = self._read_sealed_index(segment.nonce)
            if index is not None:
                return index
            files.sync_file(self._descriptor)
            extents, end_offset = self._scan_entries(segment)
            if not self._has_read_error:  # Otherwise the file is left as it is: a later start may read more of it.
                segment.used_bytes = write_trailer(self._descriptor, segment.nonce, extents, end_offset)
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
        self._window_offset, self._window = offset, self._buffer[:0]
        try:
            self._window = files.read_range(self._descriptor, offset, size, self._buffer)
        except OSError as error:
            if error.errno in files.RESOURCE_ERRNOS:
                raise
            self._has_read_error = True
            return False
        return True

    def _read_sealed_index(self, nonce: int) -> SegmentIndex | None:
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
        intact = [extent for extent in extents if extent.payload_offset <= synced_offset]
        for extent in extents[len(intact) :]:
            intact += self._verify_extent(extent)
        logger.log(
            logging.WARNING if skipped_bytes or self._has_read_error else logging.INFO,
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

    def _verify_extent(self, extent: Extent) -> Iterator[Extent]:
        """Yield an extent for each record whose payload matches its checksum."""
        offset = extent.payload_offset
        for number, size, checksum in unpack_rows(extent.table):
            if compute_checksum(self._read(offset, size)) == checksum:
                yield extent._replace(payload_offset=offset, table=ROW.pack(number, size, checksum))
            offset += size
