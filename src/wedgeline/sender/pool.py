"""Frame buffers in shared memory, which `sendfile` passes to a socket without a copy.

A buffer returns to the pool when the last view of it is gone, so a view that is kept never aliases another frame.
A socket may still refer to its pages then, if a copy was abandoned on a stalled receiver. The checksum of that copy was
computed before, so the receiver refuses it if the bytes have changed.
"""

import contextlib
import ctypes
import mmap
import os
import threading
import weakref
from collections import defaultdict, deque

from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload

ARENA_SIZE = MAX_FRAME_SIZE
MIN_POOLED_SIZE = 256 << 10  # Below this, a copy costs less than a system call of its own.
MAX_IDLE_BYTES = 256 << 20  # In free buffers of other sizes, when the pool must grow.
SIZE_CLASS_BITS = 2  # Four capacities for each power of two.
HUGE_PAGE_SIZE = 2 << 20

_MFD_CLOEXEC = 1
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25  # Linux 6.1. Unlike `MADV_HUGEPAGE`, it works under the default `shmem_enabled=never`.
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_libc.mmap.restype = ctypes.c_void_p
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def _get_address(buffer: mmap.mmap | memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class _Arena:
    """Its pages take memory only from `populate_pages` on."""

    def __init__(self) -> None:
        self.descriptor: int = _libc.memfd_create(b"wedgeline-frames", _MFD_CLOEXEC)  # Conda's `os` lacks it.
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), f"cannot create memory for frames: {os.strerror(ctypes.get_errno())}")
        weakref.finalize(self, os.close, self.descriptor).atexit = False
        os.ftruncate(self.descriptor, ARENA_SIZE)
        # Huge pages need an aligned address, so the file is mapped over a part of a larger mapping, which owns it.
        self._mapping = mmap.mmap(-1, ARENA_SIZE + HUGE_PAGE_SIZE, mmap.MAP_PRIVATE)
        self._padding = -_get_address(self._mapping) % HUGE_PAGE_SIZE
        self.address = _get_address(self._mapping) + self._padding
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        if _libc.mmap(self.address, ARENA_SIZE, protection, flags, self.descriptor, 0) != self.address:
            raise MemoryError(f"cannot map {ARENA_SIZE} bytes for frames: {os.strerror(ctypes.get_errno())}")
        self.memory = memoryview(self._mapping)[self._padding :]
        self.used_bytes = 0

    def populate_pages(self, offset: int, size: int) -> None:
        """Huge pages fault in and are sent faster; a kernel that refuses them uses small ones."""
        page_offsets = range(-(-offset // HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE, offset + size, HUGE_PAGE_SIZE)
        for page_offset in page_offsets:
            self.memory[page_offset] = 0  # An empty range cannot be collapsed.
        _libc.madvise(self.address + page_offsets.start, len(page_offsets) * HUGE_PAGE_SIZE, _MADV_COLLAPSE)

    def free_pages(self, offset: int, size: int) -> None:
        self._mapping.madvise(mmap.MADV_REMOVE, self._padding + offset, size)


_Slot = tuple[_Arena, int]  # With its offset.


class _Allocation:
    """Lives as long as any object that exports the buffer."""

    def __init__(self, slot: _Slot, capacity: int, free_slots: deque[_Slot]) -> None:
        self.slot = slot
        self._capacity = capacity
        self._free_slots = free_slots

    def create_view(self) -> memoryview:
        """Return a view of the whole slot, with an exporter of its own."""
        arena, offset = self.slot
        exporter = (ctypes.c_ubyte * self._capacity).from_buffer(arena.memory, offset)
        exporter.__dict__["allocation"] = self
        return memoryview(exporter).cast("B")

    def __del__(self) -> None:
        self._free_slots.append(self.slot)


class FramePool:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._arena: _Arena | None = None
        self._resident_slots: defaultdict[int, deque[_Slot]] = defaultdict(deque)  # Free, by capacity.
        self._empty_slots: defaultdict[int, list[_Slot]] = defaultdict(list)  # Free, and without pages.

    def allocate_buffer(self, size: int) -> memoryview:
        """Return `size` writable bytes, with arbitrary contents."""
        step = max(1 << max(size.bit_length() - SIZE_CLASS_BITS - 1, 0), mmap.PAGESIZE)
        capacity = -(-size // step) * step
        with self._lock:
            free_slots = self._resident_slots[capacity]
            is_resident = bool(free_slots)
            arena, offset = slot = free_slots.pop() if is_resident else self._create_slot(capacity)
        if not is_resident:
            arena.populate_pages(offset, capacity)  # Without the lock, because it can take longer than filling them.
        return _Allocation(slot, capacity, free_slots).create_view()[:size]

    def take_buffer(self, view: memoryview) -> Payload:
        """Release the contiguous, pooled `view`, and return its bytes in a buffer that the caller cannot write to.

        Every view and array over a buffer keeps its exporter alive. If the exporter outlives the release, the caller
        could still change the bytes before their checksum is computed, so they are copied.
        """
        allocation: _Allocation = view.obj.__dict__["allocation"]
        exporter_reference = weakref.ref(view.obj)
        slot_view = allocation.create_view()
        payload = slot_view[_get_address(view) - _get_address(slot_view) :][: view.nbytes]
        with contextlib.suppress(BufferError):  # The caller holds an array over it.
            view.release()
        return payload if exporter_reference() is None else self.copy_payload(payload)

    def copy_payload(self, source: memoryview) -> Payload:
        if len(source) < MIN_POOLED_SIZE:
            return bytes(source)
        buffer = self.allocate_buffer(len(source))
        if source.readonly:
            buffer[:] = source
        else:
            ctypes.memmove(_get_address(buffer), _get_address(source), len(source))  # Releases the GIL.
        return buffer

    def _create_slot(self, capacity: int) -> _Slot:
        idle_bytes = sum(size * len(slots) for size, slots in self._resident_slots.items())
        for size, slots in self._resident_slots.items():
            while slots and idle_bytes > MAX_IDLE_BYTES:
                arena, offset = slot = slots.popleft()
                arena.free_pages(offset, size)
                self._empty_slots[size].append(slot)
                idle_bytes -= size
        if self._empty_slots[capacity]:
            return self._empty_slots[capacity].pop()
        if self._arena is None or self._arena.used_bytes + capacity > ARENA_SIZE:
            self._arena = _Arena()
        self._arena.used_bytes += capacity
        return self._arena, self._arena.used_bytes - capacity


def is_pooled(view: memoryview) -> bool:
    """Whether `view` is a writable view of a buffer of a pool."""
    return not view.readonly and isinstance(getattr(view.obj, "allocation", None), _Allocation)


def locate_payload(payload: Payload) -> tuple[int, int] | None:
    """Return the file descriptor and the offset of a pooled payload that is worth a `sendfile`."""
    if len(payload) < MIN_POOLED_SIZE or type(payload) is not memoryview or not is_pooled(payload):
        return None
    arena = payload.obj.__dict__["allocation"].slot[0]
    return arena.descriptor, _get_address(payload) - arena.address
