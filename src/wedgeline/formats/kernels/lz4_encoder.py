"""Generates an LZ4 encoder for bit planes, which finds its matches with vector comparisons and no hash table.

A plane of an image is noise, or runs of one byte, or almost a copy of the previous plane (masked pixels and negative
values set all high bits). So each plane has one match distance: 1 or the size of a plane, whichever predicts more of
its bytes. Every run of at least `MIN_RUN_LENGTH` predicted bytes is a match.

Repeated images are compared by checksum. Any change of the output therefore needs a new `EncoderVersion`.
"""

import functools
import operator
from collections.abc import Callable
from typing import TypeAlias

from wedgeline.formats.kernels.builder import (
    I8,
    I16,
    I32,
    I64,
    FunctionBuilder,
    Value,
    Variable,
    create_vector_type,
)

MIN_RUN_LENGTH = 6
MIN_MATCH_LENGTH = 4  # LZ4 stores the length of a match less this.
MAX_TOKEN_LENGTH = 15  # A length field of a token with this value continues in further bytes.
LAST_LITERAL_COUNT = 8  # LZ4 requires 5, and that the last match starts at least 12 bytes before the end.
MAX_PLANE_SIZE = 8192
WORD_BITS = 64  # A bitmap word describes this many bytes of a plane.
COPY_SIZE = 64
UNROLLED_EDGE_COUNT = 8
_BITMAP_SIZE = MAX_PLANE_SIZE // 8 + 128
# Two bitmaps, and the 32-bit offsets at which runs start and end.
WORKSPACE_SIZE = 2 * _BITMAP_SIZE + 4 * (2 * MAX_PLANE_SIZE // MIN_RUN_LENGTH + 64)
Prefetcher: TypeAlias = Callable[[Value], None]  # It generates prefetches of later input.


def encode_planes(
    code: FunctionBuilder,
    planes: Value,
    plane_size: Value,
    block_size: Value,
    output: Variable,
    workspace: Value,
    prefetch: Prefetcher,
) -> None:
    """Write `block_size` bytes of `planes` as one LZ4 block, and advance `output`.

    Reads 1 byte before the planes and `COPY_SIZE` bytes after them, and overwrites `COPY_SIZE` bytes after the output.
    Meanwhile `prefetch` gets the offset of each `WORD_BITS` bytes of the planes.
    """
    literal_start, edges = code.create_variable(planes), workspace + 2 * _BITMAP_SIZE
    with code.loop_range(0, block_size, plane_size) as plane_offset:
        plane = planes + plane_offset
        bitmap, distance = _predict_bytes(code, plane, plane_offset, plane_size, workspace, prefetch)
        matchable_size = code.select_minimum(plane_size, block_size - plane_offset - LAST_LITERAL_COUNT)
        edges_end = _find_runs(code, bitmap, code.select_maximum(matchable_size, 0), edges)
        with code.loop_range(edges, edges_end, 8) as edge_pair:
            match_start = plane + code.load(edge_pair, I32).extend()
            match_end = plane + code.load(edge_pair + 4, I32).extend() + (MIN_RUN_LENGTH - 1)
            stored_length = match_end - match_start - MIN_MATCH_LENGTH
            _write_literals(code, output, literal_start, match_start - literal_start, stored_length)
            code.store(output, distance.truncate(I16))
            output.increment(2)
            _write_length_extension(code, output, stored_length)
            literal_start.assign(match_end)
    _write_literals(code, output, literal_start, planes + block_size - literal_start, code.create_constant(0))


def _predict_bytes(
    code: FunctionBuilder, plane: Value, plane_offset: Value, plane_size: Value, bitmaps: Value, prefetch: Prefetcher
) -> tuple[Value, Value]:
    """Return the address of a bitmap of the bytes that equal the byte at a distance before them, and that distance."""
    vector_type = create_vector_type(I8, WORD_BITS)
    is_first_plane = plane_offset == 0
    plane_distance = code.select(is_first_plane, 1, plane_size)
    advantage = code.create_variable(0)  # How many more bytes the previous plane predicts than the previous byte.
    previous_plane = plane - plane_distance
    with code.loop_range(0, plane_size, WORD_BITS) as offset:
        prefetch(plane_offset + offset)
        values = code.load(plane + offset, vector_type)
        byte_word = (values == code.load(plane + offset - 1, vector_type)).pack_bits()
        plane_word = (values == code.load(previous_plane + offset, vector_type)).pack_bits()
        code.store(bitmaps + (offset >> 3), byte_word)
        code.store(bitmaps + (offset >> 3) + _BITMAP_SIZE, plane_word)
        # A last, partial word compares undefined bytes, which must not influence the output.
        with code.branch_if(offset + WORD_BITS <= plane_size, is_likely=True):
            advantage.increment(plane_word.count_set_bits() - byte_word.count_set_bits())
    # The first byte of a block has no predecessor.
    code.store(bitmaps, code.load(bitmaps, I64) & code.select(is_first_plane, -2, -1))
    uses_plane = (advantage > 0) & (plane_offset > 0)
    return bitmaps + code.select(uses_plane, _BITMAP_SIZE, 0), code.select(uses_plane, plane_size, 1)


def _find_runs(code: FunctionBuilder, bitmap: Value, bit_count: Value, edges: Value) -> Value:
    """Write two offsets to `edges` for each long run of set bits, and return the address after the last.

    They are the run's start, and its end less `MIN_RUN_LENGTH - 1`. Bits from `bit_count` on are cleared first.
    """
    last_address = bitmap + (bit_count >> 6 << 3)
    code.store(last_address, code.load(last_address, I64) & (code.create_constant(1) << (bit_count & 63)) - 1)
    vector_type = create_vector_type(I64, code.vector_size)
    code.store(last_address + 8, code.create_constant(0, vector_type))
    run_mask = (1 << MIN_RUN_LENGTH) - 1
    code.store(edges, code.create_constant(0, I32))
    edges_end = code.create_variable(edges + 4 * (code.load(bitmap, I64) & run_mask == run_mask).extend())
    with code.loop_range(bitmap, last_address + 8, code.vector_size) as address:
        words, next_words = code.load(address, vector_type), code.load(address + 8, vector_type)
        shifted = [words >> shift | next_words << WORD_BITS - shift for shift in range(1, MIN_RUN_LENGTH + 1)]
        # Bit `i` is set if `MIN_RUN_LENGTH` set bits start at exactly one of `i` and `i + 1`.
        changes = functools.reduce(operator.and_, shifted[:-1], words ^ shifted[-1])
        code.store(address, changes)
        changed_words = code.create_variable((changes != 0).pack_bits())
        with code.loop_while(lambda: changed_words != 0):
            word_address = address + 8 * _pop_lowest_bit(changed_words)
            word, offset = code.create_variable(code.load(word_address, I64)), 8 * (word_address - bitmap) + 1
            with code.loop_while(lambda: word != 0):
                # A fixed number of offsets is written, because a branch for each would be mispredicted.
                edge_count = code.select_minimum(word.count_set_bits(), UNROLLED_EDGE_COUNT)
                for index in range(UNROLLED_EDGE_COUNT):
                    code.store(edges_end + 4 * index, (offset + _pop_lowest_bit(word)).truncate(I32))
                edges_end.increment(4 * edge_count)
    return edges_end + 0


def _pop_lowest_bit(bits: Variable) -> Value:
    """Clear the lowest set bit, and return its index."""
    index = bits.count_trailing_zeros()
    bits.assign(bits & bits - 1)
    return index


def _write_literals(code: FunctionBuilder, output: Variable, source: Value, length: Value, match_length: Value) -> None:
    """Write the token of a sequence, whose stored match length is `match_length`, and its `length` literals."""
    fields = [code.select_minimum(value, MAX_TOKEN_LENGTH) for value in (length, match_length)]
    code.store_byte(output, fields[0] << 4 | fields[1])
    output.increment(1)
    _write_length_extension(code, output, length)
    vector_type = create_vector_type(I8, COPY_SIZE)
    code.store(output, code.load(source, vector_type))
    with code.loop_range(COPY_SIZE, length, COPY_SIZE) as offset:
        code.store(output + offset, code.load(source + offset, vector_type))
    output.increment(length)


def _write_length_extension(code: FunctionBuilder, output: Variable, length: Value) -> None:
    remainder = code.create_variable(length - MAX_TOKEN_LENGTH)
    with code.loop_while(lambda: remainder >= 255):
        code.store_byte(output, 255)
        output.increment(1)
        remainder.increment(-255)
    code.store_byte(output, remainder)  # If the token holds the whole length, the next write replaces this byte.
    output.increment((remainder >= 0).extend())
