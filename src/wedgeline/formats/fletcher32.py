"""The checksum that HDF5's Fletcher-32 filter appends to a chunk, for chunks that bypass the filter pipeline.

Of `n` big-endian 16-bit words `w[i]`, the checksum is the pair sum(w[i]) and sum((n - i) * w[i]), modulo 65535. Two
properties of that modulus let NumPy compute it in one pass (journal/decisions/pixel-checksums.md):

- Swapping the bytes of a word multiplies it by 256. So the words are read as little-endian, and the sums are corrected.
- The modulus is 255 * 257, and a word's weight modulo either factor repeats after that many words. So words that are
  a multiple of 65535 apart can be added first, which leaves one short array to be weighted.
"""

import struct

import numpy as np

FLETCHER32 = struct.Struct("<HH")  # The sum of the words, and the weighted sum.
MODULUS = 65535
_WORD_INDEXES = np.arange(MODULUS, dtype="u8")


def compute_fletcher32(chunk: bytes | memoryview) -> bytes:
    """Return the 4 bytes that follow `chunk` in a file. `chunk` must be below 8 GB, or the column sums overflow."""
    word_count, has_odd_byte = divmod(len(chunk), 2)
    words = np.frombuffer(chunk, "<u2", word_count)
    tail = words[word_count - word_count % MODULUS :]
    if word_count < MODULUS:
        column_sums = tail.astype("u8")
    else:
        column_sums = words[: word_count - len(tail)].reshape(-1, MODULUS).sum(0, "u4").astype("u8")
        column_sums[: len(tail)] += tail
    odd_byte = chunk[-1] if has_odd_byte else 0  # It is the first byte of a further word.
    total = int(column_sums.sum())
    index_total = int(column_sums @ _WORD_INDEXES[: len(column_sums)])
    weighted_total = (word_count + has_odd_byte) * total - index_total
    return FLETCHER32.pack(_reduce_sum(256 * (total + odd_byte)), _reduce_sum(256 * (weighted_total + odd_byte)))


def _reduce_sum(value: int) -> int:
    """Return `value` modulo `MODULUS`. HDF5 gives 0 only for the sum 0, and `MODULUS` for its other multiples."""
    return value and (value - 1) % MODULUS + 1
