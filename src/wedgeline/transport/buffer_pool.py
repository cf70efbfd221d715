"""An arena of page-aligned buffers, which `O_DIRECT` requires and which never page-fault on the data path."""

import bisect
import mmap
import threading
from collections import deque
from collections.abc import Callable

from wedgeline.transport.shared_memory import SharedMemory

PAGE_SIZE = 4096
_POPULATE_STEP = 16 << 20


class Buffer:
    """Reference-counted. No view may be used after the last `release`."""

    __slots__ = ("_pool", "is_stalled", "memory", "offset", "reference_count", "size")

    def __init__(self, pool: "BufferPool", memory: SharedMemory, offset: int | None, size: int) -> None:
        self._pool = pool
        self.memory = memory
        self.offset = offset  # The offset is None for a buffer outside the arena.
        self.size = size
        self.reference_count = 1
        self.is_stalled = False

    @property
    def view(self) -> memoryview:
        """A new view at each use."""
        return self.memory.create_view(self.offset or 0, self.size)

    def retain(self) -> "Buffer":
        with self._pool.lock:
            self.reference_count += 1
        return self

    def release(self) -> None:
        self._pool.release_buffer(self)

    def mark_stalled(self) -> None:
        """Declare that an operation which may never end holds a reference, so that no allocation waits for it."""
        self._pool.mark_buffer_stalled(self)


class UnpooledBuffer(Buffer):
    """A mapping that belongs to no pool. It is unmapped with its last view, so it counts no references."""

    __slots__ = ("_mapping",)

    def __init__(self, mapping: mmap.mmap) -> None:
        self._mapping, self.offset, self.size = mapping, None, len(mapping)

    @property
    def view(self) -> memoryview:
        return memoryview(self._mapping)

    def retain(self) -> "Buffer":
        return self

    def release(self) -> None:
        pass

    def mark_stalled(self) -> None:
        pass


class BufferPool:
    """First fit, with waiters served in order.

    The pool uses the first `size` bytes of an arena of `size_limit`, and `grow` raises `size` to that.
    A buffer larger than half of `size` is a temporary mapping, of which there is one at a time, apart from
    stalled ones. While the arena holds a stalled buffer, an allocation that does not fit takes that mapping too.
    `reclaim` is called under `lock` when nothing fits. It releases one buffer, or returns False.
    """

    def __init__(self, size: int, size_limit: int = 0) -> None:
        self.size = max(size // PAGE_SIZE, 1) * PAGE_SIZE
        self.resident_size = 0  # The part of `size` that is faulted in.
        self.refusal_count = 0  # `try_allocate` has returned None this often for a size that the pool can hold.
        self.lock = threading.RLock()
        self._changed = threading.Condition(self.lock)
        self.reclaim: Callable[[], bool] = lambda: False
        self._arena = SharedMemory(max(self.size, size_limit // PAGE_SIZE * PAGE_SIZE))
        self._free_ranges = [(0, self.size)]  # The ranges are sorted pairs of start and end.
        self._waiters: deque[object] = deque()
        self._has_oversize_buffer = False
        self._oversize_waiter_count = 0
        self._stalled_count = 0  # This counts the stalled buffers in the arena.

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters or self._oversize_waiter_count)

    def populate(self) -> None:
        """Fault the pool in. Safe while it is in use."""
        for offset in range(0, self.size, _POPULATE_STEP):
            self._arena.populate_pages(offset, step := min(_POPULATE_STEP, self.size - offset))
            self.resident_size += step

    def grow(self) -> None:
        """Add the rest of the arena, each part once it is faulted in. Safe while the pool is in use."""
        while step := min(_POPULATE_STEP, self._arena.capacity - self.size):
            self._arena.populate_pages(self.size, step)
            with self.lock:
                self._free_range(self.size, self.size + step)
                self.size += step
                self.resident_size += step
                self._notify_waiters()

    def allocate(self, size: int) -> Buffer:
        """Block until `size` bytes are free. A thread must not hold another buffer of this pool while it waits."""
        size = -(-max(size, 1) // PAGE_SIZE) * PAGE_SIZE
        if size > self.size // 2:
            return self._allocate_oversize(size)
        with self.lock:
            self._waiters.append(ticket := object())
            try:
                while self._waiters[0] is not ticket or (offset := self._take_range(size)) is None:
                    if self._waiters[0] is not ticket:
                        self._changed.wait()
                    elif not self.reclaim():
                        if self._stalled_count and not self._has_oversize_buffer:
                            break
                        self._changed.wait()
                else:
                    return Buffer(self, self._arena, offset, size)
            finally:
                self._waiters.remove(ticket)
                self._notify_waiters()
        return self._allocate_oversize(size)

    def try_allocate(self, size: int) -> Buffer | None:
        """Return a buffer of the arena if one is free now and no allocation waits."""
        size = -(-max(size, 1) // PAGE_SIZE) * PAGE_SIZE
        with self.lock:
            if self._waiters or (offset := self._take_range(size)) is None:
                self.refusal_count += size <= self.size
                return None
            return Buffer(self, self._arena, offset, size)

    def mark_buffer_stalled(self, buffer: Buffer) -> None:
        with self.lock:
            if buffer.reference_count and not buffer.is_stalled:
                buffer.is_stalled = True
                if buffer.offset is None:
                    self._has_oversize_buffer = False
                else:
                    self._stalled_count += 1
                self._notify_waiters()

    def release_buffer(self, buffer: Buffer) -> None:
        with self.lock:
            buffer.reference_count -= 1
            if buffer.reference_count == 0:
                if buffer.offset is None:
                    if not buffer.is_stalled:
                        self._has_oversize_buffer = False
                    buffer.memory.free_pages(0, buffer.size)  # Without the GIL, the mapping itself may be freed late.
                else:
                    self._stalled_count -= buffer.is_stalled
                    self._free_range(buffer.offset, buffer.offset + buffer.size)
            # Waiters are notified also at a higher reference count, because the buffer may have become reclaimable.
            self._notify_waiters()

    def _notify_waiters(self) -> None:
        if self._waiters or self._oversize_waiter_count:
            self._changed.notify_all()

    def _allocate_oversize(self, size: int) -> Buffer:
        memory = SharedMemory(size)
        with self.lock:
            self._oversize_waiter_count += 1
            self._changed.wait_for(lambda: not self._has_oversize_buffer)
            self._oversize_waiter_count -= 1
            self._has_oversize_buffer = True
        memory.populate_pages(0, size)
        return Buffer(self, memory, None, size)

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
