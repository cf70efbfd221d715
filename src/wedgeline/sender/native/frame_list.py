"""The frames of a batch as native code sees them: where their bytes are, and the table that lists them.

The checksums are computed once, under a mutex, by whichever thread needs them first. So every copy of the batch names
the same ones, even if a zero-copy payload changes.
"""

import ctypes
import functools
from array import array
from enum import IntEnum
from typing import Any

import xxhash

from wedgeline.formats.kernels.builder import I32, I64, FunctionBuilder, Value
from wedgeline.formats.kernels.compiler import load_kernel
from wedgeline.protocol.records import ROW, Payload
from wedgeline.sender.native.primitives import (
    PY_BUFFER_WORD_COUNT,
    WORD_SIZE,
    allocate_words,
    call_function,
    get_field_address,
    is_success,
    keep_gil,
    libc,
    load_field,
    store_field,
)
from wedgeline.transport.shared_memory import locate_payload

ENTRY_SIZE = ROW.size  # An entry of each of the three arrays below has two words.

_xxhash_library = ctypes.CDLL(xxhash._xxhash.__file__)  # type: ignore[attr-defined]
# This is `compute_checksum`, through xxHash's C API. On x86, only the dispatching variant uses AVX2.
XXH3 = getattr(_xxhash_library, "XXH3_64bits_dispatch", _xxhash_library.XXH3_64bits)


class Frames(IntEnum):
    MUTEX = 0  # Zeros are an unlocked `pthread_mutex_t`.
    HAS_CHECKSUMS = 8
    SIZE = 9  # The size of each array in bytes.
    TABLE = 10  # The address of the rows.
    VECTORS = 11  # The address of a `struct iovec` for each payload.
    LOCATIONS = 12  # The address of a file descriptor and an offset for each payload, or 0.


_FRAMES_SIZE = (max(Frames) + 1) * WORD_SIZE


def compute_checksums(code: FunctionBuilder, frames: Value) -> Value:
    call_function(code, libc.pthread_mutex_lock, get_field_address(frames, Frames.MUTEX))
    with code.branch_if(load_field(frames, Frames.HAS_CHECKSUMS) == 0):
        table, vectors = load_field(frames, Frames.TABLE), load_field(frames, Frames.VECTORS)
        with code.loop_range(0, load_field(frames, Frames.SIZE), ENTRY_SIZE) as offset:
            address, size = code.load(vectors + offset, I64), code.load(vectors + offset + WORD_SIZE, I64)
            code.store(table + offset + WORD_SIZE, call_function(code, XXH3, address, size))
        store_field(frames, Frames.HAS_CHECKSUMS, 1)
    call_function(code, libc.pthread_mutex_unlock, get_field_address(frames, Frames.MUTEX))
    return code.create_constant(0)


def _describe_frames(code: FunctionBuilder, frames: Value, numbers: Value, payloads: Value) -> Value:
    """Fill in the vectors, and the numbers and sizes of the table, from two tuples. Needs the GIL."""
    python, buffer = ctypes.pythonapi, allocate_words(code, PY_BUFFER_WORD_COUNT)
    table, vectors = load_field(frames, Frames.TABLE), load_field(frames, Frames.VECTORS)
    with code.loop_range(0, load_field(frames, Frames.SIZE), ENTRY_SIZE) as offset:
        number = call_function(code, python.PyTuple_GetItem, numbers, offset // ENTRY_SIZE)
        payload = call_function(code, python.PyTuple_GetItem, payloads, offset // ENTRY_SIZE)
        code.return_if(is_success(call_function(code, python.PyObject_GetBuffer, payload, buffer, 0)) ^ 1, -1)
        address, size = load_field(buffer, 0), load_field(buffer, 2)
        call_function(code, python.PyBuffer_Release, buffer)
        code.store(vectors + offset, address)
        code.store(vectors + offset + WORD_SIZE, size)
        code.store(table + offset, call_function(code, python.PyLong_AsLong, number).truncate(I32))
        code.store(table + offset + WORD_SIZE // 2, size.truncate(I32))
    return code.create_constant(0)


@functools.cache
def load_frame_kernels() -> tuple[Any, Any]:
    """Both keep the GIL. The checksums of a batch that was acknowledged exist, so that call returns at once."""
    return keep_gil(load_kernel(_describe_frames)), keep_gil(load_kernel(compute_checksums))


class FrameList:
    """Keeps `payloads` alive. None of them may be released or resized, which only the batch that owns them could do."""

    def __init__(self, numbers: list[int], payloads: list[Payload], table: bytes | None) -> None:
        """`table` is given if the checksums are known."""
        self._payloads, number_tuple = tuple(payloads), tuple(numbers)
        self.table_size = len(payloads) * ENTRY_SIZE
        self._table = array("q", table or bytes(self.table_size))
        self._vectors = array("q", bytes(self.table_size))
        self._locations = _locate_payloads(payloads)
        # The size of the smallest payload, or 0 if `sendfile` takes them all.
        self.min_unpooled_size = 0 if self._locations else min(map(len, payloads))
        self._fields = fields = array("q", bytes(_FRAMES_SIZE))
        fields[Frames.HAS_CHECKSUMS] = table is not None
        fields[Frames.SIZE] = self.table_size
        fields[Frames.TABLE] = self._table.buffer_info()[0]
        fields[Frames.VECTORS] = self._vectors.buffer_info()[0]
        fields[Frames.LOCATIONS] = self._locations.buffer_info()[0] if self._locations else 0
        self.address = fields.buffer_info()[0]
        describe_frames, self._compute_checksums = load_frame_kernels()
        describe_frames(self.address, id(number_tuple), id(self._payloads))

    def get_table(self) -> bytes:
        self._compute_checksums(self.address)
        return self._table.tobytes()


def _locate_payloads(payloads: list[Payload]) -> "array[int] | None":
    """Return None unless every payload is worth a `sendfile`."""
    words: list[int] = []
    for payload in payloads:
        if (location := locate_payload(payload)) is None:
            return None
        words += location[0].descriptor, location[1]
    return array("q", words)
