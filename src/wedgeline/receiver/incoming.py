"""Receives the payload of one entry, directly into the buffer from which it is written to disk.

An unfinished payload holds no memory that another one needs:

1. A payload that arrives slowly gives up its pooled buffer as soon as the pool is short. The bytes that have arrived
   move to a spool file, which takes the rest at the peer's pace. The whole payload is then read into a pooled buffer.
2. An unfinished object never waits for its pool. If the pool has no room, the object starts in a spool file, or in
   private memory if it is small. Frames and repair copies do wait, because that is their backpressure.

A spool file has no name and is never synced. Unless memory is short, it stays in the page cache.
"""

import itertools
import mmap
import operator
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack

import xxhash
from pyroaring import BitMap

from wedgeline.config import IS_FREE_THREADED
from wedgeline.errors import ChecksumError, InvalidRequestError, StorageError, WedgelineError
from wedgeline.protocol.columns import list_checksums, list_numbers, split_payloads
from wedgeline.protocol.records import ROW, Series, compute_checksum, unpack_rows
from wedgeline.receiver.context import ReceiverContext, parse_table
from wedgeline.storage import files, layout
from wedgeline.storage.store import EntryLocation
from wedgeline.transport.buffer_pool import Buffer, BufferPool, UnpooledBuffer
from wedgeline.transport.connection import Connection

CHECK_INTERVAL = 0.05  # The rate of a payload is evaluated this often.
PIECE_SIZE = 512 << 10
SLOW_BYTES_PER_SECOND = 20e6
MAX_PRIVATE_BUFFER_SIZE = 256 << 10  # Each upload has at most one, and their number is limited.


class _PayloadReader:
    """Reads one payload in steps of at most `CHECK_INTERVAL`, and tells whether the peer is slow."""

    def __init__(
        self, connection: Connection, size: int, stall_timeout: float, on_progress: Callable[[], object] | None
    ) -> None:
        self.remaining_size = size
        self.is_slow = False  # This refers to the last interval.
        self._socket, self._stall_timeout, self._on_progress = connection.socket, stall_timeout, on_progress
        self._interval_start_time = self._progress_time = time.monotonic()
        self._interval_start_size = size

    def receive_piece(self, view: memoryview, flags: int = socket.MSG_WAITALL) -> int:
        """Return how many bytes were written to the start of `view`, which is 0 if the socket timed out."""
        try:
            size = self._socket.recv_into(view, min(len(view), self.remaining_size), flags)
            if not size:
                raise ConnectionResetError("connection closed by the peer")
        except BlockingIOError:
            size = 0
        self.remaining_size -= size
        if self.remaining_size and (now := time.monotonic()) >= self._interval_start_time + CHECK_INTERVAL:
            interval_size = self._interval_start_size - self.remaining_size
            self.is_slow = interval_size < SLOW_BYTES_PER_SECOND * (now - self._interval_start_time)
            self._interval_start_time, self._interval_start_size = now, self.remaining_size
            if interval_size:
                self._progress_time = now
                if self._on_progress:
                    self._on_progress()
            elif now > self._progress_time + self._stall_timeout:
                raise TimeoutError
        return size


class IncomingEntry:
    """The creator owns one reference to `buffer`.

    The constructor raises `TimeoutError` if no byte arrives for `stall_timeout` seconds, and `StorageError`, after it
    has consumed the payload, if it needs a spool file and cannot write or read one. An entry with `on_progress` is an
    upload: it waits for `pool` only once it has arrived, and it calls `on_progress` after each `CHECK_INTERVAL` in
    which it has advanced. `on_spooled` is called before that wait.
    """

    def __init__(
        self,
        context: ReceiverContext,
        connection: Connection,
        pool: BufferPool,
        series: Series,
        table: bytes,
        stall_timeout: float,
        on_progress: Callable[[], object] | None = None,
        on_spooled: Callable[[], object] = lambda: None,
    ) -> None:
        self.series = series
        self.table = table
        self.rows, self.size = parse_table(table)
        self._context, self._on_progress, self._on_spooled = context, on_progress, on_spooled
        self._entry_size = layout.get_entry_size(len(self.rows), self.size)
        # A single record is hashed piece by piece, while each piece is in the CPU's cache. With a GIL, the handovers
        # cost more than the cache saves.
        self._hasher = xxhash.xxh3_64() if len(self.rows) == 1 and IS_FREE_THREADED else None
        buffer = pool.try_allocate(self._entry_size) if on_progress else pool.allocate(self._entry_size)
        if buffer is None and self._entry_size <= MAX_PRIVATE_BUFFER_SIZE:
            buffer = UnpooledBuffer(mmap.mmap(-1, self._entry_size, mmap.MAP_PRIVATE))
        reader = _PayloadReader(connection, self.size, stall_timeout, on_progress)
        self.buffer = self._receive_payload(connection, reader, pool, buffer)

    def _receive_payload(
        self, connection: Connection, reader: _PayloadReader, pool: BufferPool, buffer: Buffer | None
    ) -> Buffer:
        """Return the buffer that holds the payload. `buffer` is released unless it is returned."""
        with ExitStack() as ownership:
            view, refusal_count = memoryview(b""), pool.refusal_count
            if buffer:
                ownership.callback(buffer.release)
                view = self._slice_payload(buffer)
                if 0 < self.size <= PIECE_SIZE:  # It has often arrived with its header, and then needs no timeout.
                    self._receive_piece(reader, view, socket.MSG_DONTWAIT)
            if reader.remaining_size or not buffer:
                with connection.limit_receive_time(CHECK_INTERVAL):
                    while buffer and reader.remaining_size:
                        if reader.is_slow and (pool.has_waiters or pool.refusal_count != refusal_count):
                            break
                        self._receive_piece(reader, view[self.size - reader.remaining_size :])
                    if reader.remaining_size or not buffer:
                        prefix = view[: self.size - reader.remaining_size]
                        return self._spool_payload(reader, pool, prefix, ownership.close)
            ownership.pop_all()
            return buffer

    def _receive_piece(self, reader: _PayloadReader, view: memoryview, flags: int = socket.MSG_WAITALL) -> memoryview:
        piece = view[: reader.receive_piece(view[:PIECE_SIZE] if self._hasher else view, flags)]
        if self._hasher:
            self._hasher.update(piece)
        return piece

    def _spool_payload(
        self, reader: _PayloadReader, pool: BufferPool, prefix: memoryview, release_prefix: Callable[[], None]
    ) -> Buffer:
        """`prefix` is the part of the payload that has been received."""
        view = files.allocate_buffer(PIECE_SIZE)
        try:
            may_use_reserve = self._on_progress is not None
            with self._context.store.create_spool_file(self._entry_size, may_use_reserve) as spool_file:
                spool_file.write_at(0, prefix)
                release_prefix()
                while reader.remaining_size:
                    spool_file.write_at(self.size - reader.remaining_size, self._receive_piece(reader, view))
                self._context.add_total("spooled_bytes", self.size)
                self._on_spooled()
                buffer = pool.allocate(self._entry_size)
                try:
                    spool_file.read_into(self._slice_payload(buffer))
                except BaseException:
                    buffer.release()
                    raise
                return buffer
        except StorageError:
            release_prefix()
            while reader.remaining_size:  # The peer reads the error only once it has sent its payload.
                reader.receive_piece(view)
            raise

    def _slice_payload(self, buffer: Buffer) -> memoryview:
        start = layout.get_payload_offset(len(self.rows))
        return buffer.view[start : start + self.size]

    def create_payload_view(self) -> memoryview:
        return self._slice_payload(self.buffer)

    def check_checksums(self) -> WedgelineError | None:
        """Call before the entry is stored."""
        if self._hasher:
            number, _, checksum = ROW.unpack(self.table)
            corrupt_number = None if self._hasher.intdigest() == checksum else number
        else:
            checksums = map(compute_checksum, split_payloads(self.table, self.create_payload_view()))
            mismatches = map(operator.ne, checksums, list_checksums(self.table))
            corrupt_number = next(itertools.compress(list_numbers(self.table), mismatches), None)
        if corrupt_number is None:
            return None
        return ChecksumError(
            f"record {corrupt_number} does not match its checksum: it was damaged in "
            "transit, or a payload that was sent with copy=False has changed"
        )

    def start_append(self, is_repair: bool, on_done: Callable[[EntryLocation | WedgelineError], object]) -> None:
        """Verify and store the entry, and release its buffer. `on_done` is called once, on any thread."""
        context = self._context

        def finish_append(outcome: EntryLocation | WedgelineError) -> None:
            self.buffer.release()
            if isinstance(outcome, EntryLocation):
                context.add_total("written_bytes", self.size)
                outcome = context.admission.check_write(self.series, is_repair) or outcome
            on_done(outcome)

        error = context.admission.check_write(self.series, is_repair) or self.check_checksums() or self._find_conflict()
        if error:
            finish_append(error)
        else:
            buffer = self.buffer
            context.store.append(self.series, self.table, buffer.view, finish_append, is_repair=is_repair, owner=buffer)

    def _find_conflict(self) -> WedgelineError | None:
        held_table = self._context.store.describe(self.series, BitMap(list_numbers(self.table)), len(self.rows))
        if held_table and (conflicts := set(unpack_rows(held_table)) - set(unpack_rows(self.table))):
            return InvalidRequestError(f"record {min(conflicts)[0]} is already stored with different bytes")
        return None

    def store_entry(self, is_repair: bool) -> Future[None]:
        """Like `start_append`. The future ends when the entry is durable, or with the error."""
        write: Future[None] = Future()

        def finish_write(outcome: EntryLocation | WedgelineError) -> None:
            if isinstance(outcome, WedgelineError):
                write.set_exception(outcome)
            else:
                write.set_result(None)

        self.start_append(is_repair, finish_write)
        return write
