"""Recently written entries, kept in the ingest pool until it needs the space."""

import bisect
import threading
from collections import deque
from typing import NamedTuple

import numpy as np

from wedgeline.protocol.tables import Mask, RecordArray
from wedgeline.storage.store import EntryLocation
from wedgeline.transport.buffer_pool import Buffer, BufferPool

MIN_ENTRY_LIMIT = 16_384
POOL_BYTES_PER_ENTRY = 256 << 10  # A larger pool may cache more entries. Each costs about 500 bytes outside it.
# Readers may pin this share of the pool. Beyond it, reads go to the disk, so stalled readers cannot stop ingest.
MAX_PINNED_SHARE = 0.25


class Span(NamedTuple):
    """Adjacent payloads in a segment file."""

    segment_id: int
    offset: int
    size: int


class RecentEntries:
    """First in, first out. Uses the lock of the pool."""

    def __init__(self, pool: BufferPool) -> None:
        self._pool = pool
        self._segment_ids: deque[int] = deque()  # Each cached entry has one id here, oldest first.
        # This maps a segment id to pairs of offset and buffer, in the order of the offsets.
        self._entries: dict[int, list[tuple[int, Buffer]]] = {}
        self._pinned_bytes = 0
        self.has_filled_pool = threading.Event()
        pool.reclaim = self._reclaim_buffer

    @property
    def needs_pins(self) -> bool:
        """Whether slow readers should unpin their buffers: half of the limit is pinned, or ingest waits for memory."""
        return self._pinned_bytes > self._pool.size * MAX_PINNED_SHARE / 2 or self._pool.has_waiters

    def add_entry(self, location: EntryLocation, buffer: Buffer) -> None:
        """The entries of one segment must be added in file order."""
        if buffer.offset is None or location.segment_id is None:
            return
        with self._pool.lock:
            self._segment_ids.append(location.segment_id)
            self._entries.setdefault(location.segment_id, []).append((location.offset, buffer.retain()))
            if len(self._segment_ids) > max(MIN_ENTRY_LIMIT, self._pool.size // POOL_BYTES_PER_ENTRY):
                self._evict_oldest()

    def pin_spans(self, spans: list[Span], pinned: set[Buffer]) -> list[memoryview | None]:
        """Return the cached bytes of each span. Each buffer that is used joins `pinned`, for `unpin_buffers`."""
        with self._pool.lock:
            return [self._pin_span(span, pinned) for span in spans]

    def find_cached_records(self, locations: RecordArray) -> Mask:
        """Return whether a read needs no disk, for each of `locations`. They are in one segment, and at least one."""
        with self._pool.lock:
            entries = self._entries.get(int(locations["segment_id"][0]), [])
            size_limit = self._pool.size * MAX_PINNED_SHARE
            ranges = [(offset, offset + buffer.size) for offset, buffer in entries if buffer.size <= size_limit]
        starts, ends = np.array([(0, 0), *ranges]).T
        offsets = locations["offset"].astype(np.int64)
        is_cached: Mask = offsets + locations["size"] <= ends[starts.searchsorted(offsets, "right") - 1]
        return is_cached

    def unpin_buffers(self, pinned: set[Buffer]) -> None:
        with self._pool.lock:
            for buffer in pinned:
                self._pinned_bytes -= buffer.size
                buffer.release()

    def _pin_span(self, span: Span, pinned: set[Buffer]) -> memoryview | None:
        entries = self._entries.get(span.segment_id, [])
        index = bisect.bisect(entries, span.offset, key=lambda entry: entry[0])
        if not index:
            return None
        entry_offset, buffer = entries[index - 1]
        start = span.offset - entry_offset
        if start + span.size > buffer.size:
            return None
        if buffer not in pinned:
            if self._pinned_bytes + buffer.size > self._pool.size * MAX_PINNED_SHARE:
                return None
            self._pinned_bytes += buffer.size
            pinned.add(buffer.retain())
        return buffer.view[start : start + span.size]

    def _reclaim_buffer(self) -> bool:
        self.has_filled_pool.set()
        return self._evict_oldest()

    def _evict_oldest(self) -> bool:
        if not self._segment_ids:
            return False
        segment_id = self._segment_ids.popleft()
        self._entries[segment_id].pop(0)[1].release()
        if not self._entries[segment_id]:
            del self._entries[segment_id]
        return True
