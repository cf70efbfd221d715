"""The checksum that HDF5's Fletcher-32 filter appends to a chunk, for chunks that bypass the filter pipeline.

Of `n` big-endian 16-bit words `w[i]`, the checksum is the pair sum(w[i]) and sum((n - i) * w[i]), modulo 65535. With
that modulus, swapping the bytes of a word multiplies it by 256. So the kernel reads the words as little-endian, and the
sums are corrected afterwards.
"""

import functools
import struct
from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np

from wedgeline.formats.compression import get_address

if TYPE_CHECKING:
    import h5py

FLETCHER32 = struct.Struct("<HH")  # The sum of the words, and the weighted sum.
MODULUS = 65535


def compute_fletcher32(chunk: bytes | memoryview) -> bytes:
    """Return the 4 bytes that follow `chunk` in a file. Releases the GIL."""
    return _encode_sums(chunk, _load_kernel(False)(get_address(chunk), len(chunk) // 2, 0))


class ChunkWriter:
    """Writes chunks, each with its Fletcher-32, past the filters of their datasets. Not thread-safe.

    HDF5 needs a chunk and its checksum in one buffer. That buffer is reused, and is filled in the pass that sums.
    """

    def __init__(self) -> None:
        self._buffer, self._address = memoryview(b""), 0

    def write_chunk(self, dataset_id: "h5py.h5d.DatasetID", start: tuple[int, ...], chunk: bytes | memoryview) -> None:
        """`start` is the index of the chunk's first element."""
        size = len(chunk)
        if len(self._buffer) < size + FLETCHER32.size:
            self._buffer = np.empty(2 * size + FLETCHER32.size, "u1").data  # Only the pages in use cost memory.
            self._address = get_address(self._buffer)
        sums = _load_kernel(True)(get_address(chunk), size // 2, self._address)
        copied_size = size - size % 2
        self._buffer[copied_size : size + FLETCHER32.size] = bytes(chunk[copied_size:]) + _encode_sums(chunk, sums)
        dataset_id.write_direct_chunk(start, self._buffer[: size + FLETCHER32.size])


@functools.cache
def _load_kernel(copies_words: bool) -> Callable[..., int]:
    from wedgeline.formats.kernels import compiler, fletcher32

    return compiler.load_kernel(fletcher32.sum_words, copies_words)


def _encode_sums(chunk: bytes | memoryview, sums: int) -> bytes:
    """Return the checksum of `chunk`, given the kernel's result for its whole words."""
    weighted_total, total = divmod(sums, 1 << 32)
    if len(chunk) % 2:  # The last byte is the first byte of a further word.
        total += chunk[-1]
        weighted_total += total
    return FLETCHER32.pack(_reduce_sum(256 * total), _reduce_sum(256 * weighted_total))


def _reduce_sum(value: int) -> int:
    """Return `value` modulo `MODULUS`. HDF5 gives 0 only for the sum 0, and `MODULUS` for its other multiples."""
    return value and (value - 1) % MODULUS + 1
