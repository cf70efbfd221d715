"""Bitmap algebra whose Python cost does not depend on the number of frames."""

import array
from collections.abc import Iterable, Iterator
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap, BitMap64

from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import iter_ranges

_Key = TypeVar("_Key")

MAX_EXPANDED_RANGE_LENGTH = 16  # A longer range is added in one operation, and never becomes an array.


def create_range(start: int, stop: int) -> BitMap:
    numbers = BitMap()
    if start < stop:
        numbers.add_range(start, stop)
    return numbers


def is_ascending(numbers: NDArray[np.integer]) -> bool:
    """Return whether each of `numbers` is above the one before it."""
    return not np.count_nonzero(numbers[1:] <= numbers[:-1])


def convert_to_bitmap(numbers: NDArray[np.integer]) -> BitMap:
    if len(numbers) and int(numbers[-1]) - int(numbers[0]) + 1 == len(numbers) and is_ascending(numbers):
        return create_range(int(numbers[0]), int(numbers[-1]) + 1)  # Nearly every report is one range of frames.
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


def iter_from(numbers: BitMap | BitMap64, first: int = 0) -> Iterator[int]:
    """Yield the `numbers` from `first` on, in ascending order.

    pyroaring 1.2.0 leaks the iterator of `iter_equal_or_larger`, and that of any `BitMap64`, if it yields no number.
    """
    if numbers and first <= numbers.max():
        yield from numbers.iter_equal_or_larger(first)


def list_highest(identifiers: BitMap64, count: int) -> list[int]:
    return list(iter_from(identifiers, identifiers[max(len(identifiers) - count, 0)])) if identifiers and count else []


def find_range_bounds(numbers: BitMap) -> tuple[BitMap, BitMap]:
    """Return the first and the last numbers of the maximal ranges."""
    return numbers - numbers.shift(1), numbers - numbers.shift(-1)


def select_partition(numbers: BitMap, partition: Partition) -> BitMap:
    return select_partitions(numbers, [partition])


def select_partitions(numbers: BitMap, partitions: Iterable[Partition]) -> BitMap:
    """Return the `numbers` in any of `partitions`. Those with the same period share one pass over `numbers`."""
    if not numbers:
        return BitMap()
    # This maps a period to the first repetition of its partitions that can hold one of `numbers`.
    masks: dict[int, BitMap] = {}
    first, stop = numbers.min(), numbers.max() + 1
    for partition in partitions:
        if partition.count == 1:
            return numbers.copy()
        period = partition.count * partition.block_size
        start = first // period * period + partition.index * partition.block_size
        if start < stop:
            masks.setdefault(period, BitMap()).add_range(start, min(start + partition.block_size, stop))
    return compute_union(numbers & _repeat_mask(mask, period, stop) for period, mask in masks.items())


def _repeat_mask(mask: BitMap, period: int, stop: int) -> BitMap:
    while mask.min() + period < stop:
        mask |= mask.shift(period)
        period *= 2
    return mask


def find_occupied_indexes(numbers: BitMap, partition_count: int, block_size: int) -> BitMap:
    """Return the index of each partition with this count and block size that holds one of `numbers`."""
    if partition_count == 1:
        return BitMap([0] if numbers else [])
    indexes = find_overlapping_blocks(numbers, block_size)
    while indexes and indexes.max() >= partition_count:
        offset = max(indexes.max() // partition_count // 2, 1) * partition_count
        indexes = (indexes & create_range(0, offset)) | indexes.shift(-offset)
    return indexes


def find_full_blocks(numbers: BitMap, block_size: int) -> BitMap:
    """Return each index for which `numbers` holds the `block_size` numbers from `index * block_size` on."""
    if numbers and numbers.max() - numbers.min() < len(numbers):  # The numbers form one range, as in nearly every run.
        return create_range(-(-numbers.min() // block_size), (numbers.max() + 1) // block_size)
    starts, length = numbers, 1  # `starts` holds each number that begins `length` consecutive ones.
    while starts and length < block_size:
        step = min(length, block_size - length)
        starts, length = starts & starts.shift(-step), length + step
    if not starts or block_size == 1:
        return starts.copy()
    firsts, lasts = map(convert_to_array, find_range_bounds(starts))
    return _create_ranges(-(-firsts // block_size), lasts // block_size + 1)


def _create_ranges(starts: NDArray[np.int64], stops: NDArray[np.int64]) -> BitMap:
    """Return the union of the half-open ranges. The cost depends on their count, and not on their lengths."""
    is_long = stops - starts > MAX_EXPANDED_RANGE_LENGTH
    lengths = np.where(is_long, 0, stops - starts)
    numbers = convert_to_bitmap(np.repeat(stops - np.cumsum(lengths), lengths) + np.arange(lengths.sum()))
    for start, stop in zip(starts[is_long].tolist(), stops[is_long].tolist(), strict=True):
        numbers.add_range(start, stop)
    return numbers


def find_overlapping_blocks(numbers: BitMap, block_size: int) -> BitMap:
    """Return `number // block_size` for each of `numbers`."""
    if not numbers or block_size == 1:
        return numbers.copy()
    start, stop = numbers.min() // block_size, numbers.max() // block_size + 1
    absent_numbers = create_range(start * block_size, stop * block_size) - numbers
    return create_range(start, stop) - find_full_blocks(absent_numbers, block_size)


def expand_blocks(indexes: BitMap, block_size: int) -> BitMap:
    """Return every number of the blocks `indexes`."""
    numbers = BitMap()
    for index_range in iter_ranges(indexes):
        numbers.add_range(index_range.start * block_size, index_range.stop * block_size)
    return numbers


def add_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    """This and `remove_numbers` keep `bitmaps` free of empty entries."""
    if key not in bitmaps:
        if numbers:
            bitmaps[key] = numbers.copy()
    elif len(numbers) == 1:  # Each result adds one number. A union would rewrite a container of up to 8 KiB.
        bitmaps[key].add(numbers.min())
    else:
        bitmaps[key] |= numbers


def remove_numbers(bitmaps: dict[_Key, BitMap], key: _Key, numbers: BitMap) -> None:
    if key in bitmaps:
        bitmaps[key] -= numbers
        if not bitmaps[key]:
            del bitmaps[key]
