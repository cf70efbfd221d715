"""A checksum after the end of an HDF5 file, where HDF5 ignores it. It can be verified before HDF5 parses any byte.

The trailer is the bounds of the byte ranges that it covers, as pairs of `BOUND_DTYPE`, and then `FOOTER`. The checksum
is the XXH3-64 of those bounds and those bytes. A wedge file leaves out what the checksums of its frames cover.
"""

import os
import struct
from collections.abc import Iterable
from enum import Enum, auto
from pathlib import Path
from typing import BinaryIO

import xxhash

from wedgeline.formats.read_errors import open_retrying_file

MAGIC = b"WDGLSUM1"
FOOTER = struct.Struct("<QQ8s")  # The size of the bounds in bytes, the checksum, and `MAGIC`.
RANGE_BOUNDS = struct.Struct("<QQ")
READ_SIZE = 1 << 20
MAX_BOUNDS_SIZE = 1 << 28


class ChecksumState(Enum):
    VALID = auto()
    INVALID = auto()
    ABSENT = auto()  # The file does not end in a trailer. It may be truncated.


def append_checksum(target: Path | BinaryIO, omitted_ranges: Iterable[range] = ()) -> None:
    if isinstance(target, Path):
        with target.open("r+b") as file:
            return append_checksum(file, omitted_ranges)
    size, bounds = target.seek(0, os.SEEK_END), [0]
    for omitted in sorted(omitted_ranges, key=lambda omitted: omitted.start):
        if bounds[-1] == omitted.start:
            bounds[-1] = omitted.stop
        else:
            bounds += omitted.start, omitted.stop
    encoded_bounds = struct.pack(f"<{len(bounds) + 1}Q", *bounds, size)
    checksum = _compute_checksum(target, encoded_bounds)
    target.seek(size)
    target.write(encoded_bounds + FOOTER.pack(len(encoded_bounds), checksum, MAGIC))
    return None


def _read_footer(file: BinaryIO) -> tuple[int, int, int, bytes]:
    """Return the offset of `FOOTER`, and its fields."""
    footer_offset = file.seek(max(0, file.seek(0, os.SEEK_END) - FOOTER.size))
    bounds_size, checksum, magic = FOOTER.unpack(file.read(FOOTER.size).ljust(FOOTER.size))
    return footer_offset, bounds_size, checksum, magic


def read_covered_size(file: BinaryIO) -> int:
    """Return the size of the file without its trailer. It can be any number if the trailer is damaged."""
    footer_offset, bounds_size, _, _ = _read_footer(file)
    return footer_offset - bounds_size


def verify_checksum(path: Path) -> ChecksumState:
    with open_retrying_file(path) as file:
        footer_offset, bounds_size, checksum, magic = _read_footer(file)
        if magic != MAGIC:
            return ChecksumState.ABSENT
        if not 0 < bounds_size <= min(footer_offset, MAX_BOUNDS_SIZE) or bounds_size % RANGE_BOUNDS.size:
            return ChecksumState.INVALID
        hdf5_size = file.seek(footer_offset - bounds_size)
        encoded_bounds = file.read(bounds_size)
        bounds = [bound for pair in RANGE_BOUNDS.iter_unpack(encoded_bounds) for bound in pair]
        is_valid = bounds == sorted(bounds) and bounds[-1] == hdf5_size
        is_valid = is_valid and _compute_checksum(file, encoded_bounds) == checksum
    return ChecksumState.VALID if is_valid else ChecksumState.INVALID


def _compute_checksum(file: BinaryIO, encoded_bounds: bytes) -> int:
    hasher = xxhash.xxh3_64(encoded_bounds)
    for start, stop in RANGE_BOUNDS.iter_unpack(encoded_bounds):
        file.seek(start)
        for offset in range(start, stop, READ_SIZE):
            hasher.update(file.read(min(READ_SIZE, stop - offset)))
    return hasher.intdigest()
