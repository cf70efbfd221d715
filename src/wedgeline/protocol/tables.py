"""Record tables as NumPy arrays, so that Python works for each batch and not for each record."""

from array import array
from collections.abc import Iterator
from typing import cast

import numpy as np
import numpy.typing as npt
from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.protocol.records import ROW_FIELDS, Payload, compute_checksum, validate_table

ROW_DTYPE = np.dtype(ROW_FIELDS)
# One copy of a record in a segment file. `offset` is that of its payload, and `sequence` rises with each append.
STORED_RECORD_DTYPE = np.dtype(
    [
        ("origin", "<u8"),
        *ROW_FIELDS,
        ("sequence", "<u8"),
        ("is_quarantined", "?"),
        ("segment_nonce", "<u8"),
        ("offset", "<u4"),
    ]
)
COPY_KEY_SIZE = 8

RecordArray = npt.NDArray[np.void]
IndexArray = npt.NDArray[np.int64]
Mask = npt.NDArray[np.bool_]


def view_table(table: bytes) -> RecordArray:
    validate_table(table)
    return np.frombuffer(table, ROW_DTYPE)


def view_stored_records(table: bytes) -> RecordArray:
    if len(table) % STORED_RECORD_DTYPE.itemsize:
        raise ProtocolError(
            f"a table of stored records has {len(table)} bytes, expected a multiple of {STORED_RECORD_DTYPE.itemsize}"
        )
    return np.frombuffer(table, STORED_RECORD_DTYPE)


def get_copy_keys(records: RecordArray) -> npt.NDArray[np.uint64]:
    """Return what identifies each copy within its segment: a u32 number and a u32 payload offset."""
    return np.column_stack([records["number"], records["offset"]]).view("<u8").ravel()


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
