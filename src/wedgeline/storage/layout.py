"""The on-disk format, without I/O. docs/disk-format.md describes it.

Every structure is a block: magic, version, a checksum of those two, a checksum of the body, then the body. Both
checksums are salted with the segment's nonce and the block's file offset, so a payload cannot pass for a block. The
first checksum tells a block of an unknown version from a corrupt one.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from wedgeline.errors import ConfigurationError
from wedgeline.protocol.columns import list_sizes
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import ROW, ROW_FIELDS, Payload, Series, compute_checksum
from wedgeline.protocol.tables import RecordArray

FORMAT_VERSION = 1
ALIGNMENT = 4096
MAX_ENTRY_SIZE = 1 << 30  # With the segment size, this keeps every file offset within 32 bits.

ENTRY_MAGIC = b"WLen"
INDEX_MAGIC = b"WLix"
METADATA_MAGIC = b"WLmd"

_BLOCK_PREFIX = struct.Struct("<4sIQQ")  # magic, version, prefix checksum, body checksum
_PREFIX_SALT = struct.Struct("<4sIQ")  # magic, version, offset
_ENTRY_FIELDS = struct.Struct("<QQQII8x")  # collection_id, origin, sequence, synced_offset, record_count
_FOOTER_FIELDS = struct.Struct("<IIQ")  # extent_count, record_count, checksum of the extents and tables
_EXTENT = struct.Struct("<QQII")
_EXTENT_FIELDS = [("origin", "<u8"), ("sequence", "<u8"), ("payload_offset", "<u4"), ("record_count", "<u4")]
_PAYLOAD_ALIGNMENT = 64

BLOCK_PREFIX_SIZE = _BLOCK_PREFIX.size
ENTRY_HEADER_SIZE = BLOCK_PREFIX_SIZE + _ENTRY_FIELDS.size
FOOTER_SIZE = BLOCK_PREFIX_SIZE + _FOOTER_FIELDS.size


class EntryHeader(NamedTuple):
    series: Series
    sequence: int  # Rises with each append to a store. Of two copies of a record, the higher one is indexed.
    synced_offset: int  # The segment was durable up to here before this entry was written.
    table: bytes


class Extent(NamedTuple):
    """Records of one entry whose payloads are adjacent in the file."""

    origin: int
    sequence: int
    payload_offset: int
    table: bytes


class SegmentIndex(NamedTuple):
    extents: RecordArray
    rows: RecordArray


class Footer(NamedTuple):
    extent_count: int
    record_count: int
    checksum: int

    @property
    def index_size(self) -> int:
        return self.extent_count * _EXTENT.size + self.record_count * ROW.size


def align_up(size: int, alignment: int = ALIGNMENT) -> int:
    return -(-size // alignment) * alignment


def get_payload_offset(record_count: int) -> int:
    return align_up(ENTRY_HEADER_SIZE + record_count * ROW.size, _PAYLOAD_ALIGNMENT)


def get_entry_size(record_count: int, payload_size: int) -> int:
    return align_up(get_payload_offset(record_count) + payload_size)


def get_payload_size(table: bytes) -> int:
    return sum(list_sizes(table))


def get_header_ranges(index: SegmentIndex) -> npt.NDArray[np.uint32]:
    """Return the start and the end of the header before each extent."""
    ends = index.extents["payload_offset"].astype(np.int64)
    starts = (ends - ENTRY_HEADER_SIZE - index.extents["record_count"] * ROW.size) // ALIGNMENT * ALIGNMENT
    return np.column_stack([starts, ends]).astype(np.uint32)


def get_extent_index_size(table: bytes) -> int:
    """Return the bytes that an entry with this `table` adds to its segment's index."""
    return _EXTENT.size + len(table)


def _compute_prefix_checksum(magic: bytes, version: int, nonce: int, offset: int) -> int:
    return compute_checksum(_PREFIX_SALT.pack(magic, version, offset), nonce)


def encode_block(magic: bytes, body: bytes, nonce: int, offset: int) -> bytes:
    prefix_checksum = _compute_prefix_checksum(magic, FORMAT_VERSION, nonce, offset)
    return _BLOCK_PREFIX.pack(magic, FORMAT_VERSION, prefix_checksum, compute_checksum(body, prefix_checksum)) + body


def has_valid_prefix(magic: bytes, block: Payload, nonce: int, offset: int) -> bool:
    """Raises ConfigurationError if the prefix is intact and names an unknown version."""
    if len(block) < BLOCK_PREFIX_SIZE:
        return False
    found_magic, version, prefix_checksum, _ = _BLOCK_PREFIX.unpack_from(block)
    if found_magic != magic or prefix_checksum != _compute_prefix_checksum(magic, version, nonce, offset):
        return False
    if version != FORMAT_VERSION:
        raise ConfigurationError(
            f"disk format version is {version}, expected {FORMAT_VERSION}: run the wedgeline release that wrote it"
        )
    return True


def decode_block(magic: bytes, block: Payload, nonce: int, offset: int) -> bytes | None:
    """Return the body, or None if `block` is not exactly one intact block."""
    if not has_valid_prefix(magic, block, nonce, offset):
        return None
    _, _, prefix_checksum, body_checksum = _BLOCK_PREFIX.unpack_from(block)
    body = bytes(block[BLOCK_PREFIX_SIZE:])
    return body if compute_checksum(body, prefix_checksum) == body_checksum else None


def fill_entry(entry: memoryview, header: EntryHeader, payload_size: int, nonce: int, offset: int) -> None:
    """Write every byte of `entry` except the payload."""
    record_count = len(header.table) // ROW.size
    fields = _ENTRY_FIELDS.pack(*header.series, header.sequence, header.synced_offset, record_count)
    payload_offset = get_payload_offset(record_count)
    payload_end = payload_offset + payload_size
    block = encode_block(ENTRY_MAGIC, fields + header.table, nonce, offset)
    entry[:payload_offset] = block.ljust(payload_offset, b"\0")
    entry[payload_end:] = bytes(len(entry) - payload_end)


def get_entry_block_size(data: Payload, nonce: int, offset: int) -> int | None:
    """Return the size of header and table if `data` starts like an entry. The result is not verified yet."""
    if len(data) < ENTRY_HEADER_SIZE or not has_valid_prefix(ENTRY_MAGIC, data, nonce, offset):
        return None
    record_count: int = _ENTRY_FIELDS.unpack_from(data, BLOCK_PREFIX_SIZE)[-1]
    return ENTRY_HEADER_SIZE + record_count * ROW.size if record_count <= MAX_BATCH_RECORD_COUNT else None


def decode_entry_header(block: Payload, nonce: int, offset: int) -> EntryHeader | None:
    body = decode_block(ENTRY_MAGIC, block, nonce, offset)
    if body is None:
        return None
    collection_id, origin, sequence, synced_offset, _ = _ENTRY_FIELDS.unpack_from(body)
    return EntryHeader(Series(collection_id, origin), sequence, synced_offset, body[_ENTRY_FIELDS.size :])


def _pack_extents(extents: Sequence[Extent]) -> tuple[Footer, bytes]:
    tables = b"".join([extent.table for extent in extents])
    data = b"".join([_EXTENT.pack(*extent[:3], len(extent.table) // ROW.size) for extent in extents]) + tables
    return Footer(len(extents), len(tables) // ROW.size, compute_checksum(data)), data


def encode_trailer(extents: Sequence[Extent], nonce: int, offset: int) -> bytes:
    """Return what finalizes a segment whose entries end at `offset`: padding, index and footer."""
    footer, index = _pack_extents(extents)
    size = align_up(len(index) + FOOTER_SIZE)
    block = encode_block(INDEX_MAGIC, _FOOTER_FIELDS.pack(*footer), nonce, offset + size - FOOTER_SIZE)
    return (index + block).rjust(size, b"\0")


def decode_footer(block: Payload, nonce: int, offset: int) -> Footer | None:
    body = decode_block(INDEX_MAGIC, block, nonce, offset)
    return None if body is None else Footer(*_FOOTER_FIELDS.unpack(body))


def decode_index(footer: Footer, data: bytes) -> SegmentIndex | None:
    return _view_index(footer, data) if compute_checksum(data) == footer.checksum else None


def build_index(extents: Sequence[Extent]) -> SegmentIndex:
    return _view_index(*_pack_extents(extents))


def _view_index(footer: Footer, data: bytes) -> SegmentIndex:
    extents = np.frombuffer(data, _EXTENT_FIELDS, footer.extent_count)
    return SegmentIndex(extents, np.frombuffer(data, ROW_FIELDS, footer.record_count, extents.nbytes))
