"""Reading and verifying records.

A record that fails in a read of a whole range is read again by itself, so that a bad block costs only its own records
and a transient error costs none. If it fails again it is quarantined: it leaves the inventory, so that repair replaces
it, but it stays on disk and in the index. Any later read that verifies it restores it.
"""

import logging
import os
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import Series, format_numbers
from wedgeline.protocol.tables import IndexArray, Mask, RecordArray, get_numbers, verify_payloads
from wedgeline.storage import files
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.index import split_at_changes
from wedgeline.storage.layout import ALIGNMENT, align_up
from wedgeline.storage.segment import Segment

logger = logging.getLogger(__name__)

SCAN_STEP_SIZE = 4 << 20
MAX_SKIPPED_BYTES = 32 << 10  # Records this close in a segment are read with one system call.


class ScanResult(NamedTuple):
    series: Series
    valid: BitMap
    corrupt: BitMap  # This step has quarantined these records.
    byte_count: int


class FileRange(NamedTuple):
    segment_id: int
    start: int  # `start` and `end` are aligned.
    end: int
    indexes: IndexArray  # These are the indexes of the range's records in the planned locations.


class ReadPlan:
    """The ranges of segment files that hold `locations`.

    With `step_size`, a range is one record larger than that, or spans at most twice as much.
    """

    def __init__(self, locations: RecordArray, step_size: int | None = None) -> None:
        self.locations = locations
        keys = locations["segment_id"].astype(np.int64) << 33 | locations["offset"]
        order = keys.argsort(kind="stable")
        starts, sizes = keys[order], locations["size"][order]
        ends = np.maximum.accumulate(starts + sizes)
        is_first = np.ones(len(order), np.bool_)
        is_first[1:] = starts[1:] - ends[:-1] > MAX_SKIPPED_BYTES
        if step_size is not None:
            is_first[1:] |= (np.diff(ends // step_size) != 0) | (sizes[:-1] > step_size)
            is_first[::MAX_BATCH_RECORD_COUNT] = True
        self.ranges = []
        for part in split_at_changes(is_first.cumsum()):
            segment_id, start = divmod(int(starts[part.start]), 1 << 33)
            end = align_up(int(ends[part.stop - 1]) - (segment_id << 33))
            self.ranges.append(FileRange(segment_id, start - start % ALIGNMENT, end, order[part]))
        self.buffer_size = sum(file_range.end - file_range.start for file_range in self.ranges)


class RecordReader:
    """Methods raise StorageError if the disk hangs or a resource is short, which says nothing about a record."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    def read_records(self, plan: ReadPlan, buffer: memoryview) -> tuple[IndexArray, Mask]:
        offsets, is_valid = plan.locations["offset"].astype(np.int64), np.zeros(len(plan.locations), np.bool_)
        buffer_offset = 0
        for segment_id, start, end, indexes in plan.ranges:
            offsets[indexes] += buffer_offset - start
            if (segment := self._catalog.get_segment(segment_id)) and not segment.directory.read_watchdog.is_expired:
                locations = plan.locations.take(indexes)
                is_valid[indexes] = read_verified_range(
                    segment, start, locations, buffer[buffer_offset:][: end - start]
                )
                self._update_quarantine(segment, locations, is_valid[indexes])
            buffer_offset += end - start
        return offsets, is_valid

    def scan_collection(self, collection_id: int) -> Iterator[ScanResult]:
        for segment in self._catalog.get_segments(collection_id):
            for series, locations in self._catalog.get_segment_locations(segment).items():
                yield from self.scan_records(series, locations)

    def scan_records(self, series: Series, locations: RecordArray) -> Iterator[ScanResult]:
        return (result for _, result in self.scan_locations(series, locations))

    def scan_locations(self, series: Series, locations: RecordArray) -> Iterator[tuple[RecordArray, ScanResult]]:
        """Yield each step with its valid locations."""
        buffer = files.allocate_buffer(files.get_read_buffer_size(2 * SCAN_STEP_SIZE))
        for segment_id, start, end, indexes in ReadPlan(locations, SCAN_STEP_SIZE).ranges:
            if segment := self._catalog.get_segment(segment_id):
                step = locations.take(indexes)
                if end - start <= len(buffer):
                    is_valid = read_verified_range(segment, start, step, buffer[: end - start])
                else:
                    is_valid = np.array([any(_verify_large_record(segment, step, buffer) for _ in range(2))])
                corrupt = self._update_quarantine(segment, step, is_valid)
                valid = step.compress(is_valid)
                yield valid, ScanResult(series, get_numbers(valid), corrupt, int(step["size"].sum()))

    def read_span(self, segment_id: int, offset: int, size: int, buffer: memoryview) -> memoryview:
        segment = self._catalog.get_segment(segment_id)
        return _read_bytes(segment, offset, size, buffer) if segment else buffer[:0]

    def _update_quarantine(self, segment: Segment, locations: RecordArray, is_valid: Mask) -> BitMap:
        """Return the numbers that entered quarantine."""
        if segment.may_have_quarantined and is_valid.any():
            self._catalog.set_quarantined(segment, locations.compress(is_valid), False)
        if is_valid.all():
            return BitMap()
        if quarantined := self._catalog.set_quarantined(segment, locations.compress(~is_valid), True):
            numbers = format_numbers(quarantined)
            logger.error("quarantined unreadable records", extra={"path": str(segment.path), "numbers": numbers})
        return quarantined


def read_verified_range(segment: Segment, start: int, locations: RecordArray, buffer: memoryview) -> Mask:
    """Fill `buffer` from the file offset `start`, and return for each location whether its payload is valid."""
    offsets = locations["offset"].astype(np.int64) - start
    # A pooled buffer may still hold a record from an earlier read, so a matching checksum alone proves nothing.
    is_read = offsets + locations["size"] <= len(_read_bytes(segment, start, len(buffer), buffer))
    is_valid: Mask = is_read & verify_payloads(locations, buffer, offsets)
    if is_valid.all():
        return is_valid
    for index in np.flatnonzero(~is_valid).tolist():
        offset, size = int(offsets[index]), int(locations["size"][index])
        # The first and last block are shared with other records, and a failed read may overwrite them.
        first, end = offset - offset % ALIGNMENT, offset + size
        head, tail = bytes(buffer[first:offset]), bytes(buffer[end : align_up(end)])
        is_read[index] = len(_read_bytes(segment, start + offset, size, buffer[first:])) == size
        buffer[first:offset], buffer[end : align_up(end)] = head, tail
    is_valid[:] = is_read & verify_payloads(locations, buffer, offsets)
    return is_valid


def _verify_large_record(segment: Segment, location: RecordArray, buffer: memoryview) -> bool:
    _, size, checksum, _, start = location.item()
    digest = xxhash.xxh3_64()
    for offset in range(0, size, SCAN_STEP_SIZE):
        digest.update(_read_bytes(segment, start + offset, min(SCAN_STEP_SIZE, size - offset), buffer))
    return bool(digest.intdigest() == checksum)


def _read_bytes(segment: Segment, offset: int, size: int, buffer: memoryview) -> memoryview:
    """Return the range, or less of it if the file is truncated or unreadable."""
    watchdog = segment.directory.read_watchdog
    if watchdog.is_expired:  # This read would hold its thread and its buffer too.
        raise StorageError(f"cannot read {segment.path}: the disk does not respond")
    try:
        path = segment.directory.get_read_path(segment.relative_path)
        with watchdog.watch_operation(), files.open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor:
            return files.read_range(descriptor, offset, size, buffer)
    except OSError as error:
        if error.errno in files.RESOURCE_ERRNOS:
            raise StorageError(f"cannot read {segment.path}: {error.strerror}") from error
        return buffer[:0]
