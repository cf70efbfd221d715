"""An image as a CBOR item: a multi-dimensional typed array (RFC 8746), whose bytes can be compressed."""

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeGuard

import numpy as np
from cbor2 import CBORTag

from wedgeline.errors import ProtocolError
from wedgeline.formats.cbor import Tag
from wedgeline.formats.compression import CHUNK_HEADER, Compression, decompress_chunk, validate_chunk

if TYPE_CHECKING:
    from numpy.typing import NDArray

MAX_ARRAY_SIZE = 1 << 30  # Bytes after decompression.
MAX_MODULE_COUNT = 1024
ARRAY_TAG = 40
COMPRESSION_TAG = 56500
_DTYPE_NAMES = {64: "u1", 69: "u2", 70: "u4", 71: "u8", 72: "i1", 77: "i2", 78: "i4", 79: "i8"}
_DTYPE_NAMES |= {84: "f2", 85: "f4", 86: "f8"}
DTYPES: dict[int, np.dtype[Any]] = {tag: np.dtype(f"<{name}") for tag, name in _DTYPE_NAMES.items()}
TYPE_TAGS = {dtype: tag for tag, dtype in DTYPES.items()}


@dataclass(frozen=True)
class PixelData:
    """One array. `chunk` is a view of the message, and is a valid HDF5 chunk for `get_filter(compression)`."""

    shape: tuple[int, ...]  # Rows and columns; or modules, rows and columns.
    dtype: np.dtype[Any]
    compression: Compression | None
    chunk: memoryview

    def to_array(self) -> "NDArray[Any]":
        """Return the pixels as a new, writable array."""
        if self.compression is None:
            return np.frombuffer(self.chunk, self.dtype).reshape(self.shape).copy()
        return decompress_chunk(self.chunk, self.compression, self.shape, self.dtype)

    def view_pixels(self, buffer: "NDArray[Any]") -> "NDArray[Any]":
        """Return the pixels without allocating them: in `buffer`, or as a view of the message if it is uncompressed."""
        if self.compression is None:
            return np.frombuffer(self.chunk, self.dtype).reshape(self.shape)
        return decompress_chunk(self.chunk, self.compression, self.shape, self.dtype, buffer)

    def validate_chunk(self) -> None:
        """Raise `ProtocolError` exactly if `to_array` would, at a fraction of its cost."""
        if self.compression is not None:
            validate_chunk(self.chunk, self.compression, self.dtype)


def is_unsigned(item: object) -> TypeGuard[int]:
    return type(item) is int and item >= 0  # `isinstance` would accept a boolean.


def create_array_item(
    shape: tuple[int, ...], dtype: np.dtype[Any], compression: Compression | None, chunk: bytes
) -> CBORTag:
    """Return the item that `parse_pixel_data` reads. `chunk` is the last part of its encoding."""
    modifier = 0 if compression == "lz4" else dtype.itemsize
    content = chunk if compression is None else CBORTag(COMPRESSION_TAG, [compression, modifier, chunk])
    return CBORTag(ARRAY_TAG, [list(shape), CBORTag(TYPE_TAGS[dtype], content)])


def parse_typed_array(name: str, item: object) -> PixelData:
    """Return a one-dimensional array."""
    if not isinstance(item, Tag) or item.number not in DTYPES:
        raise ProtocolError(f"channel {name!r:.100} is not an array of a supported type")
    dtype = DTYPES[item.number]
    compression: Compression | None
    match item.value:
        case memoryview() as chunk:
            compression, size = None, len(chunk)
        case Tag(56500, ["bslz4" | "bszstd" | "lz4" as compression, modifier, memoryview() as chunk]) if (
            compression == "lz4" or modifier == dtype.itemsize
        ) and len(chunk) >= CHUNK_HEADER.size:
            size = CHUNK_HEADER.unpack_from(chunk)[0]
        case _:
            raise ProtocolError(f"channel {name!r:.100} is not raw, bslz4 or lz4 data, or bszstd data, of type {dtype}")
    if not 0 < size <= MAX_ARRAY_SIZE or size % dtype.itemsize:
        raise ProtocolError(f"channel {name!r:.100} has {size} bytes, expected 1 to {MAX_ARRAY_SIZE} of type {dtype}")
    return PixelData((size // dtype.itemsize,), dtype, compression, chunk)


def parse_pixel_data(name: str, item: object) -> PixelData:
    match item:
        case Tag(40, [list(shape), content]) if len(shape) in (2, 3) and all(map(is_unsigned, shape)):
            elements = parse_typed_array(name, content)
        case _:
            raise ProtocolError(f"channel {name!r:.100} is not a two-dimensional array or a stack of them")
    if elements.shape != (math.prod(shape),):
        raise ProtocolError(f"channel {name!r:.100} has {elements.shape[0]} pixels, expected the shape {shape}")
    if math.prod(shape[:-2]) > MAX_MODULE_COUNT:
        raise ProtocolError(f"channel {name!r:.100} has {shape[0]} modules, expected at most {MAX_MODULE_COUNT}")
    return PixelData(tuple(shape), elements.dtype, elements.compression, elements.chunk)
