"""The numba prototype of a bslz4 codec for 16-bit images. See journal/decisions/image-kernels.md.

It takes the bits of a plane with mask instructions, and its only matches are runs of zero words. Needs numba.
`image_codecs.py` times and checks it.
"""

import ctypes

import hdf5plugin
import numba
import numpy as np
from llvmlite import ir
from numba.extending import intrinsic

LANE_COUNT, BLOCK_LENGTH, PLANE_COUNT, HEADER_SIZE = 64, 32768, 16, 12
PLANE_STRIDE = BLOCK_LENGTH // LANE_COUNT + 8  # In words. The padding keeps the 16 planes in different cache sets.
library = ctypes.CDLL(hdf5plugin.get_config().registered_filters["bshuf"])
compress_lz4 = library.LZ4_compress_default
compress_lz4.argtypes, compress_lz4.restype = [ctypes.c_size_t] * 2 + [ctypes.c_int] * 2, ctypes.c_int
shuffle_bits, unshuffle_bits = library.bshuf_bitshuffle, library.bshuf_bitunshuffle
for function in (shuffle_bits, unshuffle_bits):
    function.argtypes, function.restype = [ctypes.c_size_t] * 5, ctypes.c_int64
compile_kernel = numba.njit(nogil=True, error_model="numpy")
I1, I8, I16, I64 = map(ir.IntType, (1, 8, 16, 64))
BITS, BYTES, PIXELS = (ir.VectorType(element, LANE_COUNT) for element in (I1, I8, I16))


def _get_pointer(context, builder, array_type, array, index, target_type):
    data = context.make_array(array_type)(context, builder, array).data
    return builder.bitcast(builder.gep(data, [index]), target_type.as_pointer())


def _broadcast(vector_type, value):
    return ir.Constant(vector_type, [value] * LANE_COUNT)


@intrinsic
def split_planes(_, pixels, pixel_index, planes, word_index, stride):
    """Write bit p of 64 pixels to `planes[word_index + p * stride]`."""

    def generate_code(context, builder, signature, arguments):
        values = builder.load(_get_pointer(context, builder, signature.args[0], *arguments[:2], PIXELS), align=1)
        halves = builder.trunc(values, BYTES), builder.trunc(builder.lshr(values, _broadcast(PIXELS, 8)), BYTES)
        for plane in range(PLANE_COUNT):
            bits = builder.and_(halves[plane // 8], _broadcast(BYTES, 1 << plane % 8))
            word = builder.bitcast(builder.icmp_unsigned("!=", bits, _broadcast(BYTES, 0)), I64)
            index = builder.add(arguments[3], builder.mul(arguments[4], I64(plane)))
            builder.store(word, _get_pointer(context, builder, signature.args[2], arguments[2], index, I64))

    return numba.void(pixels, numba.int64, planes, numba.int64, numba.int64), generate_code


@intrinsic
def join_planes(_, pixels, pixel_index, planes, word_index, stride):
    """The inverse of `split_planes`."""

    def generate_code(context, builder, signature, arguments):
        halves = [_broadcast(BYTES, 0)] * 2
        for plane in range(PLANE_COUNT):
            index = builder.add(arguments[3], builder.mul(arguments[4], I64(plane)))
            word = builder.load(_get_pointer(context, builder, signature.args[2], arguments[2], index, I64))
            with_bit = builder.or_(halves[plane // 8], _broadcast(BYTES, 1 << plane % 8))
            halves[plane // 8] = builder.select(builder.bitcast(word, BITS), with_bit, halves[plane // 8])
        low, high = (builder.zext(half, PIXELS) for half in halves)
        values = builder.or_(low, builder.shl(high, _broadcast(PIXELS, 8)))
        builder.store(values, _get_pointer(context, builder, signature.args[0], *arguments[:2], PIXELS), align=1)

    return numba.void(pixels, numba.int64, planes, numba.int64, numba.int64), generate_code


@intrinsic
def find_set_lanes(_, words, index):
    """Return a mask whose bit i is set if `words[index + i]` is not zero."""

    def generate_code(context, builder, signature, arguments):
        words_type = ir.VectorType(I64, LANE_COUNT)
        values = builder.load(_get_pointer(context, builder, signature.args[0], *arguments, words_type), align=1)
        return builder.bitcast(builder.icmp_unsigned("!=", values, _broadcast(words_type, 0)), I64)

    return numba.int64(words, numba.int64), generate_code


@intrinsic
def count_trailing_zeros(_, word):
    return numba.int64(numba.int64), lambda context, builder, signature, arguments: builder.cttz(arguments[0], I1(0))


@intrinsic
def copy_vector(_, target, target_index, source, source_index):
    """Copy 64 bytes."""

    def generate_code(context, builder, signature, arguments):
        values = builder.load(_get_pointer(context, builder, signature.args[2], *arguments[2:], BYTES), align=1)
        builder.store(values, _get_pointer(context, builder, signature.args[0], *arguments[:2], BYTES), align=1)

    return numba.void(target, numba.int64, source, numba.int64), generate_code


@intrinsic
def prefetch_line(_, address):
    """Start loading 64 bytes into the second-level cache. An invalid address is ignored."""

    def generate_code(context, builder, signature, arguments):
        word = ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [I8.as_pointer(), word, word, word])
        function = builder.module.declare_intrinsic("llvm.prefetch", fnty=function_type)
        builder.call(function, [builder.inttoptr(arguments[0], I8.as_pointer()), word(0), word(2), word(1)])

    return numba.void(numba.int64), generate_code


@numba.njit(inline="always")
def write_big_endian(output, offset, value, size):
    for index in range(size):
        output[offset + index] = value >> 8 * (size - 1 - index) & 255


@numba.njit(inline="always")
def write_extra_length(output, offset, length):
    if length >= 15:
        length -= 15
        while length >= 255:
            output[offset], offset, length = 255, offset + 1, length - 255
        output[offset], offset = length, offset + 1
    return offset


@compile_kernel
def encode_zero_runs(words, word_count, output, offset, next_address):
    """Write `words` as an LZ4 block whose only matches are runs of zero words. Return the end offset.

    Meanwhile, prefetch as many bytes from `next_address`.
    """
    content, literal_start, run_start, previous_bit = words.view(np.uint8), 0, 0, 1
    for base in range(0, word_count, LANE_COUNT):
        mask = find_set_lanes(words, base)
        for index in range(0, LANE_COUNT, 8):
            prefetch_line(next_address + (base + index) * 8)
        if word_count - base - 2 < LANE_COUNT:  # An LZ4 block must end with at least 12 literal bytes.
            mask |= -1 << max(word_count - base - 2, 0)
        edges, previous_bit = mask ^ (mask << 1 | previous_bit), mask >> 63 & 1
        while edges:
            lane = count_trailing_zeros(edges)
            edges &= edges - 1
            if not mask >> lane & 1:
                run_start = (base + lane) * 8 + 1  # The first zero byte is the literal that the match repeats.
                continue
            literal_length, match_length = run_start - literal_start, (base + lane) * 8 - run_start - 4
            output[offset] = min(literal_length, 15) << 4 | min(match_length, 15)
            offset = write_extra_length(output, offset + 1, literal_length)
            for index in range(0, literal_length, LANE_COUNT):
                copy_vector(output, offset + index, content, literal_start + index)
            offset += literal_length
            output[offset], output[offset + 1] = 1, 0
            offset, literal_start = write_extra_length(output, offset + 2, match_length), (base + lane) * 8
    literal_length = word_count * 8 - literal_start
    output[offset] = min(literal_length, 15) << 4
    offset = write_extra_length(output, offset + 1, literal_length)
    for index in range(0, literal_length, LANE_COUNT):
        copy_vector(output, offset + index, content, literal_start + index)
    return offset + literal_length


@compile_kernel
def compress_block(pixels, scratch, output, offset, uses_library, next_pixels):
    """Append one block, whose length is a multiple of 8. Return the end offset."""
    word_count, planes, words = len(pixels) // LANE_COUNT, scratch[0], scratch[1]
    if len(pixels) == BLOCK_LENGTH:
        for index in range(word_count):
            split_planes(pixels, index * LANE_COUNT, planes, index, PLANE_STRIDE)
        for plane in range(PLANE_COUNT):
            for index in range(0, word_count, 8):
                copy_vector(words, plane * word_count + index, planes, plane * PLANE_STRIDE + index)
    else:
        shuffle_bits(pixels.ctypes.data, words.ctypes.data, len(pixels), 2, len(pixels))
    if uses_library:
        address = output.ctypes.data + numba.uint64(offset + 4)
        end = offset + 4 + compress_lz4(words.ctypes.data, address, len(pixels) * 2, len(output) - offset - 4)
    else:
        end = encode_zero_runs(words, len(pixels) // 4, output, offset + 4, next_pixels.ctypes.data)
    write_big_endian(output, offset, end - offset - 4, 4)
    return end


@compile_kernel
def create_scratch():
    return np.empty((2, PLANE_COUNT * PLANE_STRIDE), np.uint64)


@compile_kernel
def finish_chunk(pixels, output, offset):
    write_big_endian(output, 0, len(pixels) * 2, 8)
    write_big_endian(output, 8, BLOCK_LENGTH * 2, 4)
    remainder = pixels[len(pixels) // 8 * 8 :].view(np.uint8)
    output[offset : offset + len(remainder)] = remainder
    return offset + len(remainder)


@compile_kernel
def compress_image(pixels, output, uses_library):
    """Write a chunk, and return its size. `output` needs 1.01 times the size of `pixels`, plus 1 KiB.

    With `uses_library`, the bytes equal those of the bitshuffle library.
    """
    scratch, offset, length = create_scratch(), HEADER_SIZE, len(pixels) // 8 * 8
    for start in range(0, length, BLOCK_LENGTH):
        end = min(start + BLOCK_LENGTH, length)
        offset = compress_block(pixels[start:end], scratch, output, offset, uses_library, pixels[end:])
    return finish_chunk(pixels, output, offset)


@numba.njit(inline="always")
def read_length(chunk, offset, end, length):
    """Return an LZ4 length with its extra bytes, and the next offset, which exceeds `end` if they are truncated."""
    has_more = length == 15
    while has_more:
        byte = numba.int64(chunk[numba.uint64(offset)]) if offset < end else 0
        length, offset, has_more = length + byte, offset + 1, byte == 255
    return length, offset


@compile_kernel
def decode_block(chunk, offset, end, output, size, only_validates, zeros):
    """Decode LZ4 from `chunk[offset:end]` to `size` bytes. `output` needs 64 more. Return False if it is corrupt."""
    position = 0
    while offset < end:
        token = numba.int64(chunk[numba.uint64(offset)])
        length, offset = read_length(chunk, offset + 1, end, token >> 4)
        if offset + length > end or position + length > size:
            return False
        if only_validates:
            pass
        elif offset + length + LANE_COUNT <= len(chunk):
            for index in range(0, length, LANE_COUNT):
                copy_vector(output, position + index, chunk, offset + index)
        else:
            for index in range(length):
                output[position + index] = chunk[offset + index]
        offset, position = offset + length, position + length
        if offset + 2 > end:
            return offset == end and position == size
        distance = numba.int64(chunk[numba.uint64(offset)]) | numba.int64(chunk[numba.uint64(offset + 1)]) << 8
        length, offset = read_length(chunk, offset + 2, end, token & 15)
        length += 4
        if not 0 < distance <= position or position + length > size - 5:
            return False
        if only_validates:
            pass
        elif distance >= min(length, LANE_COUNT):
            for index in range(0, length, LANE_COUNT):
                copy_vector(output, position + index, output, position + index - distance)
        elif distance == 1 and not output[numba.uint64(position - 1)]:
            for index in range(0, length, LANE_COUNT):
                copy_vector(output, position + index, zeros, 0)
        else:
            index = 0
            while index < length:  # Each step doubles the repeated pattern, up to 64 bytes a step.
                step = min(index + distance, LANE_COUNT // distance * distance)
                copy_vector(output, position + index, output, position - distance)
                index += step
        position += length
    return False


@compile_kernel
def decompress_image(chunk, pixels, only_validates):
    """Fill `pixels` from a chunk with blocks of at most 64 KiB. Return False if the chunk is corrupt."""
    words, offset, length = create_scratch()[0], HEADER_SIZE, len(pixels) // 8 * 8
    zeros = np.zeros(LANE_COUNT, np.uint8)
    block_length = (int(chunk[9]) << 16 | int(chunk[10]) << 8 | int(chunk[11])) // 2
    if chunk[8] or not 0 < block_length <= BLOCK_LENGTH or block_length % 8:
        return False
    for start in range(0, length, block_length):
        block, size = pixels[start : min(start + block_length, length)], 0
        for byte in chunk[offset : offset + 4]:
            size = size << 8 | numba.int64(byte)
        offset += 4 + size
        if offset > len(chunk):
            return False
        if not decode_block(chunk, offset - size, offset, words.view(np.uint8), block.nbytes, only_validates, zeros):
            return False
        if only_validates:
            continue
        if len(block) % LANE_COUNT:
            unshuffle_bits(words.ctypes.data, block.ctypes.data, len(block), 2, len(block))
        else:
            for index in range(len(block) // LANE_COUNT):
                join_planes(block, index * LANE_COUNT, words, index, len(block) // LANE_COUNT)
    remainder = pixels[length:].view(np.uint8)
    if offset + len(remainder) > len(chunk):
        return False
    remainder[:] = chunk[offset : offset + len(remainder)]
    return True
