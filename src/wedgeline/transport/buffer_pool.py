"""An arena of page-aligned buffers, which `O_DIRECT` requires and which never page-fault on the data path."""

import bisect
import contextlib
import ctypes
import mmap
import threading
from collections import deque
from collections.abc import Callable

PAGE_SIZE = 4096
_MADV_POPULATE_WRITE = 23
_POPULATE_STEP = 16 << 20


def _map_memory(size: int) -> mmap.mmap:
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # A kernel without transparent huge pages refuses the advice.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def _populate(memory: memoryview) -> None:
    """Fault `memory` in, without the GIL. A kernel before 5.14 ignores the advice."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    ctypes.CDLL(None).madvise(ctypes.c_void_p(address), ctypes.c_size_t(len(memory)), _MADV_POPULATE_WRITE)


class Buffer:
    """Reference-counted. `view` must not be used after the last `release`."""

    __slots__ = ("_pool", "offset", "reference_count", "view")

    def __init__(self, pool: "BufferPool", offset: int | None, view: memoryview) -> None:
        self._pool = pool
        self.offset = offset  # None outside the arena.
        self.view = view
        self.reference_count = 1

    def retain(self) -> "Buffer":
        with self._pool.lock:
            self.reference_count += 1
        return self

    def release(self) -> None:
        self._pool.release_buffer(self)


class BufferPool:
    """First fit, with waiters served in order.

    The pool uses the first `size` bytes of an arena of `size_limit`, and `grow` raises `size` to that.
    A buffer larger than half of `size` is a temporary mapping, of which there is one at a time.
    `reclaim` is called under `lock` when nothing fits. It releases one buffer, or returns False.
    """

    def __init__(self, size: int, size_limit: int = 0) -> None:
        self.size = max(size // PAGE_SIZE, 1) * PAGE_SIZE
        self.lock = threading.RLock()
        self._changed = threading.Condition(self.lock)
        self.reclaim: Callable[[], bool] = lambda: False
        self._arena = memoryview(_map_memory(max(self.size, size_limit // PAGE_SIZE * PAGE_SIZE)))
        self._free_ranges = [(0, self.size)]  # Sorted (start, end).
        self._waiters: deque[object] = deque()
        self._has_oversize_buffer = False
        self._oversize_waiter_count = 0

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters or self._oversize_waiter_count)

    def populate(self) -> None:
        """Fault the pool in. Safe while it is in use."""
        for offset in range(0, self.size, _POPULATE_STEP):
            _populate(self._arena[offset : min(offset + _POPULATE_STEP, self.size)])

    def grow(self) -> None:
        """Add the rest of the arena, each part once it is faulted in. Safe while the pool is in use."""
        while step := self._arena[self.size : self.size + _POPULATE_STEP]:
            _populate(step)
            with self.lock:
                self._free_range(self.size, self.size + len(step))
                self.size += len(step)
                self._notify_waiters()

    def allocate(self, size: int) -> Buffer:
        """Block until `size` bytes are free. A thread must not hold another buffer of this pool while it waits."""
        size = -(-max(size, 1) // PAGE_SIZE) * PAGE_SIZE
        with self.lock:
            if size > self.size // 2:
                return self._allocate_oversize(size)
            self._waiters.append(ticket := object())
            try:
                while self._waiters[0] is not ticket or (offset := self._take_range(size)) is None:
                    if self._waiters[0] is not ticket or not self.reclaim():
                        self._changed.wait()
            finally:
                self._waiters.remove(ticket)
                self._notify_waiters()
            return Buffer(self, offset, self._arena[offset : offset + size])

    def release_buffer(self, buffer: Buffer) -> None:
        with self.lock:
            buffer.reference_count -= 1
            if buffer.reference_count == 0:
                if buffer.offset is None:
                    self._has_oversize_buffer = False
                else:
                    self._free_range(buffer.offset, buffer.offset + len(buffer.view))
                del buffer.view
            self._notify_waiters()  # Also at a higher count: the buffer may have become reclaimable.

    def _notify_waiters(self) -> None:
        if self._waiters or self._oversize_waiter_count:
            self._changed.notify_all()

    def _allocate_oversize(self, size: int) -> Buffer:
        self._oversize_waiter_count += 1
        self._changed.wait_for(lambda: not self._has_oversize_buffer)
        self._oversize_waiter_count -= 1
        buffer = Buffer(self, None, memoryview(_map_memory(size)))
        self._has_oversize_buffer = True
        return buffer

    def _take_range(self, size: int) -> int | None:
        for index, (start, end) in enumerate(self._free_ranges):
            if end - start >= size:
                self._free_ranges[index : index + 1] = [(start + size, end)] if end - start > size else []
                return start
        return None

    def _free_range(self, start: int, end: int) -> None:
        ranges = self._free_ranges
        first = last = bisect.bisect(ranges, (start, end))
        if last < len(ranges) and ranges[last][0] == end:
            end, last = ranges[last][1], last + 1
        if first and ranges[first - 1][1] == start:
            first -= 1
            start = ranges[first][0]
        ranges[first:last] = [(start, end)]
