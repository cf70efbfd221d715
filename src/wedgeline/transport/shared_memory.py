"""Memory with a file descriptor, which `sendfile` passes to a socket without a copy and with one release of the GIL.

The socket refers to the pages until the peer has read them. Whoever reuses them earlier relies on the peer's checksum.
"""

import ctypes
import itertools
import mmap
import os
import weakref
from collections.abc import Sequence
from typing import Self

from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.records import Payload
from wedgeline.transport.connection import Connection

HUGE_PAGE_SIZE = 2 << 20
MIN_SENDFILE_SIZE = 256 << 10  # Below this, a copy costs less than a system call of its own.

_MFD_CLOEXEC = 1
_MAP_FIXED = 0x10
_MADV_POPULATE_WRITE = 23  # Linux 5.14.
_MADV_COLLAPSE = 25  # Linux 6.1. Unlike `MADV_HUGEPAGE`, it works under the default `shmem_enabled=never`.
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_libc.mmap.restype = ctypes.c_void_p
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def get_address(buffer: mmap.mmap | memoryview | bytearray) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class SharedMemory(mmap.mmap):
    """Its pages take memory only once they are used. It owns `descriptor`, which is that of another's memory if given.

    Huge pages need an aligned address, so the file is mapped over a part of this larger anonymous mapping.
    """

    def __new__(cls, capacity: int, descriptor: int | None = None) -> Self:
        return super().__new__(cls, -1, capacity + HUGE_PAGE_SIZE, mmap.MAP_PRIVATE)

    def __init__(self, capacity: int, descriptor: int | None = None) -> None:
        self.capacity = capacity
        # Conda's `os` lacks `memfd_create`.
        self.descriptor: int = _libc.memfd_create(b"wedgeline", _MFD_CLOEXEC) if descriptor is None else descriptor
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), f"cannot create memory for frames: {os.strerror(ctypes.get_errno())}")
        weakref.finalize(self, os.close, self.descriptor).atexit = False
        os.ftruncate(self.descriptor, capacity)
        self._padding = -get_address(self) % HUGE_PAGE_SIZE
        self.address = get_address(self) + self._padding
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        if _libc.mmap(self.address, capacity, protection, flags, self.descriptor, 0) != self.address:
            raise MemoryError(f"cannot map {capacity} bytes for frames: {os.strerror(ctypes.get_errno())}")
        # This advice serves a kernel without `MADV_COLLAPSE`.
        _libc.madvise(self.address, capacity, mmap.MADV_HUGEPAGE)

    def create_view(self, offset: int, size: int) -> memoryview:
        """Each thread needs its own. Without the GIL, threads that slice one view corrupt its export count."""
        return memoryview(self)[self._padding + offset : self._padding + offset + size]

    def populate_pages(self, offset: int, size: int) -> None:
        """Fault pages in, without the GIL, and safely while they are in use. An older kernel ignores the advice."""
        page_offsets = range(-(-offset // HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE, offset + size, HUGE_PAGE_SIZE)
        for page_offset in page_offsets:
            _libc.madvise(self.address + page_offset, 1, _MADV_POPULATE_WRITE)  # An empty range cannot be collapsed.
        collapsed_size = min(len(page_offsets) * HUGE_PAGE_SIZE, max(self.capacity - page_offsets.start, 0))
        _libc.madvise(self.address + page_offsets.start, collapsed_size, _MADV_COLLAPSE)
        _libc.madvise(self.address + offset, size, _MADV_POPULATE_WRITE)

    def free_pages(self, offset: int, size: int) -> None:
        self.madvise(mmap.MADV_REMOVE, self._padding + offset, size)


def locate_payload(payload: Payload) -> tuple[SharedMemory, int] | None:
    """Return the memory and the offset of a payload that is worth a `sendfile`.

    An exporter other than the `SharedMemory` itself names it in the attribute `memory`.
    """
    if type(payload) is not memoryview or len(payload) < MIN_SENDFILE_SIZE or payload.readonly:
        return None
    memory = getattr(payload.obj, "memory", payload.obj)
    return (memory, get_address(payload) - memory.address) if isinstance(memory, SharedMemory) else None


def send_without_copy(connection: Connection, message: object, payloads: Sequence[Payload]) -> None:
    """Like `Connection.send_message`, which it calls unless every payload is large and in shared memory."""
    locations = list(filter(None, itertools.takewhile(bool, map(locate_payload, payloads))))
    if not payloads or len(locations) < len(payloads):
        connection.send_message(message, payloads)
        return
    connection.send_header(encode_message(message))
    for (memory, offset), payload in zip(locations, payloads, strict=True):
        end = offset + len(payload)
        while offset < end:
            offset += os.sendfile(connection.socket.fileno(), memory.descriptor, offset, end - offset)
