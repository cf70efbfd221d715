"""Generates a decoder and a validator of LZ4 blocks from untrusted sources. Both accept the same blocks.

They enforce every rule of the LZ4 block format, so any other decoder accepts what they accept:

- a match has a distance of at least 1, and starts inside the output;
- the last sequence has only literals, and ends both the input and the output;
- the last match starts at least `LAST_MATCH_MARGIN` bytes, and ends at least `MIN_LAST_LITERALS`, before the end.

Each length is checked before it is used, and each byte that steers the decoder is read once. So not even an input that
changes during the call causes an access outside the buffers.
"""

from wedgeline.formats.kernels.builder import (
    CACHE_LINE_SIZE,
    I8,
    I16,
    FunctionBuilder,
    Value,
    Variable,
    create_vector_type,
)
from wedgeline.formats.kernels.lz4_encoder import MAX_TOKEN_LENGTH, MIN_MATCH_LENGTH

LAST_MATCH_MARGIN = 12
MIN_LAST_LITERALS = 5
COPY_SIZE = 64
OUTPUT_PADDING = COPY_SIZE
PREFETCHED_LINE_COUNT = 3
CORRUPT = -1  # The kernel's result for invalid input.


def decode_block(
    code: FunctionBuilder, start: Value, end: Value, readable_end: Value, output: Value | None, size: Value
) -> None:
    """Decode the bytes from `start` to `end` to `size` bytes, or make the kernel return `CORRUPT`.

    Reads no byte from `readable_end` on. `output` needs `OUTPUT_PADDING` more bytes. If it is None, nothing is written.
    """
    source, position = code.create_variable(start), code.create_variable(0)
    literal_length = code.create_variable(0)
    # After the literals of any sequence but the last come a distance, a token and the last literals.
    source_limit, position_limit = end - (3 + MIN_LAST_LITERALS), size - LAST_MATCH_MARGIN
    code.return_if(start + 2 > end, CORRUPT)
    # Parsing waits for each token, and leaves the memory idle. So each sequence prefetches a part of the next block.
    prefetch_address = code.create_variable(end)
    with code.loop_forever() as break_if:
        for _ in range(PREFETCHED_LINE_COUNT):
            code.prefetch(prefetch_address)
            prefetch_address.increment(CACHE_LINE_SIZE)
        token = code.load_byte(source)
        source.increment(1)
        literal_length.assign(_read_length(code, token >> 4, source, end))
        break_if((source + literal_length > source_limit) | (position + literal_length > position_limit))
        if output is not None:
            _copy_literals(code, output + position, source, literal_length, readable_end)
        source.increment(literal_length)
        position.increment(literal_length)
        distance = code.load(source, I16).extend()
        source.increment(2)
        match_length = _read_length(code, token & MAX_TOKEN_LENGTH, source, end - 2) + MIN_MATCH_LENGTH
        code.return_if(distance == 0, CORRUPT)
        code.return_if(distance > position, CORRUPT)
        code.return_if(position + match_length > size - MIN_LAST_LITERALS, CORRUPT)
        if output is not None:
            _copy_match(code, output + position, distance, match_length)
        position.increment(match_length)
    code.return_if((source + literal_length != end) | (position + literal_length != size), CORRUPT)
    if output is not None:
        code.copy_memory(output + position, source, literal_length)


def _read_length(code: FunctionBuilder, field: Value, source: Variable, limit: Value) -> Value:
    """Return the length that starts with a token's `field`. `source` is below `limit`, and advances to it at most.

    The first extension byte is added without a branch, because its presence is unpredictable.
    """
    is_extended = field == MAX_TOKEN_LENGTH
    extension = code.create_variable(code.select(is_extended, code.load_byte(source), 0))
    length = code.create_variable(field + extension)
    source.increment(is_extended.extend())
    with code.branch_if(extension == 255, is_likely=False), code.loop_while(lambda: extension == 255):
        code.return_if(source >= limit, CORRUPT)
        extension.assign(code.load_byte(source))
        length.increment(extension)
        source.increment(1)
    return length + 0


def _copy_vectors(code: FunctionBuilder, target: Value, source: Value, length: Value) -> None:
    """Copy `length` bytes in ascending order, and up to `COPY_SIZE` more."""
    vector_type = create_vector_type(I8, COPY_SIZE)
    code.store(target, code.load(source, vector_type))
    with code.loop_range(COPY_SIZE, length, COPY_SIZE) as offset:
        code.store(target + offset, code.load(source + offset, vector_type))


def _copy_literals(code: FunctionBuilder, target: Value, source: Value, length: Value, readable_end: Value) -> None:
    with code.branch_if_else(source + length <= readable_end - COPY_SIZE, is_likely=True) as (if_far, if_near_end):
        with if_far:
            _copy_vectors(code, target, source, length)
        with if_near_end:
            code.copy_memory(target, source, length)


def _copy_match(code: FunctionBuilder, target: Value, distance: Value, length: Value) -> None:
    vector_type, source = create_vector_type(I8, COPY_SIZE), target - distance
    with code.branch_if_else(distance == 1) as (if_run, if_copy):
        with if_run:
            run = code.load_byte(source).broadcast(vector_type)
            code.store(target, run)
            with code.loop_range(COPY_SIZE, length, COPY_SIZE) as offset:
                code.store(target + offset, run)
        with if_copy, code.branch_if_else(distance >= code.select_minimum(length, COPY_SIZE)) as (if_apart, if_overlap):
            with if_apart:
                _copy_vectors(code, target, source, length)
            with if_overlap:
                # Each copy doubles the valid repetitions of the pattern at `source`, until they fill a vector.
                max_step, copied_size = code.create_constant(COPY_SIZE) // distance * distance, code.create_variable(0)
                with code.loop_while(lambda: copied_size < length):
                    code.store(target + copied_size, code.load(source, vector_type))
                    copied_size.increment(code.select_minimum(copied_size + distance, max_step))
