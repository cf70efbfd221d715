"""Record tables as NumPy arrays, so that Python works for each batch and not for each record."""

from array import array
from collections.abc import Iterator
from typing import cast

import numpy as np
import numpy.typing as npt
from pyroaring import BitMap

from wedgeline.protocol.records import ROW_FIELDS, Payload, compute_checksum, validate_table

ROW_DTYPE = np.dtype(ROW_FIELDS)

RecordArray = npt.NDArray[np.void]
IndexArray = npt.NDArray[np.int64]
Mask = npt.NDArray[np.bool_]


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
