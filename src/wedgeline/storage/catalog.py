"""Which records a store holds, and where. Thread-safe, and free of I/O.

A change holds `_change_lock` until `on_change` has returned, so callbacks arrive in the order of the changes. It holds
`_lock` only while it mutates, so lookups never wait for a callback, and a callback may make lookups.
"""

import itertools
import logging
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.protocol.records import ROW, Row, Series
from wedgeline.storage import layout
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.index import Location, SeriesIndex, split_into_pages
from wedgeline.storage.layout import Extent, RecordArray, SegmentIndex
from wedgeline.storage.segment import Segment

logger = logging.getLogger(__name__)

ChangeCallback = Callable[[Series, BitMap, bool], None]


@dataclass(eq=False)
class Collection:
    collection_id: int
    is_deleted: bool = False
    indexes: dict[int, SeriesIndex] = field(default_factory=dict)  # By origin.
    segments: dict[int, Segment] = field(default_factory=dict)

    def get_or_create_index(self, origin: int) -> SeriesIndex:
        if origin not in self.indexes:
            self.indexes[origin] = SeriesIndex(origin)
        return self.indexes[origin]


class Catalog:
    def __init__(self, on_change: ChangeCallback) -> None:
        self.corrupt_record_count = 0
        self._on_change = on_change
        self._change_lock = threading.RLock()
        self._lock = threading.Lock()
        self._collections: dict[int, Collection] = {}
        self._segments: dict[int, Segment] = {}
        self._segment_ids = itertools.count()

    def allocate_segment_id(self) -> int:
        return next(self._segment_ids)

    def get_or_create_collection(self, collection_id: int) -> Collection:
        with self._lock:
            if collection_id not in self._collections:
                self._collections[collection_id] = Collection(collection_id)
            return self._collections[collection_id]

    def get_collection_ids(self) -> list[int]:
        with self._lock:
            return sorted(self._collections)

    def get_segment(self, segment_id: int) -> Segment | None:
        return self._segments.get(segment_id)

    def get_segments(self, collection_id: int) -> list[Segment]:
        with self._lock:
            collection = self._collections.get(collection_id)
            return list(collection.segments.values()) if collection else []

    def get_inventory(self) -> dict[Series, BitMap]:
        with self._lock:
            return {
                Series(collection_id, origin): index.numbers.copy()
                for collection_id, collection in self._collections.items()
                for origin, index in collection.indexes.items()
                if index.numbers
            }

    def _get_index(self, collection_id: int, origin: int) -> SeriesIndex | None:
        collection = self._collections.get(collection_id)
        return collection.indexes.get(origin) if collection else None

    def locate_records(self, collection_id: int, origin: int | None, rows: Sequence[Row]) -> list[Location | None]:
        locations: list[Location | None] = [None] * len(rows)
        with self._lock:
            for index in self._select_indexes(collection_id, origin, rows):
                for row_index, (number, size, checksum) in enumerate(rows):
                    location = index.get_location(number)
                    if location is not None and location.checksum == checksum and location.size == size:
                        locations[row_index] = location
        return locations

    def _select_indexes(self, collection_id: int, origin: int | None, rows: Sequence[Row]) -> list[SeriesIndex]:
        if origin is not None:
            index = self._get_index(collection_id, origin)
            return [index] if index else []
        collection = self._collections.get(collection_id)
        if collection is None:
            return []
        numbers = BitMap([row[0] for row in rows])
        return [
            index
            for index in collection.indexes.values()
            if index.numbers.intersect(numbers) and Series(collection_id, index.origin).holds_frames
        ]

    def describe_records(self, series: Series, numbers: BitMap, limit: int) -> bytes:
        with self._lock:
            index = self._get_index(*series)
            if index is None:
                return b""
            return b"".join(
                [
                    ROW.pack(number, location.size, location.checksum)
                    for number in itertools.islice(index.numbers & numbers, limit)
                    if (location := index.get_location(number))
                ]
            )

    def get_segment_records(self, segment: Segment) -> RecordArray | None:
        """Return the segment's indexed records in file order, or None if it has none."""
        with self._lock:
            if segment.segment_id not in self._segments or not segment.page_keys:
                return None
            indexes = self._collections[segment.collection_id].indexes
            parts = [
                indexes[origin].get_segment_records(segment.segment_id, page_number)
                for origin, page_number in segment.page_keys
            ]
        records = np.concatenate(parts)
        return records.take(np.argsort(records["slot"]["offset"], kind="stable"))

    def load_segments(self, recovered: Iterable[tuple[Segment, SegmentIndex, bytes]]) -> int:
        """Fill an empty catalog from (segment, index, dropped records). Returns the highest entry sequence."""
        highest_sequence = 0
        page_parts: dict[tuple[SeriesIndex, int], list[bytes]] = defaultdict(list)
        for segment, segment_index, dropped in recovered:
            collection = self.get_or_create_collection(segment.collection_id)
            self._segments[segment.segment_id] = collection.segments[segment.segment_id] = segment
            segment.directory.add_used_bytes(segment.used_bytes)
            highest_sequence = max(highest_sequence, int(segment_index.extents["sequence"].max(initial=0)))
            for origin, page_number, records in split_into_pages(segment.segment_id, segment_index, dropped):
                segment.page_keys.add((origin, page_number))
                page_parts[collection.get_or_create_index(origin), page_number].append(records)
        while page_parts:
            (index, page_number), parts = page_parts.popitem()
            index.load_page(page_number, parts)
        return highest_sequence

    def add_segment(self, collection: Collection, segment: Segment) -> None:
        with self._lock:
            require_writable(collection, segment.directory)
            self._segments[segment.segment_id] = collection.segments[segment.segment_id] = segment
            self._set_used_bytes(segment, layout.ALIGNMENT)  # For the footer, and the padding of the index.

    def set_sealed_size(self, segment: Segment, file_size: int) -> None:
        with self._lock:
            if segment.segment_id in self._segments:
                self._set_used_bytes(segment, file_size)

    def remove_empty_segment(self, segment: Segment) -> None:
        with self._lock:
            if segment.segment_id in self._segments:
                self._remove_segment(self._collections[segment.collection_id], segment)

    def _remove_segment(self, collection: Collection, segment: Segment) -> None:
        del self._segments[segment.segment_id], collection.segments[segment.segment_id]
        self._set_used_bytes(segment, 0)

    def _set_used_bytes(self, segment: Segment, used_bytes: int) -> None:
        segment.directory.add_used_bytes(used_bytes - segment.used_bytes)
        segment.used_bytes = used_bytes

    def add_extents(self, collection: Collection, segment: Segment, extents: Sequence[Extent], size: int) -> None:
        """Index durable `extents` that take `size` bytes. Raises StorageError if the segment is gone."""
        added: dict[int, BitMap] = defaultdict(BitMap)
        with self._change_lock:
            with self._lock:
                require_writable(collection, segment.directory)
                self._set_used_bytes(segment, segment.used_bytes + size)
                for extent in extents:
                    index = collection.get_or_create_index(extent.origin)
                    numbers, page_numbers = index.add_extent(segment.segment_id, extent)
                    segment.page_keys.update([(extent.origin, page_number) for page_number in page_numbers])
                    added[extent.origin] |= numbers
            for origin, numbers in added.items():
                self._report_change(Series(collection.collection_id, origin), numbers, True)

    def remove_corrupt_records(self, series: Series, locations: dict[int, Location]) -> BitMap:
        """Remove each record number that is still at the given location, and return those numbers."""
        with self._change_lock:
            with self._lock:
                index = self._get_index(*series)
                if index is None:
                    return BitMap()
                removed = BitMap([number for number in locations if index.get_location(number) == locations[number]])
                for number in removed:
                    index.remove_record(number)
                self.corrupt_record_count += len(removed)
            self._report_change(series, removed.copy(), False)
        return removed

    def remove_collection(self, collection_id: int) -> list[Segment]:
        """Return the segments whose files the caller must delete."""
        with self._change_lock, self._lock:
            collection = self._collections.pop(collection_id, None)
            if collection is None:
                return []
            collection.is_deleted = True
            collection.indexes.clear()
            segments = list(collection.segments.values())
            for segment in segments:
                self._remove_segment(collection, segment)
            return segments

    def fail_directory(self, directory: DataDirectory, error: OSError) -> None:
        """Stop using `directory` until the next start, and withdraw its records."""
        removed = {}
        with self._change_lock:
            with self._lock:
                if directory.problem is not None:
                    return
                directory.problem = describe_failure(directory, error)
                for collection in self._collections.values():
                    segments = {
                        key: value for key, value in collection.segments.items() if value.directory is directory
                    }
                    for segment in segments.values():
                        self._remove_segment(collection, segment)
                    for origin, index in collection.indexes.items() if segments else ():
                        removed[Series(collection.collection_id, origin)] = index.remove_segments(segments)
            logger.error("data directory failed", extra={"problem": directory.problem})
            for series, numbers in removed.items():
                self._report_change(series, numbers, False)

    def _report_change(self, series: Series, numbers: BitMap, is_added: bool) -> None:
        try:
            if numbers:
                self._on_change(series, numbers, is_added)
        except Exception:  # The change has happened, and the calling lane must still complete its appends.
            logger.exception("on_change raised")


def describe_failure(directory: DataDirectory, error: OSError) -> str:
    return f"data directory {directory.path} failed ({error}): repair or replace the disk, then restart the receiver"


def require_writable(collection: Collection, directory: DataDirectory) -> None:
    if collection.is_deleted:
        raise StorageError(f"collection {collection.collection_id} was deleted")
    if directory.problem is not None:
        raise StorageError(directory.problem)
