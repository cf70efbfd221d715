"""Generates the bitshuffle transform of one block, and its inverse.

A block of `8 * plane_size` elements becomes one *plane* for each bit of an element, from the lowest. Bit `k` of byte
`j` of a plane belongs to element `8 * j + k`. One iteration handles one vector of each plane, in two steps:

1. Byte shuffles gather byte `b` of the elements `8 * j + k`, for all `j`, in vector `8 * b + k`.
2. Shifts transpose the 8 x 8 bit matrices that lie across each group of 8 vectors.

The first step permutes the bits of a byte's index. Those bits are, from the lowest: four for the position in a 16-byte
lane, up to two for the lane, and the others for the vector. Interleaving pairs of vectors moves one vector bit to the
bottom of the position bits or of the lane bits, and the top bit of that field takes its role. Every vector instruction
set has such interleaves, so this is fast without instructions that are specific to one.
"""

from collections.abc import Callable
from typing import TypeAlias

from wedgeline.formats.kernels.builder import (
    CACHE_LINE_SIZE,
    I8,
    I64,
    FunctionBuilder,
    Value,
    create_vector_type,
)

LANE_SIZE = 16
# A block whose planes are shorter than a step passes through a buffer of this size, for elements of up to 8 bytes.
SHORT_BLOCK_BUFFER_SIZE = 64 * CACHE_LINE_SIZE
# It gets an offset in a block and a size, generates code, and returns the address of those bytes. It is asked for at
# least one cache line of each plane, even if the block is shorter. The last request may overlap the previous one.
ElementSource: TypeAlias = Callable[[Value, int], Value]


def shuffle_block(
    code: FunctionBuilder, element_size: int, get_elements: ElementSource, planes: Value, plane_size: Value
) -> None:
    """Write the planes of a block, and up to `CACHE_LINE_SIZE` undefined bytes after them."""
    vector_size, plane_count = code.vector_size, 8 * element_size
    element_bits, plane_bits = _list_index_bits(vector_size, element_size)
    # The planes of a block share their cache sets, so a line would be evicted between the stores of its vectors.
    # One line of each plane is therefore collected here first.
    lines = code.allocate_on_stack(plane_count * CACHE_LINE_SIZE)
    with code.loop_range(0, plane_size, CACHE_LINE_SIZE) as loop_offset:
        line_offset = _clamp_offset(code, loop_offset, plane_size - CACHE_LINE_SIZE)
        with code.loop_range(0, CACHE_LINE_SIZE, vector_size) as offset_in_line:
            address = get_elements((line_offset + offset_in_line) * plane_count, vector_size * plane_count)
            vector_type = create_vector_type(I8, vector_size)
            vectors = [code.load(address + index * vector_size, vector_type) for index in range(plane_count)]
            address = lines + offset_in_line
            for index, vector in enumerate(_transpose_bits(_permute_bytes(code, vectors, element_bits, plane_bits))):
                code.store(address + index * CACHE_LINE_SIZE, vector)
        address = planes + line_offset
        # In ascending order, so that each short plane overwrites the excess of the previous one.
        for index in range(plane_count):
            code.store(address, code.load(lines + index * CACHE_LINE_SIZE, create_vector_type(I8, CACHE_LINE_SIZE)))
            address += plane_size


def unshuffle_block(
    code: FunctionBuilder, element_size: int, planes: Value, elements: Value, plane_size: Value, short_buffer: Value
) -> None:
    """Write exactly the elements of `planes`. Reads up to `CACHE_LINE_SIZE` bytes after the planes."""
    vector_size, plane_count = code.vector_size, 8 * element_size
    target = code.select(plane_size < vector_size, short_buffer, elements)
    element_bits, plane_bits = _list_index_bits(vector_size, element_size)
    with code.loop_range(0, plane_size, vector_size) as loop_offset:
        offset = _clamp_offset(code, loop_offset, plane_size - vector_size)
        address, vectors = planes + offset, []
        for _ in range(plane_count):
            vectors.append(code.load(address, create_vector_type(I8, vector_size)))
            address += plane_size
        address = target + offset * plane_count
        for index, vector in enumerate(_permute_bytes(code, _transpose_bits(vectors), plane_bits, element_bits)):
            code.store(address + index * vector_size, vector)
    with code.branch_if(plane_size < vector_size, is_likely=False):
        code.copy_memory(elements, short_buffer, plane_size * plane_count)


def _clamp_offset(code: FunctionBuilder, offset: Value, max_offset: Value) -> Value:
    """Return `offset`, at most `max_offset` and at least 0, so that the last iteration overlaps the previous one."""
    return code.select_maximum(code.select_minimum(offset, max_offset), 0)


def _list_index_bits(vector_size: int, element_size: int) -> tuple[list[str], list[str]]:
    """Return the names of the bits of a byte's index, from the lowest: in the elements, and after step 1."""
    b_bits, k_bits, j_bits = (
        [f"{name}{index}" for index in range(count.bit_length() - 1)]
        for name, count in (("b", element_size), ("k", 8), ("j", vector_size))
    )
    return b_bits + k_bits + j_bits, j_bits + k_bits + b_bits


def _permute_bytes(
    code: FunctionBuilder, vectors: list[Value], source_bits: list[str], target_bits: list[str]
) -> list[Value]:
    """Reorder the bytes of `vectors`, whose index has the bits `source_bits`, so that it has `target_bits`."""
    bits, vector_size = list(source_bits), vectors[0].type.count
    lane_start, vector_start = LANE_SIZE.bit_length() - 1, vector_size.bit_length() - 1
    fields = [(slice(0, lane_start), 1, LANE_SIZE), (slice(lane_start, vector_start), LANE_SIZE, vector_size)]
    if source_bits[0] != "j0":  # The position needs a `j` bit that is still among the lane bits.
        fields.reverse()
    for field, unit_size, span in fields:
        for bit in reversed(target_bits[field]):
            if bit == bits[field.start]:
                continue
            bit_index = bits.index(bit, vector_start)
            vectors = _interleave_pairs(vectors, 1 << bit_index - vector_start, unit_size, span)
            # Else LLVM spends most of the compilation on looking for shorter chains of shuffles, and finds none.
            vectors = [code.create_barrier(vector) for vector in vectors]
            bits[bit_index], bits[field] = bits[field.stop - 1], [bit, *bits[field][:-1]]
    assert bits[:vector_start] == target_bits[:vector_start]
    weights = [1 << bits.index(bit) - vector_start for bit in target_bits[vector_start:]]
    return [
        vectors[sum(weight for shift, weight in enumerate(weights) if index >> shift & 1)]
        for index in range(len(vectors))
    ]


def _interleave_pairs(vectors: list[Value], distance: int, unit_size: int, span: int) -> list[Value]:
    """Interleave the vectors whose indexes differ in the bit `distance`, in units, within each `span` of bytes."""
    vector_size = vectors[0].type.count
    low_indexes = [
        span_start + unit_start + source_start + byte_index
        for span_start in range(0, vector_size, span)
        for unit_start in range(0, span // 2, unit_size)
        for source_start in (0, vector_size)
        for byte_index in range(unit_size)
    ]
    high_indexes = [index + span // 2 for index in low_indexes]
    return [
        vectors[index & ~distance].shuffle(vectors[index | distance], high_indexes if index & distance else low_indexes)
        for index in range(len(vectors))
    ]


def _transpose_bits(vectors: list[Value]) -> list[Value]:
    """In each group of 8 vectors, swap bit `m` of each byte of vector `n` with bit `n` of that byte of vector `m`."""
    byte_type = vectors[0].type
    words = [vector.reinterpret(create_vector_type(I64, byte_type.count)) for vector in vectors]
    for group_start in range(0, len(words), 8):
        for shift, mask in ((1, 0x5555555555555555), (2, 0x3333333333333333), (4, 0x0F0F0F0F0F0F0F0F)):
            for index in range(group_start, group_start + 8):
                if not index & shift:
                    difference = (words[index] >> shift ^ words[index + shift]) & mask
                    words[index] ^= difference << shift
                    words[index + shift] ^= difference
    return [word.reinterpret(byte_type) for word in words]
