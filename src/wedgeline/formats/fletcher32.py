"""The checksum that HDF5's Fletcher-32 filter appends to a chunk, for chunks that bypass the filter pipeline.

Of `n` big-endian 16-bit words `w[i]`, the checksum is the pair sum(w[i]) and sum((n - i) * w[i]), modulo 65535. With
that modulus, swapping the bytes of a word multiplies it by 256. So the kernel reads the words as little-endian, and the
sums are corrected afterwards.
"""

import struct

from wedgeline.formats.compression import get_address

FLETCHER32 = struct.Struct("<HH")  # The sum of the words, and the weighted sum.
MODULUS = 65535


def compute_fletcher32(chunk: bytes | memoryview) -> bytes:
    """Return the 4 bytes that follow `chunk` in a file. Releases the GIL."""
    from wedgeline.formats.kernels import compiler, fletcher32

    sums = compiler.load_kernel(fletcher32.sum_words)(get_address(chunk), len(chunk) // 2)
    weighted_total, total = divmod(sums, 1 << 32)
    if len(chunk) % 2:  # The last byte is the first byte of a further word.
        total += chunk[-1]
        weighted_total += total
    return FLETCHER32.pack(_reduce_sum(256 * total), _reduce_sum(256 * weighted_total))


def _reduce_sum(value: int) -> int:
    """Return `value` modulo `MODULUS`. HDF5 gives 0 only for the sum 0, and `MODULUS` for its other multiples."""
    return value and (value - 1) % MODULUS + 1
