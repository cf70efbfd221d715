"""The kernels that encode, decode and validate the blocks of a chunk. `formats.compression` describes the format."""

from wedgeline.formats.kernels import lz4_decoder, lz4_encoder
from wedgeline.formats.kernels.bitshuffle import SHORT_BLOCK_BUFFER_SIZE, ElementSource, shuffle_block, unshuffle_block
from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, I32, FunctionBuilder, Value, Variable

CORRUPT = lz4_decoder.CORRUPT
BLOCK_HEADER_SIZE = 4
# A workspace has, from its first whole cache line: the buffer for a short block, the encoder's tables and the planes.
_PLANES_OFFSET = SHORT_BLOCK_BUFFER_SIZE + lz4_encoder.WORKSPACE_SIZE + -lz4_encoder.WORKSPACE_SIZE % CACHE_LINE_SIZE


def get_workspace_size(block_size: int) -> int:
    return CACHE_LINE_SIZE + _PLANES_OFFSET + block_size + lz4_decoder.OUTPUT_PADDING


def _split_workspace(workspace: Value) -> tuple[Value, Value, Value]:
    """Return the addresses of the buffer for a short block, of the encoder's tables and of the planes."""
    start = workspace + (CACHE_LINE_SIZE - 1) & -CACHE_LINE_SIZE
    return start, start + SHORT_BLOCK_BUFFER_SIZE, start + _PLANES_OFFSET


def encode_blocks(
    code: FunctionBuilder,
    element_size: int,
    block_size: int,
    elements: Value,
    output: Value,
    element_count: Value,
    _element_size: Value,
    _block_length: Value,
) -> Value:
    """Write the bslz4 blocks of `elements`, and return their size. The arguments are those of `bshuf_compress_lz4`.

    `block_size` is at most 64 KiB. `output` must hold the worst case of LZ4, and `lz4_encoder.COPY_SIZE` more bytes.
    The kernel allocates its workspace of about 85 kB, so that any thread can call it. If that fails, it returns -1.
    """
    workspace = code.allocate_memory(get_workspace_size(block_size))
    code.return_if(workspace == 0, -1)
    size = element_count * element_size
    shuffled_size, target = size & -8 * element_size, code.create_variable(output)
    with code.loop_range(0, shuffled_size, block_size) as offset:
        current_size = code.select_minimum(shuffled_size - offset, block_size)
        source, next_block = code.create_variable(elements + offset), elements + offset + current_size
        with code.branch_if(current_size < CACHE_LINE_SIZE * 8 * element_size, is_likely=False):
            short_buffer = _split_workspace(workspace)[0]
            code.copy_memory(short_buffer, source, current_size)
            source.assign(short_buffer)

        # Each of the two steps prefetches half of the next block, so the memory is busy all the time.
        def get_elements(element_offset: Value, request_size: int) -> Value:
            address = next_block + (element_offset >> 1)
            for line_offset in range(0, request_size // 2, CACHE_LINE_SIZE):
                code.prefetch(address + line_offset)
            return source + element_offset

        second_half = next_block + (current_size >> 1)
        encode_block(
            code,
            element_size,
            get_elements,
            current_size,
            target,
            workspace,
            lambda plane_offset: code.prefetch(second_half + (plane_offset >> 1)),
        )
    code.copy_memory(target, elements + shuffled_size, size - shuffled_size)
    code.free_memory(workspace)
    return target - output + size - shuffled_size


def encode_block(
    code: FunctionBuilder,
    element_size: int,
    get_elements: ElementSource,
    size: Value,
    output: Variable,
    workspace: Value,
    prefetch: lz4_encoder.Prefetcher,
) -> None:
    """Write `size` bytes of elements as one block with its header, and advance `output`."""
    _, tables, planes = _split_workspace(workspace)
    plane_size, block_start = size // (8 * element_size), output + BLOCK_HEADER_SIZE
    shuffle_block(code, element_size, get_elements, planes, plane_size)
    output.assign(block_start)
    lz4_encoder.encode_planes(code, planes, plane_size, size, output, tables, prefetch)
    code.store(block_start - BLOCK_HEADER_SIZE, (output - block_start).truncate(I32).swap_bytes())


def _read_block_header(code: FunctionBuilder, source: Variable, end: Value) -> Value:
    """Return the address of the block whose header is at `source`, and advance `source` to the end of that block."""
    block_start = source + BLOCK_HEADER_SIZE
    code.return_if(block_start > end, CORRUPT)
    source.assign(block_start + code.load(source, I32).swap_bytes().extend())
    code.return_if(source > end, CORRUPT)
    return block_start


def decode_blocks(
    code: FunctionBuilder,
    element_size: int,
    start: Value,
    end: Value,
    size: Value,
    block_size: Value,
    elements: Value,
    workspace: Value,
) -> Value:
    """Decode the bslz4 blocks from `start` to `end` to `size` bytes of `elements`. Return 0 or `CORRUPT`.

    `block_size` is a positive multiple of 8 elements.
    """
    short_buffer, _, planes = _split_workspace(workspace)
    shuffled_size, source = size & -8 * element_size, code.create_variable(start)
    with code.loop_range(0, shuffled_size, block_size) as offset:
        current_size = code.select_minimum(shuffled_size - offset, block_size)
        block_start = _read_block_header(code, source, end)
        lz4_decoder.decode_block(code, block_start, source, end, planes, current_size)
        unshuffle_block(code, element_size, planes, elements + offset, current_size // (8 * element_size), short_buffer)
    code.return_if(source + size - shuffled_size > end, CORRUPT)
    code.copy_memory(elements + shuffled_size, source, size - shuffled_size)
    return code.create_constant(0)


def validate_blocks(
    code: FunctionBuilder, start: Value, end: Value, size: Value, block_size: Value, allows_raw_blocks: Value
) -> Value:
    """Return the address after the LZ4 blocks that decode to `size` bytes, or `CORRUPT`. `block_size` is positive.

    If `allows_raw_blocks` is 1, a block with as many bytes as its content is that content, as in HDF5's LZ4 filter.
    """
    source = code.create_variable(start)
    with code.loop_range(0, size, block_size) as offset:
        current_size = code.select_minimum(size - offset, block_size)
        block_start = _read_block_header(code, source, end)
        with code.branch_if((allows_raw_blocks == 0) | (source - block_start != current_size)):
            lz4_decoder.decode_block(code, block_start, source, end, None, current_size)
    return source
