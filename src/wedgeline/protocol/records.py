"""The address and checksum of stored data.

Frames and objects (results, attachments, packed runs) are all records. A record's address is
(collection_id, origin, number), and one address never has two contents:

| Record | collection_id            | origin                    | number                |
|--------|--------------------------|---------------------------|-----------------------|
| frame  | the run's `frame_set_id` | id of the sender session  | frame number          |
| object | `run_id`, `frame_set_id` | high 32 bits of object id | low 32 bits of the id |

The registry draws every id (run, frame set, session, token, object) from one sequence, `epoch << 32 | counter`,
with epochs from 1. A frame's origin is therefore at least 2**32, and an object's origin is below that.
A result's object id is the token of its lease.

No id has the epoch 0, so the origin `DESCRIPTOR_ORIGIN` marks a run's descriptor. Its number is 0 if the creator of the
run has stored it, and otherwise the epoch of the coordinator that has.

Because an address fixes the content, a bitmap of numbers per (collection_id, origin) is an exact inventory.
"""

import itertools
import struct
from collections.abc import Iterable, Iterator
from typing import Annotated, NamedTuple

import msgspec
import xxhash
from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import ProtocolError

START_ATTACHMENT = "start.cbor"
CALIBRATION_ATTACHMENT = "jungfrau.calibration"  # With it, workers convert raw JUNGFRAU values to photon counts.
CALIBRATION_RUN_PREFIX = "calibration-"  # The name of the run that holds the calibration of a scan starts with this.
ID_COUNTER_BITS = 32
DESCRIPTOR_ORIGIN = 0

Identifier = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
Count = Identifier
Payload = bytes | bytearray | memoryview

compute_checksum = xxhash.xxh3_64_intdigest

# A row of a record table holds number, size and checksum. Tables are sent as bytes, so that NumPy can read them whole.
ROW = struct.Struct("<IIQ")
ROW_FIELDS = [("number", "<u4"), ("size", "<u4"), ("checksum", "<u8")]
Row = tuple[int, int, int]


def pack_rows(rows: Iterable[Row]) -> bytes:
    return b"".join(itertools.starmap(ROW.pack, rows))


def validate_table(table: bytes) -> None:
    if len(table) % ROW.size:
        raise ProtocolError(f"a record table of {len(table)} bytes is not a multiple of {ROW.size} bytes")


def unpack_rows(table: bytes) -> list[Row]:
    validate_table(table)
    return list(ROW.iter_unpack(table))


class Series(NamedTuple):
    """The records of one origin in one collection."""

    collection_id: Identifier
    origin: Identifier

    @property
    def holds_frames(self) -> bool:
        return self.origin >> ID_COUNTER_BITS > 0


def split_object_id(object_id: int) -> tuple[int, int]:
    """Return (origin, number)."""
    return divmod(object_id, 1 << ID_COUNTER_BITS)


class ObjectPointer(msgspec.Struct, frozen=True, array_like=True):
    collection_id: Identifier
    object_id: Identifier
    size: Count
    checksum: Annotated[bytes, msgspec.Meta(min_length=8, max_length=8)]  # The checksum is little-endian.

    @classmethod
    def create(cls, collection_id: int, object_id: int, payload: Payload) -> "ObjectPointer":
        return cls(collection_id, object_id, len(payload), compute_checksum(payload).to_bytes(8, "little"))

    def matches_payload(self, payload: Payload) -> bool:
        return len(payload) == self.size and compute_checksum(payload).to_bytes(8, "little") == self.checksum

    @property
    def series(self) -> Series:
        return Series(self.collection_id, split_object_id(self.object_id)[0])

    @property
    def row(self) -> Row:
        return split_object_id(self.object_id)[1], self.size, int.from_bytes(self.checksum, "little")


class RecordSet(msgspec.Struct, frozen=True, array_like=True):
    """Record numbers of one series, as a serialized roaring bitmap."""

    series: Series
    bitmap: bytes

    @classmethod
    def create(cls, series: Series, numbers: AbstractBitMap) -> "RecordSet":
        return cls(series, numbers.serialize())

    def decode_numbers(self) -> BitMap:
        return decode_bitmap(self.bitmap)


class RecordTable(msgspec.Struct, frozen=True, array_like=True):
    series: Series
    table: bytes


def decode_bitmap(data: bytes) -> BitMap:
    try:
        return BitMap.deserialize(data)
    except (ValueError, IndexError) as error:
        raise ProtocolError(f"invalid roaring bitmap of {len(data)} bytes: {error}") from None


def decode_optional_bitmap(data: bytes | None) -> BitMap:
    return BitMap() if data is None else decode_bitmap(data)


def count_overlaps(groups: Iterable[BitMap], limit: int = 2) -> list[BitMap]:
    """Return the numbers that are in at least 1, 2, ... `limit` of `groups`."""
    levels = [BitMap() for _ in range(limit)]
    for group_count, numbers in enumerate(groups):
        for level in range(min(group_count, limit - 1), 0, -1):
            levels[level] |= levels[level - 1] & numbers
        levels[0] |= numbers
    return levels


def iter_ranges(numbers: AbstractBitMap) -> Iterator[range]:
    """Yield the maximal ranges of consecutive numbers, at a Python cost per range and not per number."""
    for first, last in zip(numbers - numbers.shift(1), numbers - numbers.shift(-1), strict=True):
        yield range(first, last + 1)


def find_wedges(frames: AbstractBitMap, wedge_size: int) -> BitMap:
    """Return the index of each wedge that has one of `frames`, at a Python cost per range of wedges."""
    wedge_indexes, lasts = BitMap(), frames - frames.shift(-1)
    next_frame = 0
    while frames and next_frame <= frames.max():
        first = frames.next_set_bit(next_frame)
        stop_index = lasts.next_set_bit(first) // wedge_size + 1
        wedge_indexes.add_range(first // wedge_size, stop_index)
        next_frame = stop_index * wedge_size
    return wedge_indexes


def format_ranges(ranges: Iterable[range], limit: int = 10) -> str:
    parts: list[str] = []
    for numbers in ranges:
        if len(parts) == limit:
            return ", ".join([*parts, "..."])
        parts.append(str(numbers[0]) if len(numbers) == 1 else f"{numbers[0]}-{numbers[-1]}")
    return ", ".join(parts)


def format_numbers(numbers: Iterable[int]) -> str:
    return format_ranges(iter_ranges(numbers if isinstance(numbers, AbstractBitMap) else BitMap(numbers)))
