"""Bitmap algebra whose Python cost does not depend on the number of frames."""

import array
from collections.abc import Iterable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import iter_ranges

_Key = TypeVar("_Key")


def create_range(start: int, stop: int) -> BitMap:
    numbers = BitMap()
    if start < stop:
        numbers.add_range(start, stop)
    return numbers


def convert_to_bitmap(numbers: NDArray[np.integer]) -> BitMap:
    bitmap = BitMap(array.array("I", numbers.astype(np.uint32).tobytes()))
    bitmap.run_optimize()
    return bitmap


def convert_to_array(numbers: BitMap) -> NDArray[np.int64]:
    return np.array(numbers.to_array(), dtype=np.int64)


def compute_union(bitmaps: Iterable[BitMap]) -> BitMap:
    union = BitMap()
    for bitmap in bitmaps:
        union |= bitmap
    return union


def serialize_bitmap(numbers: BitMap) -> bytes:
    numbers.run_optimize()
    return numbers.serialize()


def take_lowest(numbers: BitMap, count: int) -> BitMap:
    return numbers.copy() if len(numbers) <= count else numbers & create_range(0, numbers[count])


def find_range_bounds(numbers: BitMap) -> tuple[BitMap, BitMap]:
    """Return the first and the last numbers of the maximal ranges."""
    return numbers - numbers.shift(1), numbers - numbers.shift(-1)


def select_partition(numbers: BitMap, partition: Partition) -> BitMap:
    if partition.count == 1 or not numbers:
        return numbers.copy()
    size = partition.block_size
    return _select_periodic(numbers, partition.count * size, partition.index * size, size)


def find_full_blocks(numbers: BitMap, block_size: int) -> BitMap:
    """Return each index for which `numbers` holds the `block_size` numbers from `index * block_size` on."""
    if numbers and numbers.max() - numbers.min() < len(numbers):  # One range, as in nearly every run.
        return create_range(-(-numbers.min() // block_size), (numbers.max() + 1) // block_size)
    starts, length = numbers, 1  # `starts` holds each number that begins `length` consecutive ones.
    while starts and length < block_size:
        step = min(length, block_size - length)
        starts, length = starts & starts.shift(-step), length + step
    if not starts:
        return BitMap()
    return convert_to_bitmap(convert_to_array(_select_periodic(starts, block_size, 0, 1)) // block_size)


def find_overlapping_blocks(numbers: BitMap, block_size: int) -> BitMap:
    """Return `number // block_size` for each of `numbers`."""
    if not numbers:
        return BitMap()
    start, stop = numbers.min() // block_size, numbers.max() // block_size + 1
    absent_numbers = create_range(start * block_size, stop * block_size) - numbers
    return create_range(start, stop) - find_full_blocks(absent_numbers, block_size)


def expand_blocks(indexes: BitMap, block_size: int) -> BitMap:
    """Return every number of the blocks `indexes`."""
    numbers = BitMap()
    for index_range in iter_ranges(indexes):
        numbers.add_range(index_range.start * block_size, index_range.stop * block_size)
    return numbers


def _select_periodic(numbers: BitMap, period: int, offset: int, length: int) -> BitMap:
    """Return the `numbers` whose remainder modulo `period` is among the `length` values from `offset` on."""
    start, stop = numbers.min() // period * period + offset, numbers.max() + 1
    mask = create_range(start, min(start + length, stop))
    while start + period < stop:
        mask |= mask.shift(period)
        period *= 2
    return numbers & mask


def add_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    """This and `remove_numbers` keep `bitmaps` free of empty entries."""
    if key not in bitmaps:
        if numbers:
            bitmaps[key] = numbers.copy()
    elif len(numbers) == 1:  # As for each result. A union would rewrite a container of up to 8 KiB.
        bitmaps[key].add(numbers.min())
    else:
        bitmaps[key] |= numbers


def remove_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    if key in bitmaps:
        bitmaps[key] -= numbers
        if not bitmaps[key]:
            del bitmaps[key]
