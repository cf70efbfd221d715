"""The kernel that converts a row of pixels to floats. It is the only part of the search that depends on the dtype."""

import math
from typing import Any

import numpy as np
from llvmlite import ir

from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, F32, F64, I1, I16, I32, FunctionBuilder, Value

FLOAT_SIZE = 4
STEP_LENGTH = 32  # Each iteration converts this many pixels.
MAX_MAGNITUDE = 1e15  # Larger values are clipped, so that a sum of their squares is finite.
PREFETCH_DISTANCE = 4096  # Bytes.
SATURATED_BITS = -1  # These 32 bits are a NaN that no other pixel gets. They mark a value above the valid range.


def _load_bits(code: FunctionBuilder, address: Value) -> Value:
    """Return `STEP_LENGTH` bits as booleans. Without the mask registers of AVX-512, LLVM would extract them singly."""
    if code.vector_size == 64:
        return code.load(address, ir.VectorType(I1, STEP_LENGTH))
    words, indexes = code.load(address, ir.VectorType(I16, STEP_LENGTH // 16)), range(STEP_LENGTH)
    bits = code.create_constant(tuple(1 << index % 16 for index in indexes), ir.VectorType(I16, STEP_LENGTH))
    return words.shuffle(words, [index // 16 for index in indexes]) & bits == bits


def convert_row(
    code: FunctionBuilder, dtype: np.dtype[Any], pixels: Value, width: Value, mask: Value, limits: Value, output: Value
) -> Value:
    """Write `width` pixels to `output` as 32-bit floats, with NaN for each invalid one. Return 0.

    A pixel is valid if its bit in `mask` is set and it lies between the two values of `dtype` at `limits`. `mask` and
    `output` are padded to a multiple of `STEP_LENGTH` pixels, and the padding of `mask` is zero.
    """
    bit_count = 8 * dtype.itemsize
    element_type = {32: F32, 64: F64}[bit_count] if dtype.kind == "f" else ir.IntType(bit_count)
    vector_type, step_size = ir.VectorType(element_type, STEP_LENGTH), STEP_LENGTH * dtype.itemsize

    def get_sort_key(values: Value) -> Value:
        """The builder compares integers as signed."""
        return values ^ -(1 << bit_count - 1) if dtype.kind == "u" else values

    lowest, highest = (
        get_sort_key(code.load(limits + offset, element_type).broadcast(vector_type)) for offset in (0, dtype.itemsize)
    )

    def convert_vector(source: Value, column: Value) -> None:
        values = code.load(source, vector_type)
        key, is_unmasked = get_sort_key(values), _load_bits(code, mask + (column >> 3))
        floats = values.convert(ir.VectorType(F32, STEP_LENGTH), is_signed=dtype.kind != "u")
        if dtype.kind == "f" or dtype.itemsize == 8:
            floats = code.select_maximum(code.select_minimum(floats, MAX_MAGNITUDE), -MAX_MAGNITUDE)
        is_valid = is_unmasked & (key >= lowest) & (key <= highest)
        saturated = code.create_constant(SATURATED_BITS, ir.VectorType(I32, STEP_LENGTH)).reinterpret(floats.type)
        invalid = code.select(is_unmasked & (key > highest), saturated, math.nan)
        code.store(output + column * FLOAT_SIZE, code.select(is_valid, floats, invalid))

    vector_width = width & -STEP_LENGTH
    with code.loop_range(0, vector_width, STEP_LENGTH) as column:
        source = pixels + column * dtype.itemsize
        for offset in range(0, step_size, CACHE_LINE_SIZE):
            code.prefetch(source + (PREFETCH_DISTANCE + offset))
        convert_vector(source, column)
    with code.branch_if(vector_width < width):  # A whole vector would end after the row, and maybe after the image.
        remainder = code.allocate_on_stack(step_size)
        code.store(remainder, code.create_constant(0, vector_type))
        code.copy_memory(remainder, pixels + vector_width * dtype.itemsize, (width - vector_width) * dtype.itemsize)
        convert_vector(remainder, vector_width)
    return code.create_constant(0)
