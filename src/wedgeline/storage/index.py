"""The in-memory index of one series: 24 bytes per record, in sorted pages. Not thread-safe.

A page covers a fixed range of record numbers, so an insertion moves a bounded number of bytes.
An empty page is deleted.
"""

import itertools
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator

import numpy as np
import numpy.typing as npt
from pyroaring import BitMap

from wedgeline.protocol.columns import list_numbers, list_sizes
from wedgeline.protocol.records import ROW, ROW_FIELDS
from wedgeline.protocol.tables import IndexArray, RecordArray, get_numbers, get_offsets
from wedgeline.storage.layout import Extent, SegmentIndex

# A table row, the record's segment, and the offset of its payload in the segment file.
LOCATION_DTYPE = np.dtype([*ROW_FIELDS, ("segment_id", "<u4"), ("offset", "<u4")])

_PAGE_BITS = 14
_LOCATION_SIZE = LOCATION_DTYPE.itemsize
_ROW_BYTES_DTYPE = np.dtype({"names": ["row"], "formats": [f"V{ROW.size}"], "itemsize": _LOCATION_SIZE})


def create_locations(rows: RecordArray, segment_id: int, offsets: IndexArray) -> RecordArray:
    locations = np.empty(len(rows), LOCATION_DTYPE)
    locations.view(_ROW_BYTES_DTYPE)["row"] = rows.view(_ROW_BYTES_DTYPE["row"])
    locations["segment_id"] = segment_id
    locations["offset"] = offsets
    return locations


def pack_locations(segment_id: int, extent: Extent) -> bytes:
    """Return the bytes of the extent's locations, without a NumPy call."""
    rows, count = array("I", extent.table), len(extent.table) // ROW.size
    words = array("I", [segment_id]) * (6 * count)
    for column in range(4):
        words[column::6] = rows[column::4]
    words[5::6] = array("I", list(itertools.accumulate(list_sizes(extent.table)[:-1], initial=extent.payload_offset)))
    return words.tobytes()


def join_locations(parts: Iterable[RecordArray]) -> RecordArray:
    return np.frombuffer(b"".join([part.tobytes() for part in parts]), LOCATION_DTYPE)


def pack_table(locations: RecordArray) -> bytes:
    return locations.view(_ROW_BYTES_DTYPE)["row"].tobytes()


def get_page_numbers(numbers: BitMap) -> Iterator[int]:
    start = 0
    while numbers and start <= numbers.max():
        page_number = numbers.next_set_bit(start) >> _PAGE_BITS
        yield page_number
        start = page_number + 1 << _PAGE_BITS


def split_at_changes(keys: npt.NDArray[np.integer]) -> Iterator[slice]:
    """Yield the maximal slices of equal `keys`."""
    starts = ((keys[1:] != keys[:-1]).nonzero()[0] + 1).tolist()
    return itertools.starmap(slice, itertools.pairwise([0, *starts, len(keys)] if len(keys) else []))


def expand_segment_index(segment_id: int, index: SegmentIndex) -> Iterator[tuple[int, RecordArray, IndexArray]]:
    """Yield (origin, locations, sequences) for each page that holds records of a recovered segment."""
    extents, rows = index
    counts = extents["record_count"].astype(np.int64)
    starts = get_offsets(rows)
    offsets = starts + np.repeat(extents["payload_offset"] - starts[np.cumsum(counts) - counts], counts)
    locations = create_locations(rows, segment_id, offsets)
    sequences = np.repeat(extents["sequence"].astype(np.int64), counts)
    origins, origin_indexes = np.unique(extents["origin"], return_inverse=True)
    keys = np.repeat(origin_indexes << 32, counts) | (rows["number"] >> _PAGE_BITS)
    order = np.argsort(keys, kind="stable")
    for part in split_at_changes(keys[order]):
        yield int(origins[keys[order[part.start]] >> 32]), locations.take(order[part]), sequences[order[part]]


class SeriesIndex:
    """Each record of the pages is in exactly one of `numbers` and `quarantined`."""

    def __init__(self) -> None:
        self.numbers = BitMap()  # The inventory.
        self.quarantined = BitMap()
        self.claimed = BitMap()  # The writes in progress have claimed these numbers.
        self._pages: dict[int, bytearray] = {}  # A NumPy view of a page blocks its resizing, so none is returned.

    @property
    def is_empty(self) -> bool:
        return not self._pages and not self.claimed

    def select_stored(self, numbers: BitMap) -> BitMap:
        return (numbers & self.numbers) | (numbers & self.quarantined)

    def get_locations(self, numbers: BitMap) -> RecordArray:
        """Return the locations of `numbers`, which must all be stored, in ascending order."""
        keys = numbers.to_array()
        parts: list[bytes | bytearray] = []
        start = 0
        while start < len(keys):
            page_number = keys[start] >> _PAGE_BITS
            page, stop = self._pages[page_number], bisect_left(keys, page_number + 1 << _PAGE_BITS)
            first, last = _find_position(page, keys[start]), _find_position(page, keys[stop - 1])
            parts.append(page[first * _LOCATION_SIZE : (last + 1) * _LOCATION_SIZE])
            if last + 1 - first != stop - start:  # Other records lie in between.
                locations = np.frombuffer(parts[-1], LOCATION_DTYPE)
                parts[-1] = locations.take(locations["number"].searchsorted(keys[start:stop])).tobytes()
            start = stop
        return np.frombuffer(b"".join(parts), LOCATION_DTYPE)

    def get_segment_locations(self, segment_id: int, page_number: int) -> RecordArray:
        locations = np.frombuffer(self._pages.get(page_number, b""), LOCATION_DTYPE)
        return locations.compress(locations["segment_id"] == segment_id)

    def add_extent(self, numbers: BitMap, segment_id: int, extent: Extent) -> None:
        """Insert the records of `extent`, which are `numbers`. None of them may be stored."""
        packed, first, last = pack_locations(segment_id, extent), numbers.min(), numbers.max()
        page = self._pages.setdefault(first >> _PAGE_BITS, bytearray())
        position = _find_position(page, first)
        fits_between_neighbors = first >> _PAGE_BITS == last >> _PAGE_BITS and position == _find_position(page, last)
        if fits_between_neighbors and numbers.to_array() == list_numbers(extent.table):
            page[position * _LOCATION_SIZE : position * _LOCATION_SIZE] = packed
            self.numbers |= numbers
        else:
            self.add_records(numbers, np.frombuffer(packed, LOCATION_DTYPE))

    def add_records(self, numbers: BitMap, locations: RecordArray) -> None:
        """Insert the `locations` of `numbers`, none of which may be stored."""
        locations = locations.take(locations["number"].argsort(kind="stable"))
        for part in split_at_changes(locations["number"] >> _PAGE_BITS):
            added = locations[part]
            first, last = int(added["number"][0]), int(added["number"][-1])
            page = self._pages.setdefault(first >> _PAGE_BITS, bytearray())
            overlap = slice(_find_position(page, first) * _LOCATION_SIZE, _find_position(page, last) * _LOCATION_SIZE)
            if overlap.start < overlap.stop:
                added = np.frombuffer(page[overlap] + added.tobytes(), LOCATION_DTYPE)
                added = added.take(added["number"].argsort(kind="stable"))
            page[overlap] = added.tobytes()
        self.numbers |= numbers

    def remove_records(self, numbers: BitMap) -> RecordArray:
        """Remove `numbers`, which must all be stored, and return their locations."""
        removed = self.get_locations(numbers)
        for part in split_at_changes(removed["number"] >> _PAGE_BITS):
            page_number = int(removed["number"][part.start]) >> _PAGE_BITS
            locations = np.frombuffer(self._pages.pop(page_number), LOCATION_DTYPE)
            if len(locations) > part.stop - part.start:
                is_kept = np.isin(locations["number"], removed["number"][part], invert=True)
                self._pages[page_number] = bytearray(locations.compress(is_kept).tobytes())
        self.numbers -= numbers
        self.quarantined -= numbers
        return removed

    def load_page(self, locations: RecordArray, sequences: IndexArray) -> RecordArray:
        """Fill an empty page with the copy of each record that has the highest sequence. Returns the other copies.

        A negative sequence marks a quarantined copy.
        """
        order = locations["number"].argsort(kind="stable")
        is_newest = np.append(np.diff(locations["number"][order]) != 0, True)
        if not is_newest.all():
            order = np.lexsort((sequences, locations["number"]))
        newest = locations.take(order[is_newest])
        self._pages[int(newest["number"][0]) >> _PAGE_BITS] = bytearray(newest.tobytes())
        quarantined = get_numbers(newest.compress(sequences[order[is_newest]] < 0))
        self.quarantined |= quarantined
        self.numbers |= get_numbers(newest) - quarantined
        older: RecordArray = locations.take(order[~is_newest])
        return older


def _find_position(page: bytearray, number: int) -> int:
    return bisect_left(memoryview(page).cast("I")[:: _LOCATION_SIZE // 4], number)
