"""Bitmap algebra whose Python cost does not depend on the number of frames."""

import array
from collections.abc import Iterable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.protocol.placement import Partition

_Key = TypeVar("_Key")


def create_range(start: int, stop: int) -> BitMap:
    numbers = BitMap()
    if start < stop:
        numbers.add_range(start, stop)
    return numbers


def convert_to_bitmap(numbers: NDArray[np.integer]) -> BitMap:
    return BitMap(array.array("I", numbers.astype(np.uint32).tobytes()))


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
    period = partition.count * partition.block_size
    start = numbers.min() // period * period + partition.index * partition.block_size
    stop = numbers.max() + 1
    mask = create_range(start, min(start + partition.block_size, stop))
    while start + period < stop:
        mask |= mask.shift(period)
        period *= 2
    return numbers & mask


def add_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    """This and `remove_numbers` keep `bitmaps` free of empty entries."""
    if key in bitmaps:
        bitmaps[key] |= numbers
    elif numbers:
        bitmaps[key] = numbers.copy()


def remove_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    if key in bitmaps:
        bitmaps[key] -= numbers
        if not bitmaps[key]:
            del bitmaps[key]
