"""Record tables by column, so that Python works for each batch and not for each record.

The write path uses the functions that take `bytes`. After a large frame has passed through the CPU's caches, a NumPy
call on one row costs many times as much, and some release the GIL. See journal/receiver-copy-path.md.
"""

import itertools
from array import array
from collections.abc import Iterator
from typing import TypeVar, cast

import numpy as np
import numpy.typing as npt
from pyroaring import BitMap

from wedgeline.protocol.records import ROW_FIELDS, Payload, compute_checksum, validate_table

ROW_DTYPE = np.dtype(ROW_FIELDS)

RecordArray = npt.NDArray[np.void]
IndexArray = npt.NDArray[np.int64]
Mask = npt.NDArray[np.bool_]
_Buffer = TypeVar("_Buffer", bytes, memoryview)


def list_numbers(table: bytes) -> "array[int]":
    return array("I", table)[0::4]


def list_sizes(table: bytes) -> "array[int]":
    return array("I", table)[1::4]


def list_checksums(table: bytes) -> "array[int]":
    return array("Q", table)[1::2]


def split_payloads(table: bytes, buffer: _Buffer) -> Iterator[_Buffer]:
    """Yield the payloads of `table`, which are concatenated in `buffer`."""
    ends: list[int] = list(itertools.accumulate(list_sizes(table)))
    return cast("Iterator[_Buffer]", map(buffer.__getitem__, map(slice, [0, *ends], ends)))


def view_table(table: bytes) -> RecordArray:
    validate_table(table)
    return np.frombuffer(table, ROW_DTYPE)


def get_numbers(rows: RecordArray) -> BitMap:
    return BitMap(array("I", rows["number"].tobytes()))


def get_offsets(rows: RecordArray) -> IndexArray:
    """Return where each payload starts, if the payloads are concatenated in the order of `rows`."""
    offsets: IndexArray = rows["size"].cumsum(dtype=np.int64) - rows["size"]
    return offsets


def verify_payloads(rows: RecordArray, buffer: Payload, offsets: IndexArray) -> Mask:
    """Return for each row whether the bytes of `buffer` at its offset match its checksum."""
    slices = map(slice, offsets.tolist(), (offsets + rows["size"]).tolist())
    payloads = cast("Iterator[Payload]", map(buffer.__getitem__, slices))
    checksums = np.fromiter(map(compute_checksum, payloads), np.uint64, len(rows))
    is_valid: Mask = checksums == rows["checksum"]
    return is_valid
