"""Reading records, verifying them, and dropping those that are corrupt."""

import logging
import os
import threading
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.protocol.records import Series, compute_checksum, format_ranges, iter_ranges
from wedgeline.storage import files, layout
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.index import Location
from wedgeline.storage.segment import Segment
from wedgeline.storage.writer import handle_write_error

logger = logging.getLogger(__name__)

SCAN_STEP_SIZE = 4 << 20
_SCAN_STEP_RECORD_COUNT = 4096

_Record = tuple[int, Location]  # number, location


class UnreadableRangeError(StorageError):
    """The disk cannot return a range of a segment: an I/O error, or a missing or truncated file."""


class ScanResult(NamedTuple):
    series: Series
    valid: BitMap
    corrupt: BitMap
    byte_count: int


class RecordReader:
    def __init__(self, catalog: Catalog, deletion_lock: threading.Lock) -> None:
        self._catalog = catalog
        self._deletion_lock = deletion_lock

    def read_range(self, segment_id: int, offset: int, size: int, buffer: memoryview) -> memoryview:
        segment = self._catalog.get_segment(segment_id)
        if segment is None:
            raise StorageError(f"segment {segment_id} was deleted, or its data directory has failed")
        if len(buffer) < layout.align_up(offset % layout.ALIGNMENT + size):
            raise StorageError(f"buffer has {len(buffer)} bytes, expected {files.get_read_buffer_size(size)}")
        try:
            with files.open_descriptor(segment.path, os.O_RDONLY | os.O_DIRECT) as descriptor:
                data = files.read_range(descriptor, offset, size, buffer)
        except OSError as error:
            is_lost = error.errno in files.DATA_LOSS_ERRNOS and self._catalog.get_segment(segment_id) is not None
            raise (UnreadableRangeError if is_lost else StorageError)(
                f"cannot read {size} bytes at offset {offset} of {segment.path}: {error.strerror}"
            ) from error
        if len(data) < size:
            raise UnreadableRangeError(f"cannot read {size} bytes at offset {offset} of {segment.path}: end of file")
        return data

    def drop_records(self, series: Series, segment_id: int, locations: dict[int, Location]) -> BitMap:
        """Durably remove each record number that is still at the given location, and return those numbers."""
        dropped = self._catalog.remove_corrupt_records(series, locations)
        with self._deletion_lock:
            segment = self._catalog.get_segment(segment_id)
            if dropped and segment is not None:
                numbers = format_ranges(iter_ranges(dropped))
                logger.error("dropped corrupt records", extra={"path": str(segment.path), "numbers": numbers})
                try:
                    segment.save_dropped_records((number, locations[number].offset) for number in dropped)
                except OSError as error:
                    handle_write_error(self._catalog, segment.directory, error)
        return dropped

    def scan_collection(self, collection_id: int) -> Iterator[ScanResult]:
        buffer = files.allocate_buffer(files.get_read_buffer_size(SCAN_STEP_SIZE))
        for segment in self._catalog.get_segments(collection_id):
            try:
                for step in self._split_into_steps(segment):
                    yield from self._scan_step(segment, step, buffer)
            except StorageError:
                if self._catalog.get_segment(segment.segment_id) is not None:
                    raise

    def _split_into_steps(self, segment: Segment) -> Iterator[list[_Record]]:
        """Yield records that span at most SCAN_STEP_SIZE bytes, or one larger record."""
        records = self._catalog.get_segment_records(segment)
        if records is None:
            return
        offsets = records["slot"]["offset"].astype(np.int64)
        ends = np.maximum.accumulate(offsets + records["slot"]["size"])
        start = 0
        while start < len(records):
            stop = int(np.searchsorted(ends, offsets[start] + SCAN_STEP_SIZE, side="right"))
            stop = min(max(stop, start + 1), start + _SCAN_STEP_RECORD_COUNT)
            yield [(number, Location._make((*slot, origin))) for origin, number, slot in records[start:stop].tolist()]
            start = stop

    def _scan_step(self, segment: Segment, step: list[_Record], buffer: memoryview) -> Iterator[ScanResult]:
        outcomes: dict[int, list[tuple[int, Location, bool]]] = defaultdict(list)
        for (number, location), is_valid in zip(step, self._verify_step(step, buffer), strict=True):
            outcomes[location.origin].append((number, location, is_valid))
        for origin, records in outcomes.items():
            series = Series(segment.collection_id, origin)
            invalid = {number: location for number, location, is_valid in records if not is_valid}
            yield ScanResult(
                series,
                valid=BitMap([number for number, _, is_valid in records if is_valid]),
                corrupt=self.drop_records(series, segment.segment_id, invalid) if invalid else BitMap(),
                byte_count=sum(location.size for _, location, _ in records),
            )

    def _verify_step(self, step: list[_Record], buffer: memoryview) -> list[bool]:
        locations = [location for _, location in step]
        if len(locations) > 1:
            start = locations[0].offset
            end = max(location.offset + location.size for location in locations)
            try:
                data = self.read_range(locations[0].segment_id, start, end - start, buffer)
            except UnreadableRangeError:
                pass  # Reading the records one by one limits the loss to those on the bad blocks.
            else:
                return [
                    compute_checksum(data[offset - start : offset - start + size]) == checksum
                    for _, offset, size, checksum, _ in locations
                ]
        return [self._verify_record(location, buffer) for location in locations]

    def _verify_record(self, location: Location, buffer: memoryview) -> bool:
        digest = xxhash.xxh3_64()
        end = location.offset + location.size
        try:
            for offset in range(location.offset, end, SCAN_STEP_SIZE):
                digest.update(self.read_range(location.segment_id, offset, min(SCAN_STEP_SIZE, end - offset), buffer))
        except UnreadableRangeError:
            return False
        return digest.intdigest() == location.checksum
