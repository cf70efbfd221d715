"""The in-memory index of one series: 24 bytes per record, in sorted pages. Not thread-safe.

A page covers a fixed range of record numbers, so an insertion moves a bounded number of bytes.
"""

import operator
import struct
from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.protocol.records import ROW
from wedgeline.storage.layout import Extent, RecordArray, SegmentIndex

_PAGE_BITS = 14
_SLOT = struct.Struct("<IIIQ")
_SLOT_DTYPE = np.dtype([("segment_id", "<u4"), ("offset", "<u4"), ("size", "<u4"), ("checksum", "<u8")])
_RECOVERED_DTYPE = np.dtype([("number", "<u4"), ("slot", _SLOT_DTYPE), ("sequence", "<u8")])
_RECORD_DTYPE = np.dtype([("origin", "<u8"), ("number", "<u4"), ("slot", _SLOT_DTYPE)])


class Location(NamedTuple):
    segment_id: int
    offset: int  # Of the record's payload in the segment file.
    size: int
    checksum: int
    origin: int


class _Page(NamedTuple):
    numbers: "array[int]"  # Ascending.
    slots: bytearray  # One _SLOT for each number.


class SeriesIndex:
    def __init__(self, origin: int) -> None:
        self.origin = origin
        self.numbers = BitMap()
        self._pages: dict[int, _Page] = {}

    def get_location(self, number: int) -> Location | None:
        page = self._pages.get(number >> _PAGE_BITS)
        if page is None:
            return None
        numbers, slots = page
        index = bisect_left(numbers, number)
        if index == len(numbers) or numbers[index] != number:
            return None
        return Location._make((*_SLOT.unpack_from(slots, index * _SLOT.size), self.origin))

    def add_extent(self, segment_id: int, extent: Extent) -> tuple[BitMap, set[int]]:
        """Insert or replace the extent's records. Returns their numbers and the pages that hold them."""
        numbers, slots = [], []
        offset = extent.payload_offset
        for number, size, checksum in ROW.iter_unpack(extent.table):
            numbers.append(number)
            slots.append(_SLOT.pack(segment_id, offset, size, checksum))
            offset += size
        if self._splice_records(numbers, slots):
            page_numbers = {numbers[0] >> _PAGE_BITS}
        else:
            page_numbers = {number >> _PAGE_BITS for number in numbers}
            for number, slot in zip(numbers, slots, strict=True):
                self._set_slot(number, slot)
        added = BitMap(numbers)
        self.numbers |= added
        return added, page_numbers

    def _get_or_create_page(self, number: int) -> _Page:
        page = self._pages.get(number >> _PAGE_BITS)
        if page is None:
            page = self._pages[number >> _PAGE_BITS] = _Page(array("I"), bytearray())
        return page

    def _splice_records(self, numbers: list[int], slots: list[bytes]) -> bool:
        """Insert in one step if `numbers` ascend and fall between two neighbours in one page."""
        if numbers[0] >> _PAGE_BITS != numbers[-1] >> _PAGE_BITS or not all(map(operator.lt, numbers, numbers[1:])):
            return False
        page = self._get_or_create_page(numbers[0])
        index = bisect_left(page.numbers, numbers[0])
        if index < len(page.numbers) and page.numbers[index] <= numbers[-1]:
            return False
        page.numbers[index:index] = array("I", numbers)
        page.slots[index * _SLOT.size : index * _SLOT.size] = b"".join(slots)
        return True

    def _set_slot(self, number: int, slot: bytes) -> None:
        page = self._get_or_create_page(number)
        index = end = bisect_left(page.numbers, number)
        if index < len(page.numbers) and page.numbers[index] == number:
            end += 1
        else:
            page.numbers.insert(index, number)
        page.slots[index * _SLOT.size : end * _SLOT.size] = slot

    def remove_record(self, number: int) -> None:
        page = self._pages[number >> _PAGE_BITS]
        index = bisect_left(page.numbers, number)
        del page.numbers[index]
        del page.slots[index * _SLOT.size : (index + 1) * _SLOT.size]
        self.numbers.remove(number)

    def remove_segments(self, segment_ids: Collection[int]) -> BitMap:
        """Remove every record in those segments, and return their numbers."""
        removed = BitMap()
        segment_id_array = np.array(list(segment_ids), np.uint32)
        for page_number in self._pages:
            numbers, slots = self._copy_page(page_number)
            is_removed = np.isin(slots["segment_id"], segment_id_array)
            removed.update(array("I", numbers[is_removed].tobytes()))
            self._pages[page_number] = _create_page(numbers[~is_removed], slots[~is_removed])
        self.numbers -= removed
        return removed

    def get_segment_records(self, segment_id: int, page_number: int) -> RecordArray:
        """Return origin, number and slot of the page's records in that segment."""
        numbers, slots = self._copy_page(page_number)
        indices = np.flatnonzero(slots["segment_id"] == segment_id)
        records = np.empty(len(indices), _RECORD_DTYPE)
        records["origin"], records["number"], records["slot"] = self.origin, numbers[indices], slots.take(indices)
        return records

    def _copy_page(self, page_number: int) -> tuple[RecordArray, RecordArray]:
        # A view would prevent the page from being resized for as long as it exists.
        page = self._pages[page_number]
        return np.frombuffer(page.numbers.tobytes(), "<u4"), np.frombuffer(bytes(page.slots), _SLOT_DTYPE)

    def load_page(self, page_number: int, parts: list[bytes]) -> None:
        """Build a page from the output of `split_into_pages`, keeping the newest copy of each record."""
        records = np.frombuffer(b"".join(parts), _RECOVERED_DTYPE)
        order = np.argsort(records["number"], kind="stable")
        numbers = records["number"][order]
        is_last_copy = np.append(numbers[1:] != numbers[:-1], True)
        if not is_last_copy.all():
            order = np.lexsort((records["sequence"], records["number"]))[is_last_copy]
            numbers = numbers[is_last_copy]
        slots = records["slot"].view(f"V{_SLOT.size}").take(order)
        page = self._pages[page_number] = _create_page(numbers, slots)
        self.numbers.update(page.numbers)


def _create_page(numbers: RecordArray, slots: RecordArray) -> _Page:
    return _Page(array("I", numbers.tobytes()), bytearray(slots.tobytes()))


def split_into_pages(segment_id: int, index: SegmentIndex, dropped: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yield (origin, page number, records) for a recovered segment, without the `dropped` (number, offset) pairs."""
    extents, rows = index
    counts = extents["record_count"].astype(np.int64)
    starts = np.cumsum(rows["size"], dtype=np.int64) - rows["size"]
    offsets = starts + np.repeat(extents["payload_offset"] - starts[np.cumsum(counts) - counts], counts)
    records = np.empty(len(rows), _RECOVERED_DTYPE)
    records["number"], records["sequence"] = rows["number"], np.repeat(extents["sequence"], counts)
    slots = records["slot"]
    slots["segment_id"], slots["offset"] = segment_id, offsets
    slots["size"], slots["checksum"] = rows["size"], rows["checksum"]

    origins, origin_indices = np.unique(extents["origin"], return_inverse=True)
    keys = np.repeat(origin_indices << 32, counts) | (rows["number"] >> _PAGE_BITS)
    order = np.argsort(keys, kind="stable")
    if dropped:
        order = order[~np.isin(offsets << 32 | rows["number"], np.frombuffer(dropped, "<i8"))[order]]
    for indices in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
        if len(indices):
            origin_index, page_number = divmod(int(keys[indices[0]]), 1 << 32)
            yield int(origins[origin_index]), page_number, records.take(indices).tobytes()
