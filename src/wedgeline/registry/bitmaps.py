"""Bitmap algebra whose Python cost does not depend on the number of frames."""

import array
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap, BitMap64

from wedgeline.protocol.placement import Partition

_Key = TypeVar("_Key")

CONTAINER_BITS = 16  # The numbers of one roaring container differ only in this many low bits.
RUN_COOKIE = 12347  # This value starts a serialized bitmap that has run containers.
MIN_OFFSET_CONTAINER_COUNT = 4  # A serialized bitmap with fewer containers has no table of offsets.
MIN_WINDOW_SIZE = 1 << 12  # Ranges are listed in windows of numbers, which double in size.
MAX_WINDOW_SIZE = 1 << 22
MAX_ADDED_RANGE_COUNT = 256  # Up to this many ranges are added one by one, which costs less than their serialization.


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
    return np.frombuffer(numbers.to_array(), np.uint32).astype(np.int64)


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


def find_container_stop(bitmaps: Sequence[BitMap], first: int, limit: int) -> tuple[int, int]:
    """Return the number below which `bitmaps` have about `limit` containers from `first` on, and that count."""
    stop, container_count = first, 0
    while container_count < limit:
        keys = [each.next_set_bit(stop) >> CONTAINER_BITS for each in bitmaps if each and stop <= each.max()]
        if not keys:
            break
        stop = (min(keys) + 1) << CONTAINER_BITS
        container_count += keys.count(min(keys))
    return stop, container_count


def take_containers(numbers: BitMap, limit: int) -> tuple[BitMap, int]:
    """Remove the lowest `limit` containers from `numbers`. Return their numbers, and how many there were."""
    stop, container_count = find_container_stop([numbers], 0, limit)
    if not numbers:
        return BitMap(), 0
    taken = numbers.copy() if stop > numbers.max() else numbers & create_range(numbers.min(), stop)
    numbers.remove_range(0, stop)
    return taken, container_count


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


def iter_intervals(numbers: BitMap, first: int = 0) -> Iterator[tuple[int, int]]:
    """Yield the first and the last number of each maximal range from `first` on. The cost follows what is consumed."""
    window_size, open_start = MIN_WINDOW_SIZE, None
    while numbers and first <= numbers.max():
        start = numbers.next_set_bit(first)
        first, window_size = start + window_size, min(2 * window_size, MAX_WINDOW_SIZE)
        for range_start, last in zip(*find_range_bounds(numbers & create_range(start, first)), strict=True):
            open_start = range_start if open_start is None else open_start
            if last + 1 < first or first not in numbers:
                yield open_start, last
                open_start = None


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
    """Return the union of the half-open ranges, which ascend and do not touch. Empty ones are ignored."""
    is_nonempty = starts < stops
    starts, stops = starts[is_nonempty], stops[is_nonempty]
    if len(starts) > MAX_ADDED_RANGE_COUNT:
        numbers = BitMap.deserialize(_serialize_ranges(starts, stops))
        numbers.run_optimize()
        return numbers
    numbers = BitMap()
    for start, stop in zip(starts.tolist(), stops.tolist(), strict=True):
        numbers.add_range(start, stop)
    return numbers


def _serialize_ranges(starts: NDArray[np.int64], stops: NDArray[np.int64]) -> bytes:
    """Return the ranges in roaring's portable format, because pyroaring has no call that adds many ranges."""
    bounds = np.arange((starts[0] >> CONTAINER_BITS) + 1, (stops[-1] >> CONTAINER_BITS) + 1) << CONTAINER_BITS
    range_indexes = np.searchsorted(starts, bounds) - 1
    is_split = stops[range_indexes] > bounds
    starts = np.insert(starts, range_indexes[is_split] + 1, bounds[is_split])
    lengths = np.insert(stops, range_indexes[is_split], bounds[is_split]) - starts
    first_indexes = np.unique(np.append(0, np.searchsorted(starts, bounds[bounds <= starts[-1]])))
    container_count, run_counts = len(first_indexes), np.diff(first_indexes, append=len(starts))
    descriptions = [starts[first_indexes] >> CONTAINER_BITS, np.add.reduceat(lengths, first_indexes) - 1]
    header = np.array([RUN_COOKIE, container_count - 1], "<u2").tobytes()
    header += np.packbits(np.ones(container_count, bool), bitorder="little").tobytes()
    header += np.stack(descriptions, axis=1).astype("<u2").tobytes()
    if container_count >= MIN_OFFSET_CONTAINER_COUNT:
        offsets = len(header) + 4 * container_count + 4 * first_indexes + 2 * np.arange(container_count)
        header += offsets.astype("<u4").tobytes()
    runs = np.stack([starts.astype("<u2"), (lengths - 1).astype("<u2")], axis=1)
    return header + np.insert(runs.ravel(), 2 * first_indexes, run_counts).tobytes()


def find_overlapping_blocks(numbers: BitMap, block_size: int) -> BitMap:
    """Return `number // block_size` for each of `numbers`."""
    if not numbers or block_size == 1:
        return numbers.copy()
    start, stop = numbers.min() // block_size, numbers.max() // block_size + 1
    absent_numbers = create_range(start * block_size, stop * block_size) - numbers
    return create_range(start, stop) - find_full_blocks(absent_numbers, block_size)


def expand_blocks(indexes: BitMap, block_size: int) -> BitMap:
    """Return every number of the blocks `indexes`."""
    if not indexes or block_size == 1:
        return indexes.copy()
    if indexes.max() - indexes.min() < len(indexes):
        return create_range(indexes.min() * block_size, (indexes.max() + 1) * block_size)
    firsts, lasts = map(convert_to_array, find_range_bounds(indexes))
    return _create_ranges(firsts * block_size, (lasts + 1) * block_size)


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
