"""The lossless codecs of detector images. A compressed array is one HDF5 chunk, in the format of its filter.

A chunk is `CHUNK_HEADER`, then each block with its compressed size. Bitshuffle compresses groups of 8 elements, and
appends the remaining elements unchanged.

The codec is the bitshuffle C library in hdf5plugin's wheels, called through its public C API: one call for each image,
without the GIL, into the caller's buffer. journal/decisions/images.md compares the alternatives.
"""

import contextlib
import ctypes
import functools
import struct
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np

from wedgeline.errors import ProtocolError

if TYPE_CHECKING:
    from numpy.typing import NDArray

Compression: TypeAlias = Literal["bslz4", "bszstd", "lz4"]

CHUNK_HEADER = struct.Struct(">QI")  # Uncompressed size and block size, in bytes.
BLOCK_SIZE = 64 << 10  # The size is in bytes. A repeated image must give the same chunk, so this value cannot change.
# Bitshuffle uses blocks of this many bytes, for elements of 1 to 8 bytes, if the header has the block size 0.
DEFAULT_BLOCK_SIZE = 8192
MAX_BLOCK_SIZE = 2**31 - 1
_BLOCK_HEADER = struct.Struct(">I")  # Compressed size of the block.
_MAX_BLOCK_OVERHEAD = _BLOCK_HEADER.size + 16  # LZ4 adds at most 16 bytes, and one for each 255, to a block.
_OUTPUT_PADDING = 256  # An encoder writes whole vectors, so it overwrites some bytes after its output.


@functools.cache
def load_codec() -> ctypes.CDLL:
    from wedgeline.formats.hdf5 import hdf5plugin  # Takes 0.1 s, which a process without images does not spend.

    library = ctypes.CDLL(hdf5plugin.get_config().registered_filters["bshuf"])
    for function in (library.bshuf_compress_lz4, library.bshuf_decompress_lz4, library.bshuf_decompress_zstd):
        function.argtypes = [ctypes.c_void_p] * 2 + [ctypes.c_size_t] * 3
        function.restype = ctypes.c_int64
    library.LZ4_decompress_safe.argtypes = [ctypes.c_void_p] * 2 + [ctypes.c_int] * 2
    return library


def get_filter(compression: Compression | None) -> dict[str, Any]:
    """Return the arguments of h5py's `create_dataset` for chunks with `compression`."""
    from wedgeline.formats.hdf5 import hdf5plugin

    if compression is None:
        return {}
    if compression == "lz4":
        return dict(hdf5plugin.LZ4())
    return dict(hdf5plugin.Bitshuffle(cname="lz4" if compression == "bslz4" else "zstd"))


def get_address(buffer: bytes | memoryview) -> int:
    return np.frombuffer(buffer, "u1").ctypes.data


def get_max_blocks_size(size: int) -> int:
    """Return the size of the output buffer that `compress_blocks` requires for an array of `size` bytes."""
    return size + size // 255 + (size // BLOCK_SIZE + 1) * _MAX_BLOCK_OVERHEAD + _OUTPUT_PADDING


def compress_blocks(array: "NDArray[Any]", output: memoryview) -> int:
    """Write the bslz4 blocks of a C-contiguous `array` to `output`, and return their size. Releases the GIL.

    Blocks are independent. So `array` may be a part of an image, if it starts at a multiple of `BLOCK_SIZE` bytes and
    ends at one or at the image's end. The outputs of all parts, after `encode_chunk_header`, are the image's chunk.
    """
    if not array.flags.c_contiguous:
        raise ValueError(f"array has the strides {array.strides}, expected a C-contiguous array")
    if len(output) < (required_size := get_max_blocks_size(array.nbytes)):
        raise ValueError(f"output has {len(output)} bytes, expected at least {required_size}")
    address = ctypes.addressof(ctypes.c_char.from_buffer(output))  # Unlike `get_address`, it refuses read-only memory.
    size: int = load_codec().bshuf_compress_lz4(
        array.ctypes.data, address, array.size, array.itemsize, BLOCK_SIZE // array.itemsize
    )
    if size < 0:
        raise MemoryError(f"bitshuffle failed with error code {size}")
    return size


def encode_chunk_header(size: int) -> bytes:
    """Return the bytes that precede the blocks of an image of `size` bytes."""
    return CHUNK_HEADER.pack(size, BLOCK_SIZE)


def compress_array(array: "NDArray[Any]") -> bytes:
    """Return `array` as a bslz4 chunk."""
    output = np.empty(get_max_blocks_size(array.nbytes), "u1").data
    return encode_chunk_header(array.nbytes) + output[: compress_blocks(np.ascontiguousarray(array), output)]


def _read_header(chunk: memoryview, compression: Compression) -> tuple[int, int]:
    size, block_size = CHUNK_HEADER.unpack_from(chunk)
    return size, block_size if block_size or compression == "lz4" else DEFAULT_BLOCK_SIZE


def validate_blocks(chunk: memoryview, compression: Compression, element_size: int) -> None:
    """Check that every block is nonempty and lies inside `chunk`, which the codec and the HDF5 filters assume."""
    size, block_size = _read_header(chunk, compression)
    group_size = 1 if compression == "lz4" else 8 * element_size
    if not 0 < block_size <= MAX_BLOCK_SIZE or block_size % group_size:
        raise ProtocolError(f"the {compression} data of the image has an invalid block size of {block_size}")
    remainder = size % group_size
    offset, chunk_size = CHUNK_HEADER.size, len(chunk)
    unpack_header, header_size = _BLOCK_HEADER.unpack_from, _BLOCK_HEADER.size  # A detector's image has 1,000 blocks.
    with contextlib.suppress(struct.error):
        for _ in range(0, size - remainder, block_size):
            offset += header_size + (unpack_header(chunk, offset)[0] or chunk_size)
        if offset + remainder <= chunk_size:
            return
    raise ProtocolError(f"the {compression} data of the image is truncated, or has an empty block")


def decompress_chunk(
    chunk: memoryview, compression: Compression, shape: tuple[int, ...], dtype: np.dtype[Any]
) -> "NDArray[Any]":
    """Return a new array. The caller has checked that the size in the chunk's header is that of `shape` and `dtype`."""
    validate_blocks(chunk, compression, dtype.itemsize)
    block_size = _read_header(chunk, compression)[1]
    array = np.empty(shape, dtype)
    if compression == "lz4":
        is_valid = _decompress_lz4_blocks(chunk, block_size, array.reshape(-1).view("u1").data)
    else:
        library = load_codec()
        decompress = library.bshuf_decompress_lz4 if compression == "bslz4" else library.bshuf_decompress_zstd
        address = get_address(chunk) + CHUNK_HEADER.size
        is_valid = decompress(address, array.ctypes.data, array.size, dtype.itemsize, block_size // dtype.itemsize) >= 0
    if not is_valid:
        raise ProtocolError(f"the {compression} data of the image is corrupt")
    return array


def _decompress_lz4_blocks(chunk: memoryview, block_size: int, output: memoryview) -> bool:
    decompress = load_codec().LZ4_decompress_safe
    end_offset = CHUNK_HEADER.size
    for output_offset in range(0, len(output), block_size):
        start_offset = end_offset + _BLOCK_HEADER.size
        end_offset = start_offset + _BLOCK_HEADER.unpack_from(chunk, end_offset)[0]
        source, target = chunk[start_offset:end_offset], output[output_offset : output_offset + block_size]
        if len(source) == len(target):  # The filter stores an incompressible block unchanged.
            target[:] = source
        elif decompress(get_address(source), get_address(target), len(source), len(target)) != len(target):
            return False
    return True
