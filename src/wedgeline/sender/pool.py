"""Frame buffers in shared memory, which `sendfile` passes to a socket without a copy.

A buffer returns to the pool when the last view of it is gone, so a view that is kept never aliases another frame.
A socket may still refer to its pages then, if a copy was abandoned on a stalled receiver. The checksum of that copy was
computed before, so the receiver refuses it if the bytes have changed.
"""

import contextlib
import ctypes
import functools
import mmap
import operator
import os
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Callable

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.transport.shared_memory import MIN_SENDFILE_SIZE, SharedMemory, get_address

ARENA_SIZE = MAX_FRAME_SIZE
MIN_POOLED_SIZE = MIN_SENDFILE_SIZE
MAX_IDLE_BYTES = 256 << 20  # When the pool must grow, free buffers of other sizes keep at most this many bytes.
SIZE_CLASS_BITS = 2  # Four capacities for each power of two.

_Slot = tuple[SharedMemory, int]  # A slot is a shared memory and an offset in it.


class _Allocation(msgspec.Struct, eq=False):
    """Lives as long as any object that exports the buffer. Its constructor is native, so Ctrl-C cannot interrupt it."""

    slot: _Slot
    capacity: int
    free_slot: Callable[[], None]

    def create_view(self) -> memoryview:
        """Return a view of the whole slot, with an exporter of its own.

        It shares no managed buffer with other slots, whose export count threads would corrupt without the GIL.
        """
        arena, offset = self.slot
        exporter = (ctypes.c_ubyte * self.capacity).from_address(arena.address + offset)
        exporter.__dict__.update(allocation=self, memory=arena)
        return memoryview(exporter).cast("B")

    # A finalizer in Python would swallow the `KeyboardInterrupt` of a caller that drops a buffer, and lose the slot.
    __del__ = property(operator.attrgetter("free_slot"))


class FramePool:
    """Thread-safe."""

    def __init__(self) -> None:
        self._process_id = os.getpid()
        self._lock = threading.RLock()
        self._arena: SharedMemory | None = None
        self._arena_used_bytes = 0
        # These slots are free, and are keyed by capacity.
        self._resident_slots: defaultdict[int, deque[_Slot]] = defaultdict(deque)
        self._empty_slots: defaultdict[int, list[_Slot]] = defaultdict(list)  # These slots are free, and have no pages.

    def allocate_buffer(self, size: int) -> memoryview:
        """Return `size` writable bytes, with arbitrary contents."""
        if os.getpid() != self._process_id:  # A fork shares the pages, and would overwrite its parent's frames.
            raise InvalidRequestError("this process is a fork of the one that opened the sender; connect again in it")
        capacity = compute_capacity(size)
        with self._lock:
            free_slots = self._resident_slots[capacity]
            is_resident = bool(free_slots)
            arena, offset = slot = free_slots.pop() if is_resident else self._create_slot(capacity)
        if not is_resident:
            arena.populate_pages(offset, capacity)  # Without the lock, because it can take longer than filling them.
        return _Allocation(slot, capacity, functools.partial(free_slots.append, slot)).create_view()[:size]

    def take_buffer(self, view: memoryview) -> Payload:
        """Release the contiguous, pooled `view`, and return its bytes in a buffer that the caller cannot write to.

        Every view and array over a buffer keeps its exporter alive. If the exporter outlives the release, the caller
        could still change the bytes before their checksum is computed, so they are copied.
        """
        allocation: _Allocation = view.obj.__dict__["allocation"]
        exporter_reference = weakref.ref(view.obj)
        slot_view = allocation.create_view()
        payload = slot_view[get_address(view) - get_address(slot_view) :][: view.nbytes]
        with contextlib.suppress(BufferError):  # The caller holds an array over it.
            view.release()
        return payload if exporter_reference() is None else self.copy_payload(payload)

    def copy_payload(self, source: memoryview) -> Payload:
        if len(source) < MIN_POOLED_SIZE:
            return bytes(source)
        from wedgeline.sender.native.thread_team import copy_buffer  # Only a process with a sender needs LLVM.

        copy_buffer(buffer := self.allocate_buffer(len(source)), source)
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
        if self._arena is None or self._arena_used_bytes + capacity > ARENA_SIZE:
            self._arena, self._arena_used_bytes = SharedMemory(ARENA_SIZE), 0
        self._arena_used_bytes += capacity
        return self._arena, self._arena_used_bytes - capacity


def compute_capacity(size: int) -> int:
    """Return the memory that a buffer of `size` bytes takes."""
    step = max(1 << max(size.bit_length() - SIZE_CLASS_BITS - 1, 0), mmap.PAGESIZE)
    return -(-size // step) * step


def is_pooled(view: memoryview) -> bool:
    """Whether `view` is a writable view of a buffer of a pool."""
    return not view.readonly and isinstance(getattr(view.obj, "allocation", None), _Allocation)
