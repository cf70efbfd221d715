"""The lossless codecs of detector images. A compressed array is one HDF5 chunk, in the format of its filter.

A chunk is `CHUNK_HEADER`, then each block with its compressed size. Bitshuffle compresses groups of 8 elements, and
appends the remaining elements unchanged.

The kernels in `formats.kernels` encode and decode bslz4, and validate every LZ4 block. They are imported at their first
use, because LLVM costs 0.05 s and 40 MB. The bitshuffle C library in hdf5plugin's wheels, called through its public C
API, does the rest. Both run without the GIL. journal/decisions/image-kernels.md compares the alternatives.
"""

import contextlib
import ctypes
import functools
import struct
from collections.abc import Callable
from enum import IntEnum
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np

from wedgeline.errors import ProtocolError
from wedgeline.fork_safety import FORK_LOCK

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


class EncoderVersion(IntEnum):
    """Encoders give different, equally valid chunks. Repeats are compared by checksum, so a run keeps its encoder."""

    LIBRARY = 1  # For every run whose start message names no version.
    KERNEL = 2


@functools.cache
def load_codec() -> ctypes.CDLL:
    with FORK_LOCK:
        from wedgeline.formats.hdf5 import hdf5plugin  # Takes 0.1 s, which a process without images does not spend.

    library = ctypes.CDLL(hdf5plugin.get_config().registered_filters["bshuf"])
    for function in (library.bshuf_compress_lz4, library.bshuf_decompress_lz4, library.bshuf_decompress_zstd):
        function.argtypes = [ctypes.c_void_p] * 2 + [ctypes.c_size_t] * 3
        function.restype = ctypes.c_int64
    library.LZ4_decompress_safe.argtypes = [ctypes.c_void_p] * 2 + [ctypes.c_int] * 2
    return library


def get_filter(compression: Compression | None) -> dict[str, Any]:
    """Return the arguments of h5py's `create_dataset` for chunks with `compression`."""
    with FORK_LOCK:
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


def load_encoder(element_size: int, version: EncoderVersion) -> Callable[..., int]:
    """Return a thread-safe `ctypes` function that lasts as long as the process. The first call takes about 0.2 s.

    Its arguments are the addresses of the elements and of the output, the number of elements, `element_size` and the
    number of elements in `BLOCK_SIZE` bytes. It returns the size of the output, or a negative error code.
    """
    if version is EncoderVersion.LIBRARY:
        return load_codec().bshuf_compress_lz4
    with FORK_LOCK:
        from wedgeline.formats.kernels import chunks, compiler

    return compiler.load_kernel(chunks.encode_blocks, element_size, BLOCK_SIZE)


def compress_blocks(array: "NDArray[Any]", output: memoryview, version: EncoderVersion = EncoderVersion.KERNEL) -> int:
    """Write the bslz4 blocks of a C-contiguous `array` to `output`, and return their size. Releases the GIL.

    Blocks are independent. So `array` may be a part of an image, if it starts at a multiple of `BLOCK_SIZE` bytes and
    ends at one or at the image's end. The outputs of all parts, after `encode_chunk_header`, are the image's chunk.
    """
    return bind_encoder(array, output, version)()


def bind_encoder(
    array: "NDArray[Any]", output: memoryview, version: EncoderVersion = EncoderVersion.KERNEL
) -> Callable[[], int]:
    """Check the buffers once, and return a function that does `compress_blocks` on their content at each call.

    The caller keeps both buffers alive. The function raises `MemoryError` if it cannot allocate its workspace.
    """
    if not array.flags.c_contiguous:
        raise ValueError(f"array has the strides {array.strides}, expected a C-contiguous array")
    if array.itemsize not in (1, 2, 4, 8):
        raise ValueError(f"array has elements of {array.itemsize} bytes, expected 1, 2, 4 or 8")
    address = get_output_address(output, array.nbytes)
    arguments = array.ctypes.data, address, array.size, array.itemsize, BLOCK_SIZE // array.itemsize
    encode_blocks = load_encoder(array.itemsize, version)
    return lambda: check_encoder_result(encode_blocks(*arguments))


def get_output_address(output: memoryview, size: int) -> int:
    """Return the address of `output`, after checking that it can take the blocks of an array of `size` bytes."""
    if len(output) < (required_size := get_max_blocks_size(size)):
        raise ValueError(f"output has {len(output)} bytes, expected at least {required_size}")
    return ctypes.addressof(ctypes.c_char.from_buffer(output))  # Unlike `get_address`, it refuses read-only memory.


def check_encoder_result(result: int) -> int:
    """Return the size of an encoder's output, or raise `MemoryError` for an error code."""
    if result < 0:
        raise MemoryError(f"the encoder failed with error code {result}")
    return result


def encode_chunk_header(size: int) -> bytes:
    """Return the bytes that precede the blocks of an image of `size` bytes."""
    return CHUNK_HEADER.pack(size, BLOCK_SIZE)


def compress_array(array: "NDArray[Any]") -> bytes:
    """Return `array` as a bslz4 chunk."""
    output = np.empty(get_max_blocks_size(array.nbytes), "u1").data
    return encode_chunk_header(array.nbytes) + output[: compress_blocks(np.ascontiguousarray(array), output)]


def _read_header(chunk: memoryview, compression: Compression, element_size: int) -> tuple[int, int, int]:
    """Return the uncompressed size of all blocks, that of one block, and the size of the elements after the blocks."""
    size, block_size = CHUNK_HEADER.unpack_from(chunk)
    if not block_size and compression != "lz4":
        block_size = DEFAULT_BLOCK_SIZE
    group_size = 1 if compression == "lz4" else 8 * element_size
    if not 0 < block_size <= MAX_BLOCK_SIZE or block_size % group_size:
        raise ProtocolError(f"the {compression} data of the image has an invalid block size of {block_size}")
    return size - size % group_size, block_size, size % group_size


def _validate_block_sizes(chunk: memoryview, compression: Compression, element_size: int) -> None:
    """Check that every block is nonempty and lies inside `chunk`, which the library and the HDF5 filters assume."""
    blocks_size, block_size, remainder_size = _read_header(chunk, compression, element_size)
    offset, chunk_size = CHUNK_HEADER.size, len(chunk)
    unpack_header, header_size = _BLOCK_HEADER.unpack_from, _BLOCK_HEADER.size  # A detector's image has 1,000 blocks.
    with contextlib.suppress(struct.error):
        for _ in range(0, blocks_size, block_size):
            offset += header_size + (unpack_header(chunk, offset)[0] or chunk_size)
        if offset + remainder_size <= chunk_size:
            return
    raise ProtocolError(f"the {compression} data of the image is truncated, or has an empty block")


def _create_corruption_error(chunk: memoryview, compression: Compression, element_size: int) -> ProtocolError:
    """Return the error for a chunk that a kernel has refused, or the more specific one for its block sizes."""
    try:
        _validate_block_sizes(chunk, compression, element_size)
    except ProtocolError as error:
        return error
    return ProtocolError(f"the {compression} data of the image is corrupt")


def validate_chunk(chunk: memoryview, compression: Compression, dtype: np.dtype[Any]) -> None:
    """Raise `ProtocolError` unless every reader can decode `chunk`. LZ4 blocks are only parsed, which is faster.

    The caller has checked that the size in the chunk's header is that of a valid array of `dtype`.
    """
    if compression == "bszstd":
        decompress_chunk(chunk, compression, (CHUNK_HEADER.unpack_from(chunk)[0] // dtype.itemsize,), dtype)
        return
    with FORK_LOCK:
        from wedgeline.formats.kernels import chunks, compiler

    blocks_size, block_size, remainder_size = _read_header(chunk, compression, dtype.itemsize)
    start, kernel = get_address(chunk), compiler.load_kernel(chunks.validate_blocks)
    end = start + len(chunk)
    blocks_end = kernel(start + CHUNK_HEADER.size, end, blocks_size, block_size, compression == "lz4")
    if blocks_end == chunks.CORRUPT or blocks_end + remainder_size > end:
        raise _create_corruption_error(chunk, compression, dtype.itemsize)


def decompress_chunk(
    chunk: memoryview,
    compression: Compression,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    output: "NDArray[Any] | None" = None,
) -> "NDArray[Any]":
    """Return `output`, or a new array. The caller has checked that the chunk's size is that of `shape` and `dtype`."""
    if output is not None and not (output.shape == shape and output.dtype == dtype and output.flags.carray):
        raise ValueError(f"output is {output.dtype} {output.shape}, expected a writable, contiguous {dtype} {shape}")
    block_size = _read_header(chunk, compression, dtype.itemsize)[1]
    array, start = np.empty(shape, dtype) if output is None else output, get_address(chunk) + CHUNK_HEADER.size
    if compression == "bslz4":
        with FORK_LOCK:
            from wedgeline.formats.kernels import chunks, compiler

        kernel = compiler.load_kernel(chunks.decode_blocks, dtype.itemsize)
        workspace = np.empty(chunks.get_workspace_size(min(block_size, array.nbytes)), "u1")
        end = start + len(chunk) - CHUNK_HEADER.size
        result = kernel(start, end, array.nbytes, block_size, array.ctypes.data, workspace.ctypes.data)
        is_valid = result != chunks.CORRUPT
    elif compression == "lz4":
        validate_chunk(chunk, compression, dtype)
        is_valid = _decompress_lz4_blocks(chunk, block_size, array.reshape(-1).view("u1").data)
    else:
        _validate_block_sizes(chunk, compression, dtype.itemsize)
        decompress = load_codec().bshuf_decompress_zstd
        is_valid = decompress(start, array.ctypes.data, array.size, dtype.itemsize, block_size // dtype.itemsize) >= 0
    if not is_valid:
        raise _create_corruption_error(chunk, compression, dtype.itemsize)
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
