"""Group commit.

Each writer thread has its own open segment for each collection. It takes a group of appends from its queue, writes them
with one call, syncs, indexes them, and only then completes them. So what a segment has acknowledged is always a
contiguous, synced prefix. Threads that share a queue overlap one group's write with another's fdatasync.
"""

import errno
import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, Protocol

from wedgeline.errors import DiskFullError, StorageError
from wedgeline.storage import files
from wedgeline.storage.catalog import Catalog, Collection, require_writable
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.segment import Entry, Segment, SegmentWriter

logger = logging.getLogger(__name__)

# journal/decisions/segment-store.md has the measurements behind these values.
BULK_THREAD_COUNT = 2
MAX_GROUP_SIZE = 16 << 20
MAX_GROUP_ENTRY_COUNT = 256  # This limit is below IOV_MAX.
MAX_EXPRESS_ENTRY_SIZE = 4 << 20
MAX_OPEN_SEGMENT_COUNT = 64  # Each writer thread keeps at most this many segments open.
IDLE_FINALIZE_SECONDS = 30.0
_MAINTENANCE_SECONDS = 1.0


class EntryLocation(NamedTuple):
    disk_id: str
    segment_id: int | None = None  # The id is None for a repeated write, whose records may lie in other entries.
    offset: int = 0  # This is the offset of the entry's first byte in the segment file.


DoneCallback = Callable[[EntryLocation | StorageError], None]


class BufferOwner(Protocol):
    """The reference count of a pooled buffer."""

    def retain(self) -> object: ...

    def release(self) -> None: ...

    def mark_stalled(self) -> None: ...


class Append(NamedTuple):
    entry: Entry
    on_done: DoneCallback
    owner: BufferOwner | None


def _complete_append(append: Append, outcome: EntryLocation | StorageError) -> None:
    try:
        append.on_done(outcome)
    except Exception:
        logger.exception("on_done of an append raised")


class _AppendQueue:
    """First in, first out within a collection; round-robin between collections."""

    def __init__(self) -> None:
        self.is_closed = False
        self._condition = threading.Condition(threading.Lock())
        self._appends: dict[Collection, deque[Append]] = {}

    def put_append(self, collection: Collection, append: Append) -> bool:
        with self._condition:
            if self.is_closed:
                return False
            self._appends.setdefault(collection, deque()).append(append)
            self._condition.notify()
            return True

    def take_group(self, timeout: float | None) -> tuple[Collection, list[Append]] | None:
        with self._condition:
            self._condition.wait_for(lambda: self._appends or self.is_closed, timeout)
            if not self._appends:
                return None
            collection = next(iter(self._appends))
            queued = self._appends.pop(collection)
            group = [queued.popleft()]
            size = len(group[0].entry.buffer)
            while queued and len(group) < MAX_GROUP_ENTRY_COUNT:
                size += len(queued[0].entry.buffer)
                if size > MAX_GROUP_SIZE:
                    break
                group.append(queued.popleft())
            if queued:
                self._appends[collection] = queued
            return collection, group

    def take_all_appends(self) -> list[Append]:
        with self._condition:
            queues, self._appends = self._appends, {}
        return [append for queued in queues.values() for append in queued]

    def close(self) -> None:
        with self._condition:
            self.is_closed = True
            self._condition.notify_all()


class _WriterThread:
    def __init__(self, directory: DataDirectory, catalog: Catalog, queue: _AppendQueue) -> None:
        self._directory = directory
        self._catalog = catalog
        self._queue = queue
        self._writers: dict[Collection, SegmentWriter] = {}  # The least recently used writer is first.
        self._group_lock = threading.Lock()
        self._abortable_group: list[Append] = []
        self._is_aborted = False

    def abort_group(self) -> list[Append]:
        """Return the appends that are being written, for the caller to fail. They will not be indexed.

        Their buffers are retained until the write ends.
        """
        with self._group_lock:
            group, self._abortable_group = self._abortable_group, []
            for append in group:
                self._is_aborted = True
                if append.owner:
                    append.owner.retain()
                    append.owner.mark_stalled()
        return group

    def run(self) -> None:
        maintenance_time = 0.0
        while True:
            was_closed = self._queue.is_closed
            if group := self._queue.take_group(_MAINTENANCE_SECONDS if self._writers else None):
                self._commit_group(*group)
                del group  # The buffers must not stay referenced while the thread waits.
            elif was_closed:
                break
            if (now := time.monotonic()) >= maintenance_time:
                maintenance_time = now + _MAINTENANCE_SECONDS
                self._close_idle_segments(now)
        for collection in list(self._writers):
            self._close_segment(collection)

    def _commit_group(self, collection: Collection, group: list[Append]) -> None:
        entries = [append.entry for append in group]
        size = sum(entry.used_bytes for entry in entries)
        outcomes: list[EntryLocation | StorageError]
        with self._group_lock:
            self._abortable_group, self._is_aborted = group, False
        try:
            with self._directory.write_watchdog.watch_operation():
                outcomes = [*self._write_entries(collection, entries, size)]
        except Exception as error:
            failure = self._handle_error(error)
            outcomes = [failure for _ in group]
            self._close_segment(collection)  # The file may hold part of the group, so nothing may follow it.
        with self._group_lock:
            self._abortable_group = []
        self._directory.release_space(size)
        for append, outcome in zip(group, outcomes, strict=True):
            if not self._is_aborted:
                _complete_append(append, outcome)
            elif append.owner:
                append.owner.release()
        if collection in self._writers and self._writers[collection].is_full:
            self._close_segment(collection)
        if len(self._writers) > MAX_OPEN_SEGMENT_COUNT:
            self._close_segment(next(iter(self._writers)))

    def _write_entries(self, collection: Collection, entries: list[Entry], size: int) -> list[EntryLocation]:
        require_writable(collection, self._directory)
        if collection in self._writers:
            writer = self._writers[collection] = self._writers.pop(collection)
        else:
            segment = Segment(self._catalog.allocate_segment_id(), self._directory, collection.collection_id)
            segment.is_open = True
            writer = self._writers[collection] = SegmentWriter(segment)
            with self._group_lock:
                self._require_not_aborted()
                self._catalog.add_segment(collection, segment)
        written = writer.write_entries(entries)
        with self._group_lock:
            self._require_not_aborted()
            self._abortable_group = []
        self._catalog.add_extents(collection, writer.segment, [extent for _, extent in written], size)
        disk_id = self._directory.metadata.disk_id
        return [EntryLocation(disk_id, writer.segment.segment_id, offset) for offset, _ in written]

    def _require_not_aborted(self) -> None:
        """An aborted group has lost its claim on the records and on the collection, so it must not change either."""
        if self._is_aborted:
            raise StorageError("the write was aborted")

    def _handle_error(self, error: Exception) -> StorageError:
        if isinstance(error, StorageError):
            return error
        if isinstance(error, OSError):
            return handle_write_error(self._catalog, self._directory, error)
        logger.error("append failed", exc_info=error)
        return StorageError(f"cannot write to data directory {self._directory.path}: {error!r}")

    def _close_idle_segments(self, now: float) -> None:
        for collection in list(self._writers):
            if collection.is_deleted or self._directory.problem:
                self._close_segment(collection)
        # Finalizing costs an fdatasync, so one per round bounds the delay of the next append.
        oldest = next(iter(self._writers), None)
        if oldest is not None and now - self._writers[oldest].last_write_time >= IDLE_FINALIZE_SECONDS:
            self._close_segment(oldest)

    def _close_segment(self, collection: Collection) -> None:
        writer = self._writers.pop(collection, None)
        if writer is None:
            return
        try:
            with self._directory.write_watchdog.watch_operation():
                if writer.is_empty:
                    self._catalog.remove_empty_segment(writer.segment)
                    writer.segment.path.unlink(missing_ok=True)
                elif not collection.is_deleted and self._directory.problem is None:
                    self._catalog.resize_segment(writer.segment, writer.finalize())
        except OSError as error:
            handle_write_error(self._catalog, self._directory, error)
        with suppress(OSError):  # Everything that was acknowledged has been synced.
            writer.close()
        writer.segment.is_open = False
        if writer.segment.has_drops:  # It is deleted if none of its records is left.
            writer.segment.is_dirty = True


def handle_write_error(catalog: Catalog, directory: DataDirectory, error: OSError) -> StorageError:
    """Fail `directory` if the error is the disk's fault. Returns the error for the caller."""
    if not isinstance(error, files.SyncError):
        if error.errno in files.NO_SPACE_ERRNOS:
            return DiskFullError(
                f"data directory {directory.path} is full ({error.strerror}): delete a run or add space"
            )
        if error.errno in files.RESOURCE_ERRNOS or error.errno == errno.EINVAL:  # EINVAL: a misaligned buffer.
            return StorageError(f"cannot write to data directory {directory.path}: {error.strerror}")
    catalog.fail_directory(directory, error)
    return StorageError(directory.problem)


class DirectoryWriter:
    """The writer threads of one directory.

    Small objects have a thread of their own, so that they never queue behind frames. So have repair copies: they are
    the likeliest to be dropped again, and then leave whole segments to delete.
    """

    def __init__(self, directory: DataDirectory, catalog: Catalog) -> None:
        self.directory = directory
        self._bulk_queue = _AppendQueue()
        self._express_queue = _AppendQueue()
        self._repair_queue = _AppendQueue()
        self._writer_threads = [
            _WriterThread(directory, catalog, queue)
            for queue in [self._express_queue, self._repair_queue] + [self._bulk_queue] * BULK_THREAD_COUNT
        ]
        self._threads = [
            threading.Thread(target=writer.run, name="storage-writer", daemon=True) for writer in self._writer_threads
        ]
        for thread in self._threads:
            thread.start()

    def submit_append(self, collection: Collection, append: Append, is_repair: bool) -> None:
        """Queue an append whose space is reserved."""
        is_express = not append.entry.series.holds_frames and len(append.entry.buffer) <= MAX_EXPRESS_ENTRY_SIZE
        queue = self._repair_queue if is_repair else self._express_queue if is_express else self._bulk_queue
        if not queue.put_append(collection, append):
            self.directory.release_space(append.entry.used_bytes)
            append.on_done(StorageError("the store is closed"))

    def abort_appends(self, reason: str) -> None:
        """Fail the appends that are queued or being written, without waiting for the disk."""
        queues = self._bulk_queue, self._express_queue, self._repair_queue
        appends = [append for queue in queues for append in queue.take_all_appends()]
        self.directory.release_space(sum(append.entry.used_bytes for append in appends))
        appends += [append for writer in self._writer_threads for append in writer.abort_group()]
        for append in appends:
            _complete_append(append, StorageError(reason))

    def close(self) -> None:
        """Complete the queued appends and finalize every segment."""
        for queue in (self._bulk_queue, self._express_queue, self._repair_queue):
            queue.close()
        for thread in self._threads:
            thread.join()
