"""The kernel that computes the two sums of Fletcher-32."""

from wedgeline.formats.kernels.builder import I16, I32, FunctionBuilder, Value, create_vector_type

SEGMENT_VECTOR_COUNT = 256  # The weighted sum of this many 16-bit words still fits into 32 bits.
PREFETCH_DISTANCE = 4096  # Bytes. The CPU's own prefetcher stops at the end of each page.


def sum_words(code: FunctionBuilder, copies_words: bool, words: Value, word_count: Value, target: Value) -> Value:
    """Return sum(w[i]) in the low half and sum((n - i) * w[i]) in the high half, for `n` little-endian 16-bit words.

    Each half is only congruent to its sum modulo 65535, and is 0 only if that sum is 0. With `copies_words`, the same
    pass copies the words to `target`.
    """
    vector_size, vector_type = code.vector_size, create_vector_type(I32, code.vector_size)
    total, weighted_total = code.create_variable(0), code.create_variable(0)
    vectors_end, target_offset = words + (2 * word_count & -vector_size), target - words
    with code.loop_range(words, vectors_end, SEGMENT_VECTOR_COUNT * vector_size) as segment_start:
        segment_end = code.select_minimum(segment_start + SEGMENT_VECTOR_COUNT * vector_size, vectors_end)
        # For the even and the odd words of a vector: the sum of each column, and the sum of its running sums.
        sums = [[code.create_variable(code.create_constant(0, vector_type)) for _ in range(2)] for _ in range(2)]
        with code.loop_range(segment_start, segment_end, vector_size) as address:
            code.prefetch(address + PREFETCH_DISTANCE)
            pairs = code.load(address, vector_type)
            if copies_words:
                code.store(address + target_offset, pairs)
            for values, (column_sums, running_sums) in zip((pairs & 0xFFFF, pairs >> 16), sums, strict=True):
                column_sums.increment(values)
                running_sums.increment(column_sums)
        weighted_total.increment(total * (segment_end - segment_start >> 1))
        for parity, (column_sums, running_sums) in enumerate(sums):
            column_indexes = code.create_constant(tuple(range(parity, vector_size // 2, 2)), vector_type)
            total.increment(code.sum_elements(column_sums))
            weighted_total.increment(code.sum_elements(running_sums) * (vector_size // 2))
            weighted_total.assign(weighted_total - code.sum_elements(column_sums * column_indexes))
        total.assign(_fold_sum(total))
        weighted_total.assign(_fold_sum(weighted_total))
    with code.loop_range(vectors_end, words + 2 * word_count, 2) as address:
        word = code.load(address, I16)
        if copies_words:
            code.store(address + target_offset, word)
        total.increment(word.extend())
        weighted_total.increment(total)
    return _fold_sum(weighted_total) << 32 | _fold_sum(total)


def _fold_sum(value: Value) -> Value:
    """Return a number below 2**20 that is congruent to `value`, which is below 2**51, modulo 65535."""
    return (value & 0xFFFF) + (value >> 16 & 0xFFFF) + (value >> 32)
