"""Which records a store holds, and where. Thread-safe, and free of I/O.

A change holds `_change_lock` until `on_change` has returned, so callbacks arrive in the order of the changes. It holds
`_lock` only while it mutates, so lookups never wait for a callback, and a callback may make lookups.

A write claims its record numbers first. No other write and no drop touches a claimed number.

A copy that leaves the index joins `Segment.unsaved_drops` in the same step. `reclaimer.py` relies on that: it frees
blocks only after it has saved the list, so that a restart never takes a freed range for a record.
"""

import itertools
import logging
import math
import threading
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.protocol.columns import list_numbers
from wedgeline.protocol.records import Series
from wedgeline.protocol.tables import IndexArray, Mask, RecordArray, get_copy_keys, get_numbers, view_table
from wedgeline.storage import layout
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.index import (
    LOCATION_DTYPE,
    SeriesIndex,
    get_page_numbers,
    join_locations,
    pack_table,
)
from wedgeline.storage.layout import Extent
from wedgeline.storage.recovery import RecoveredPage
from wedgeline.storage.segment import Segment

logger = logging.getLogger(__name__)

# A drop that was decided before a repeated write was acknowledged must not undo it. This exceeds a drop's transit time.
# It counts from the next sync with the registry, because a partition delays a drop without limit.
REPEAT_PROTECTION_SECONDS = 10.0

ChangeCallback = Callable[[Series, BitMap, bool], None]


@dataclass(eq=False)
class Collection:
    collection_id: int
    is_deleted: bool = False
    indexes: dict[int, SeriesIndex] = field(default_factory=dict)  # The indexes are keyed by origin.
    segments: dict[int, Segment] = field(default_factory=dict)

    def get_or_create_index(self, origin: int) -> SeriesIndex:
        if origin not in self.indexes:
            self.indexes[origin] = SeriesIndex()
        return self.indexes[origin]


class Catalog:
    def __init__(self, on_change: ChangeCallback) -> None:
        self.corrupt_record_count = 0
        self._on_change = on_change
        self._change_lock = threading.RLock()
        self._lock = threading.Lock()
        self._claim_ended = threading.Condition(self._lock)
        self._collections: dict[int, Collection] = {}
        self._segments: dict[int, Segment] = {}
        self._segment_ids = itertools.count()
        self._suspect_series: set[Series] = set()  # These series may have quarantined records.
        # The repeats of one series between two syncs share one entry, so a registry outage adds no entries.
        # The key is (`_sync_count`, series), and the value is (time of the last repeat, numbers). The oldest is first.
        self._repeats: OrderedDict[tuple[int, Series], tuple[float, BitMap]] = OrderedDict()
        self._sync_count = 0
        self._syncs: deque[tuple[float, float]] = deque()  # (reply time, request time)
        self._repeat_horizon = math.inf  # Later repeats stay protected. It is infinite without a registry.

    def allocate_segment_id(self) -> int:
        return next(self._segment_ids)

    def get_collection_ids(self) -> list[int]:
        with self._lock:
            return sorted(self._collections)

    def get_collection(self, collection_id: int) -> Collection | None:
        return self._collections.get(collection_id)

    def get_segment(self, segment_id: int) -> Segment | None:
        return self._segments.get(segment_id)

    def get_segments(self, collection_id: int | None = None) -> list[Segment]:
        with self._lock:
            if collection_id is None:
                return list(self._segments.values())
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

    def get_quarantined(self) -> dict[Series, BitMap]:
        with self._lock:
            self._suspect_series = {series for series in self._suspect_series if self._get_index(series).quarantined}
            return {series: self._get_index(series).quarantined.copy() for series in self._suspect_series}

    def locate_rows(self, collection_id: int, origin: int | None, rows: RecordArray) -> RecordArray:
        numbers = get_numbers(rows)
        with self._lock:
            indexes = self._select_indexes(collection_id, origin)
            candidates = [index.get_locations(held) for index in indexes if (held := numbers & index.quarantined)]
            candidates += [index.get_locations(held) for index in indexes if (held := numbers & index.numbers)]
        if candidates and pack_table(candidates[-1]) == rows.tobytes():
            return candidates[-1]
        found, is_found = np.empty(len(rows), LOCATION_DTYPE), np.zeros(len(rows), np.bool_)
        for locations in candidates:  # A later match replaces an earlier one, so quarantined copies come first.
            nearest = locations.take(locations["number"].searchsorted(rows["number"]), mode="clip")
            is_match = view_table(pack_table(nearest)) == rows
            found[is_match] = nearest[is_match]
            is_found |= is_match
        return found.compress(is_found)

    def locate_numbers(self, series: Series, numbers: BitMap) -> RecordArray:
        """Return the locations of those `numbers` that are in the inventory or in quarantine."""
        with self._lock:
            index = self._get_index(series)
            return index.get_locations(index.select_stored(numbers))

    def describe_records(self, series: Series, numbers: BitMap, limit: int) -> bytes:
        with self._lock:
            index = self._get_index(series)
            held = index.numbers & numbers
            return pack_table(index.get_locations(held[:limit] if len(held) > limit else held))

    def get_segment_locations(self, segment: Segment) -> dict[Series, RecordArray]:
        """Return the segment's indexed records, with the quarantined ones. Other threads run between the pages."""
        parts = defaultdict(list)
        with self._lock:
            page_keys = sorted(segment.page_keys)
        for origin, page_number in page_keys:
            series = Series(segment.collection_id, origin)
            with self._lock:
                locations = self._get_index(series).get_segment_locations(segment.segment_id, page_number)
                if len(locations):
                    parts[series].append(locations)
                else:
                    segment.page_keys.discard((origin, page_number))
        return {series: join_locations(series_parts) for series, series_parts in parts.items()}

    def select_quarantined(self, series: Series, locations: RecordArray) -> RecordArray:
        numbers = get_numbers(locations)
        with self._lock:
            numbers &= self._get_index(series).quarantined
        return locations.compress(np.isin(locations["number"], numbers.to_array()))

    def get_header_ranges(self, segment: Segment) -> bytes:
        with self._lock:
            return segment.header_ranges.tobytes()

    def get_unsaved_drops(self, segment: Segment) -> bytes:
        with self._lock:
            return bytes(segment.unsaved_drops)

    def mark_drops_saved(self, segment: Segment, size: int) -> None:
        with self._lock:
            del segment.unsaved_drops[:size]

    def load_segments(self, recovered: Iterable[tuple[Segment, list[RecoveredPage]]]) -> None:
        """Fill an empty catalog. Of several copies of a record, all but the newest become duplicates."""
        page_parts: dict[tuple[SeriesIndex, tuple[int, int]], list[tuple[RecordArray, IndexArray]]] = defaultdict(list)
        for segment, pages in recovered:
            collection = self._get_or_create_collection(segment.collection_id)
            self._segments[segment.segment_id] = collection.segments[segment.segment_id] = segment
            segment.directory.add_used_bytes(segment.used_bytes)
            for origin, locations, sequences in pages:
                (page_number,) = get_page_numbers(get_numbers(locations[:1]))
                segment.page_keys.add((origin, page_number))
                if segment.may_have_quarantined:
                    self._suspect_series.add(Series(segment.collection_id, origin))
                page_parts[collection.get_or_create_index(origin), (origin, page_number)].append((locations, sequences))
        while page_parts:
            (index, page_key), parts = page_parts.popitem()
            location_parts, sequence_parts = zip(*parts, strict=True)
            older = index.load_page(join_locations(location_parts), np.concatenate(sequence_parts))
            for segment_id in np.unique(older["segment_id"]).tolist():
                self._segments[segment_id].duplicates[page_key] = older.compress(older["segment_id"] == segment_id)

    def add_recovered_page(self, segment: Segment, page: RecoveredPage) -> bool:
        """Quarantine the records that an earlier recovery could not read, so that a read verifies and restores them.

        A copy of a record that has been stored since is a duplicate. Returns False if a write in progress delays that.
        """
        with self._lock:
            if segment.segment_id not in self._segments:
                return True
            index = self._collections[segment.collection_id].get_or_create_index(page.origin)
            dropped_keys = np.frombuffer(bytes(segment.unsaved_drops), "<u8")
            locations = page.locations.compress(np.isin(get_copy_keys(page.locations), dropped_keys, invert=True))
            numbers = get_numbers(locations)
            if numbers.intersect(index.claimed):
                return False
            missing = numbers - index.select_stored(numbers)
            added = locations.take(np.unique(locations["number"], return_index=True)[1])
            index.add_records(missing, added.compress(np.isin(added["number"], missing.to_array())))
            _add_page_keys(segment, page.origin, missing)
            index.numbers -= missing
            index.quarantined |= missing
            self._suspect_series.add(Series(segment.collection_id, page.origin))
            segment.may_have_quarantined = True
            if len(duplicates := locations.compress(~_is_current(index, locations))):
                segment.duplicates[page.origin, next(get_page_numbers(numbers))] = duplicates
            return True

    def get_duplicates(self, segment: Segment) -> list[RecordArray]:
        with self._lock:
            return list(segment.duplicates.values())

    def drop_duplicates(self, segment: Segment, page_key: tuple[int, int], verified: RecordArray) -> None:
        """Drop the duplicates that have the row of an indexed copy among the `verified` locations."""
        with self._lock:
            if segment.segment_id in self._segments and page_key in segment.duplicates:
                index = self._get_index(Series(segment.collection_id, page_key[0]))
                kept_rows = _view_rows(verified.compress(_is_current(index, verified)))
                is_dropped = np.isin(_view_rows(segment.duplicates[page_key]), kept_rows)
                self._note_drops(_take_duplicates(segment, page_key, is_dropped))

    def promote_duplicates(self, segment: Segment, page_key: tuple[int, int], verified: RecordArray) -> None:
        """Index the `verified` duplicates in place of the quarantined copies with their rows, and drop those."""
        series = Series(segment.collection_id, page_key[0])
        with self._change_lock:
            with self._lock:
                if segment.segment_id not in self._segments or page_key not in segment.duplicates:
                    return
                index, duplicates = self._get_index(series), segment.duplicates[page_key]
                replaceable = index.get_locations((get_numbers(verified) & index.quarantined) - index.claimed)
                verified = verified.compress(np.isin(_view_rows(verified), _view_rows(replaceable)))
                verified = verified.take(np.unique(verified["number"], return_index=True)[1])
                is_promoted = np.isin(get_copy_keys(duplicates), get_copy_keys(verified))
                promoted = _take_duplicates(segment, page_key, is_promoted)
                if numbers := get_numbers(promoted):
                    self._note_drops(index.remove_records(numbers))
                    index.add_records(numbers, promoted)
                    _add_page_keys(segment, series.origin, numbers)
                    segment.is_dirty = True  # Its list of quarantined records may name them.
            self._report_change(series, numbers, True)

    def claim_records(self, series: Series, numbers: BitMap, is_repeat: bool) -> Collection | None:
        """Claim `numbers` for a write. Unless `is_repeat`, return None if any of them is stored or claimed."""
        with self._lock:
            if is_repeat:
                self._claim_ended.wait_for(lambda: not self._get_index(series).claimed.intersect(numbers))
            collection = self._get_or_create_collection(series.collection_id)
            index = collection.get_or_create_index(series.origin)
            if not is_repeat and any(map(numbers.intersect, (index.numbers, index.quarantined, index.claimed))):
                return None
            index.claimed |= numbers
            return collection

    def release_claim(self, collection: Collection, series: Series, numbers: BitMap, is_repeat: bool) -> None:
        with self._lock:
            collection.indexes[series.origin].claimed -= numbers
            if is_repeat:
                self._expire_repeats()
                _, repeated_numbers = self._repeats.pop((self._sync_count, series), (0.0, BitMap()))
                repeated_numbers |= numbers
                self._repeats[self._sync_count, series] = time.monotonic(), repeated_numbers
            self._prune_collection(collection, series.origin)
            self._claim_ended.notify_all()

    def record_sync(self, request_time: float) -> None:
        with self._lock:
            self._repeat_horizon = min(self._repeat_horizon, request_time)
            self._sync_count += 1
            self._syncs.append((time.monotonic(), request_time))
            self._expire_repeats()

    def add_segment(self, collection: Collection, segment: Segment) -> None:
        with self._lock:
            require_writable(collection, segment.directory)
            self._segments[segment.segment_id] = collection.segments[segment.segment_id] = segment
            segment.resize(layout.ALIGNMENT)  # This size accounts for the footer, and for the padding of the index.

    def resize_segment(self, segment: Segment, file_size: int | None = None, hole_size: int | None = None) -> None:
        with self._lock:
            if segment.segment_id in self._segments:
                segment.resize(file_size, hole_size)

    def remove_empty_segment(self, segment: Segment) -> None:
        with self._lock:
            if segment.segment_id in self._segments:
                collection = self._collections[segment.collection_id]
                self._remove_segment(collection, segment)
                self._prune_collection(collection)

    def add_extents(self, collection: Collection, segment: Segment, extents: Sequence[Extent], size: int) -> None:
        """Index durable `extents` that take `size` bytes, and drop the copies that they replace.

        Raises StorageError if the segment is gone.
        """
        added: dict[int, BitMap] = defaultdict(BitMap)
        with self._change_lock:
            with self._lock:
                require_writable(collection, segment.directory)
                segment.resize(segment.file_size + size)
                for extent in extents:
                    index, numbers = collection.indexes[extent.origin], BitMap(list_numbers(extent.table))
                    if replaced := index.select_stored(numbers):
                        self._note_drops(index.remove_records(replaced))
                    index.add_extent(numbers, segment.segment_id, extent)
                    _add_page_keys(segment, extent.origin, numbers)
                    added[extent.origin] |= numbers
                segment.add_entries(extents)
            for origin, numbers in added.items():
                self._report_change(Series(collection.collection_id, origin), numbers, True)

    def set_quarantined(self, segment: Segment, locations: RecordArray, is_quarantined: bool) -> BitMap:
        """Move the records that are still at `locations` into quarantine or back. Returns the numbers that moved."""
        moved = BitMap()
        with self._change_lock:
            with self._lock:
                origins = {origin for origin, _ in segment.page_keys}
            for origin in origins:
                moved |= self._move_records(segment, Series(segment.collection_id, origin), locations, is_quarantined)
            if is_quarantined:
                self.corrupt_record_count += len(moved)
        return moved

    def drop_records(
        self, series: Series, numbers: BitMap, directories: Sequence[DataDirectory]
    ) -> tuple[BitMap, list[Segment]]:
        """Remove the copies in `directories` that no write protects. Returns their numbers and their segments."""
        with self._change_lock:
            with self._lock:
                index = self._get_index(series)
                numbers = index.select_stored(numbers) - index.claimed
                self._expire_repeats()
                for (_, repeated_series), (_, repeated_numbers) in self._repeats.items():
                    if repeated_series == series:
                        numbers -= repeated_numbers
                if not numbers:
                    return numbers, []
                locations = index.get_locations(numbers)
                segments = [self._segments[segment_id] for segment_id in np.unique(locations["segment_id"]).tolist()]
                segments = [segment for segment in segments if segment.directory in directories]
                segment_ids = [segment.segment_id for segment in segments]
                numbers = get_numbers(locations.compress(np.isin(locations["segment_id"], segment_ids)))
                self._note_drops(index.remove_records(numbers))
                for segment in self._collections[series.collection_id].segments.values():
                    for page_key in [key for key in segment.duplicates if key[0] == series.origin]:
                        is_dropped = np.isin(segment.duplicates[page_key]["number"], numbers.to_array())
                        self._note_drops(_take_duplicates(segment, page_key, is_dropped))
                        segments.append(segment)
                self._prune_collection(self._collections[series.collection_id], series.origin)
            self._report_change(series, numbers.copy(), False)
        return numbers, segments

    def remove_collection(self, collection_id: int) -> list[Segment]:
        """Return the segments whose files the caller must delete."""
        with self._change_lock, self._lock:
            collection = self._collections.pop(collection_id, None)
            if collection is None:
                return []
            collection.is_deleted = True
            segments = list(collection.segments.values())
            for segment in segments:
                self._remove_segment(collection, segment)
            return segments

    def fail_directory(self, directory: DataDirectory, error: OSError) -> None:
        """Stop writing to `directory` until the next start. Its records count again once a read has verified them."""
        with self._change_lock:
            if directory.problem is not None:
                return
            directory.stop_writes(error)
            for segment in self.get_segments():
                if segment.directory is directory:
                    for series, locations in self.get_segment_locations(segment).items():
                        self._move_records(segment, series, locations, is_quarantined=True)

    def _get_or_create_collection(self, collection_id: int) -> Collection:
        if collection_id not in self._collections:
            self._collections[collection_id] = Collection(collection_id)
        return self._collections[collection_id]

    def _get_index(self, series: Series) -> SeriesIndex:
        """Return the index of `series`, or an empty one that is not in the catalog."""
        collection = self._collections.get(series.collection_id)
        return (collection.indexes.get(series.origin) if collection else None) or SeriesIndex()

    def _select_indexes(self, collection_id: int, origin: int | None) -> list[SeriesIndex]:
        if origin is not None:
            return [self._get_index(Series(collection_id, origin))]
        indexes = self._collections[collection_id].indexes if collection_id in self._collections else {}
        return [index for origin, index in indexes.items() if Series(collection_id, origin).holds_frames]

    def _move_records(self, segment: Segment, series: Series, locations: RecordArray, is_quarantined: bool) -> BitMap:
        with self._lock:
            index = self._get_index(series)
            numbers = get_numbers(locations) & (index.numbers if is_quarantined else index.quarantined)
            if numbers:
                numbers &= get_numbers(locations.compress(_is_current(index, locations)))
                index.numbers ^= numbers
                index.quarantined ^= numbers
                self._suspect_series.add(series)
                segment.may_have_quarantined = segment.is_dirty = True
        self._report_change(series, numbers.copy(), not is_quarantined)
        return numbers

    def _note_drops(self, locations: RecordArray) -> None:
        for segment_id in np.unique(locations["segment_id"]).tolist():
            segment = self._segments[segment_id]
            segment.unsaved_drops += get_copy_keys(locations.compress(locations["segment_id"] == segment_id)).tobytes()
            segment.has_drops = segment.is_dirty = True

    def _expire_repeats(self) -> None:
        cutoff_time = time.monotonic() - REPEAT_PROTECTION_SECONDS
        while self._syncs and self._syncs[0][0] <= cutoff_time:
            _, self._repeat_horizon = self._syncs.popleft()
        while self._repeats and next(iter(self._repeats.values()))[0] <= min(cutoff_time, self._repeat_horizon):
            self._repeats.popitem(last=False)

    def _remove_segment(self, collection: Collection, segment: Segment) -> None:
        del self._segments[segment.segment_id], collection.segments[segment.segment_id]
        segment.resize(0, 0)

    def _prune_collection(self, collection: Collection, origin: int | None = None) -> None:
        if origin is not None and collection.indexes[origin].is_empty:
            del collection.indexes[origin]
        if not collection.indexes and not collection.segments and not collection.is_deleted:
            del self._collections[collection.collection_id]

    def _report_change(self, series: Series, numbers: BitMap, is_added: bool) -> None:
        try:
            if numbers:
                self._on_change(series, numbers, is_added)
        except Exception:  # The change has happened, and the calling thread must still complete its appends.
            logger.exception("on_change raised")


def _add_page_keys(segment: Segment, origin: int, numbers: BitMap) -> None:
    segment.page_keys.update([(origin, page_number) for page_number in get_page_numbers(numbers)])


def _view_rows(locations: RecordArray) -> RecordArray:
    return view_table(pack_table(locations))


def _take_duplicates(segment: Segment, page_key: tuple[int, int], is_taken: Mask) -> RecordArray:
    duplicates = segment.duplicates[page_key]
    if is_taken.all():
        del segment.duplicates[page_key]
    else:
        segment.duplicates[page_key] = duplicates.compress(~is_taken)
    return duplicates.compress(is_taken)


def _is_current(index: SeriesIndex, locations: RecordArray) -> Mask:
    """Return for each of `locations` whether it is the copy that `index` refers to."""
    current = index.get_locations(index.select_stored(get_numbers(locations)))
    if not len(current):
        return np.zeros(len(locations), np.bool_)
    is_current: Mask = current.take(current["number"].searchsorted(locations["number"]), mode="clip") == locations
    return is_current


def require_writable(collection: Collection, directory: DataDirectory) -> None:
    if collection.is_deleted:
        raise StorageError(f"collection {collection.collection_id} was deleted")
    if directory.problem is not None:
        raise StorageError(directory.problem)
