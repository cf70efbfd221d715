"""Serves the writes and reads of objects: results, attachments, run descriptors and packed parts.

A small write that has arrived whole is served on the event loop. Any other request has a thread of its own, so a slow
peer delays no other. No thread waits for the sync of a write: the thread that completes it sends the reply.
"""

import fcntl
import struct
import termios
import threading
from contextlib import ExitStack
from functools import partial

from wedgeline.config import Role
from wedgeline.errors import AuthenticationError, ProtocolError, StorageError, UnavailableError, WedgelineError
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.permits import is_write_permitted
from wedgeline.protocol.records import pack_rows
from wedgeline.receiver.context import ReceiverContext, parse_table
from wedgeline.receiver.incoming import MAX_PRIVATE_BUFFER_SIZE, IncomingEntry
from wedgeline.receiver.reads import serve_records
from wedgeline.receiver.request_queue import KEEPALIVE_INTERVAL
from wedgeline.storage import layout
from wedgeline.storage.store import EntryLocation
from wedgeline.transport.connection import DEAD_LINK_TIMEOUT, Connection

DISK_READ_COUNT = 32  # This many reads of objects may wait for the read pool or use the disks at a time.
MAX_PENDING_WRITE_COUNT = 2048  # This many writes may wait for their sync.

_INTEGER = struct.Struct("i")
_QUEUED = encode_message(data.Queued())


def can_write_without_waiting(connection: Connection, request: data.WriteObjects) -> bool:
    """Return whether the whole payload is in the socket's buffer, and is small enough to need no spool file."""
    size = sum(pointer.size for pointer in request.pointers)
    if layout.get_entry_size(len(request.pointers), size) > MAX_PRIVATE_BUFFER_SIZE:
        return False
    buffered_size: int = _INTEGER.unpack(fcntl.ioctl(connection.socket, termios.FIONREAD, _INTEGER.pack(0)))[0]
    return buffered_size >= size


def _send_without_waiting(connection: Connection, encoded: bytes) -> None:
    if connection.try_send(encoded) < len(encoded):  # The peer is gone, or has not read thousands of replies.
        connection.shutdown()


class ObjectServer:
    def __init__(self, context: ReceiverContext) -> None:
        self._context = context
        self._read_slots = threading.Semaphore(DISK_READ_COUNT)
        # Each write that waits for its sync has a duplicate of its socket here. The event loop may close the original
        # meanwhile, and a reply to that descriptor could then reach another client.
        self._pending_writes: set[Connection] = set()
        self._pending_lock = threading.Lock()
        self._reported_bytes = 0

    def validate_write(self, role: Role, request: data.WriteObjects) -> None:
        series, context = request.pointers[0].series, self._context
        for pointer in request.pointers:
            if series.holds_frames or pointer.series != series or pointer.size > MAX_OBJECT_SIZE:
                raise ProtocolError(f"object {pointer.object_id} of {pointer.size} bytes is out of range")
        if role != Role.ADMIN:
            is_permitted = partial(is_write_permitted, context.credential.key, context.store.binding.registry_id or "")
            has_all_permits = len(request.permits) == len(request.pointers)
            if not has_all_permits or not all(map(is_permitted, request.pointers, request.permits)):
                raise AuthenticationError("the worker credential can write only the result of a lease that it holds")

    def write_objects(self, connection: Connection, request: data.WriteObjects) -> None:
        """Return once the payload of a request that `validate_write` has accepted is received."""
        context, series = self._context, request.pointers[0].series
        table = pack_rows(pointer.row for pointer in request.pointers)
        duplicate = Connection(connection.socket.dup())
        report_progress = partial(_send_without_waiting, connection, _QUEUED)
        # A spooled payload waits for its pool, which the disk frees, so its uploader must hear of the disk's progress.
        add_write = partial(self._add_pending_write, duplicate)
        try:
            entry = IncomingEntry(
                context, connection, context.object_pool, series, table, DEAD_LINK_TIMEOUT, report_progress, add_write
            )
        except StorageError as error:
            self._answer_write(duplicate, error)
            return
        except BaseException:
            with self._pending_lock:
                self._pending_writes.discard(duplicate)
            duplicate.close()
            raise
        if add_write() > MAX_PENDING_WRITE_COUNT:
            entry.buffer.release()
            self._answer_write(duplicate, UnavailableError(f"{MAX_PENDING_WRITE_COUNT} writes wait for the disk"))
        else:
            entry.start_append(False, partial(self._answer_write, duplicate))

    def _add_pending_write(self, duplicate: Connection) -> int:
        """Return the number of pending writes."""
        with self._pending_lock:
            self._pending_writes.add(duplicate)
            return len(self._pending_writes)

    def _answer_write(self, duplicate: Connection, outcome: EntryLocation | WedgelineError) -> None:
        if isinstance(outcome, EntryLocation):
            reply = data.CopyOutcome(0, self._context.name, outcome.disk_id)
        else:
            reply = data.CopyOutcome(0, self._context.name, failure=Failure.create(outcome))
        with self._pending_lock:
            self._pending_writes.discard(duplicate)
        _send_without_waiting(duplicate, encode_message(reply))
        duplicate.close()

    def report_disk_progress(self) -> None:
        """Call several times a second. A write advances in the queue of the disk for as long as others complete."""
        if self._reported_bytes != (written_bytes := self._context.totals["written_bytes"]):
            self._reported_bytes = written_bytes
            with self._pending_lock:
                for duplicate in self._pending_writes:
                    _send_without_waiting(duplicate, _QUEUED)

    def read_objects(self, connection: Connection, request: data.ReadRecords) -> None:
        """The slot is released before the reply is sent, because the reader sets the pace of that."""
        while not self._read_slots.acquire(timeout=KEEPALIVE_INTERVAL):
            connection.send_message(data.Queued())
        with ExitStack() as slot:
            slot.callback(self._read_slots.release)
            serve_records(self._context, connection, request, parse_table(request.table)[0], on_read=slot.close)
