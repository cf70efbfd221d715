"""Compares the codec's kernels with the bitshuffle and LZ4 libraries, on random images and on damaged chunks.

`python -m tests.codec_fuzz SEED CASE_COUNT` makes a long run. Each buffer that a kernel gets borders on an inaccessible
page, so an access outside it ends the process.
"""

import ctypes
import functools
import mmap
import sys
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import numpy as np

from wedgeline.errors import ProtocolError
from wedgeline.formats import compression
from wedgeline.formats.compression import BLOCK_SIZE, CHUNK_HEADER, get_address, load_codec
from wedgeline.formats.kernels import compiler

libc = ctypes.CDLL(None)
libc.mprotect.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]


def list_targets():
    """Return this CPU's target, and those with shorter vectors that it can run."""
    host = compiler.target
    if "+sse2" not in host.features:
        return [host]
    others = [compiler.Target("haswell", "", 32), compiler.Target("x86-64", "", 16)]
    return [host, *(target for target in others if target.vector_size < host.vector_size)]


def allocate_guarded(generator, shape, dtype):
    """Like `np.empty`, with random content, and with an inaccessible page directly before or after the array."""
    size = int(np.prod(shape)) * np.dtype(dtype).itemsize
    usable_size = size + -size % mmap.PAGESIZE
    memory = mmap.mmap(-1, usable_size + 2 * mmap.PAGESIZE)
    for offset in (0, mmap.PAGESIZE + usable_size):
        assert libc.mprotect(get_address(memory) + offset, mmap.PAGESIZE, 0) == 0
    offset = mmap.PAGESIZE + (usable_size - size if generator.random() < 0.8 else 0)
    array = np.frombuffer(memory, "u1", size, offset)
    array[:] = generator.choice([0, 255, generator.integers(256)])
    return array.view(dtype).reshape(shape)


def guard_allocations(generator):
    numpy = SimpleNamespace(empty=functools.partial(allocate_guarded, generator), frombuffer=np.frombuffer)
    return mock.patch.object(compression, "np", numpy)


def create_pixels(generator, dtype, count):
    """Return noise, sparse counts, negative values, masked ranges or a repeated pattern."""
    noise = np.frombuffer(generator.bytes(8 * count), "u8")
    pixels = (noise >> np.uint64(generator.integers(64))).astype(dtype)
    match generator.integers(5):
        case 0:
            pixels[noise % np.uint64(2 ** generator.integers(1, 12)) != 0] = 0
        case 1:
            pixels = (noise % np.uint64(5) - np.uint64(2)).astype(dtype)
        case 2:
            pixels = np.resize(pixels[: generator.integers(1, 700)], count)
        case 3:
            pixels &= 3
    for start in generator.integers(count, size=generator.integers(8)):
        pixels[start : start + 2 ** generator.integers(14)] = np.iinfo(dtype).max * int(generator.integers(2))
    return pixels


def compress_with_library(pixels, block_size):
    output = np.empty(2 * pixels.nbytes + 4096, "u1")
    size = load_codec().bshuf_compress_lz4(
        pixels.ctypes.data, output.ctypes.data, pixels.size, pixels.itemsize, block_size // pixels.itemsize
    )
    return CHUNK_HEADER.pack(pixels.nbytes, block_size) + output[:size].tobytes()


def decompress_with_library(chunk, dtype, count):
    """Return None if the library refuses `chunk`. It trusts the sizes of the blocks, so they are checked first."""
    try:
        compression._validate_block_sizes(memoryview(chunk), "bslz4", dtype.itemsize)
    except ProtocolError:
        return None
    pixels, block_size = np.empty(count, dtype), compression._read_header(chunk, "bslz4", dtype.itemsize)[1]
    block_length = min(block_size // dtype.itemsize, max(count + -count % 8, 8))  # It allocates a whole block.
    result = load_codec().bshuf_decompress_lz4(
        get_address(chunk) + CHUNK_HEADER.size, pixels.ctypes.data, count, dtype.itemsize, block_length
    )
    return pixels if result >= 0 else None


def find_rule_violation(chunk, dtype):
    """Return the rule of the LZ4 block format that a chunk breaks although the library decodes it, or None."""

    def read_length(length):
        nonlocal offset
        byte = 255 if length == 15 else 0
        while byte == 255:
            byte, offset = chunk[offset], offset + 1
            length += byte
        return length

    blocks_size, block_size, _ = compression._read_header(chunk, "bslz4", dtype.itemsize)
    end = CHUNK_HEADER.size
    for block_offset in range(0, blocks_size, block_size):
        remaining_size = min(block_size, blocks_size - block_offset)
        offset, end = end + 4, end + 4 + int.from_bytes(chunk[end : end + 4])
        while True:
            token, offset = chunk[offset], offset + 1
            literal_length = read_length(token >> 4)
            offset, remaining_size = offset + literal_length, remaining_size - literal_length
            if offset == end:
                break
            if chunk[offset : offset + 2] == b"\0\0":
                return "distance 0"
            offset += 2
            match_length = read_length(token & 15) + 4
            if remaining_size < 12 or remaining_size - match_length < 5:
                return "a match near the end"
            remaining_size -= match_length
    return None


def damage_chunk(generator, chunk):
    """The uncompressed size stays, because the parser of a message has compared it with the image's shape."""
    damaged = bytearray(chunk)
    for _ in range(generator.integers(1, 4)):
        index = int(generator.integers(8, len(damaged)))
        if generator.random() < 0.3:  # The rules for the end of a block are the intricate ones.
            index = max(8, len(damaged) - int(generator.integers(1, 40)))
        length = int(2 ** generator.integers(7))
        match generator.integers(8):
            case 0:
                del damaged[max(index, CHUNK_HEADER.size) :]
            case 1:
                damaged[index:index] = generator.bytes(length)
            case 2:
                damaged[index : index + length] = bytes([generator.choice([0, 15, 240, 255])]) * length
            case 3:
                damaged[index] = generator.integers(256)
            case 4:  # The first block becomes shorter or longer.
                size = int.from_bytes(damaged[12:16]) + int(generator.integers(-9, 10))
                damaged[12:16] = (size % 2**32).to_bytes(4)
            case _:
                damaged[index] ^= 1 << generator.integers(8)
    return bytes(damaged)


def decompress_with_kernel(generator, chunk, dtype, count):
    """Return None if the decoder refuses `chunk`, and check that the validator agrees."""
    guarded_chunk = allocate_guarded(generator, len(chunk), "u1").data
    guarded_chunk[:] = chunk
    try:
        with guard_allocations(generator):
            pixels = compression.decompress_chunk(guarded_chunk, "bslz4", (count,), dtype)
    except ProtocolError:
        pixels = None
    try:
        compression.validate_chunk(guarded_chunk, "bslz4", dtype)
    except ProtocolError:
        assert pixels is None
    else:
        assert pixels is not None
    return pixels


def compress_with_kernel(generator, pixels):
    source = allocate_guarded(generator, pixels.shape, pixels.dtype)
    source[:] = pixels
    output = allocate_guarded(generator, compression.get_max_blocks_size(pixels.nbytes), "u1").data
    size = compression.compress_blocks(source, output)
    return compression.encode_chunk_header(pixels.nbytes) + output[:size]


def run_cases(seed, case_count, element_sizes=(1, 2, 4, 8)):
    """Return how often each outcome occurred for the damaged chunks, of which each case has 20."""
    generator, targets, outcomes = np.random.default_rng(seed), list_targets(), Counter()
    for _ in range(case_count):
        dtype = np.dtype(f"u{generator.choice(element_sizes)}")
        count = int(generator.integers(1, 2 ** generator.integers(2, 18), endpoint=True))
        if generator.random() < 0.1:  # A whole block, and a short one.
            count = BLOCK_SIZE // dtype.itemsize + count % 600
        pixels, kernel_chunks = create_pixels(generator, dtype, count), set()
        block_size = 8 * dtype.itemsize * int(generator.integers(8, 2 ** generator.integers(4, 15)))
        library_chunk = compress_with_library(pixels, block_size)
        for target in targets:
            with mock.patch.object(compiler, "target", target):
                kernel_chunks.add(kernel_chunk := compress_with_kernel(generator, pixels))
                for chunk in (kernel_chunk, library_chunk):
                    assert np.array_equal(decompress_with_kernel(generator, chunk, dtype, count), pixels)
        assert len(kernel_chunks) == 1
        assert np.array_equal(decompress_with_library(kernel_chunk, dtype, count), pixels)
        for index in range(20):
            chunk = damage_chunk(generator, library_chunk if index % 2 else kernel_chunk)
            with mock.patch.object(compiler, "target", targets[index % len(targets)]):
                actual = decompress_with_kernel(generator, chunk, dtype, count)
            expected = decompress_with_library(chunk, dtype, count)
            if expected is None:
                assert actual is None
                outcomes["both refuse"] += 1
            elif violation := find_rule_violation(chunk, dtype):
                assert actual is None
                outcomes[f"only the library accepts {violation}"] += 1
            else:
                assert np.array_equal(actual, expected)
                outcomes["both accept"] += 1
    return outcomes


if __name__ == "__main__":
    print(dict(run_cases(int(sys.argv[1]), int(sys.argv[2]))))
