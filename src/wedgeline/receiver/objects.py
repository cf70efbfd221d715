"""Serves the writes and reads of objects: results, attachments, run descriptors and packed parts.

Each request has a thread of its own, so a slow peer delays no other.
"""

import threading
from contextlib import ExitStack
from functools import partial

from wedgeline.errors import ProtocolError, WedgelineError
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import pack_rows
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.incoming import IncomingEntry
from wedgeline.receiver.reads import serve_records
from wedgeline.receiver.request_queue import KEEPALIVE_INTERVAL
from wedgeline.transport.connection import DEAD_LINK_TIMEOUT, Connection

DISK_READ_COUNT = 32  # This many reads of objects may wait for the read pool or use the disks at a time.


class ObjectServer:
    def __init__(self, context: ReceiverContext) -> None:
        self._context = context
        self._read_slots = threading.Semaphore(DISK_READ_COUNT)

    def write_object(self, connection: Connection, request: data.WriteObject) -> None:
        context, pointer = self._context, request.pointer
        if pointer.series.holds_frames or pointer.size > MAX_OBJECT_SIZE:
            raise ProtocolError(f"object {pointer.object_id} of {pointer.size} bytes is out of range")
        table, report_progress = pack_rows([pointer.row]), partial(connection.send_message, data.Queued())
        try:
            entry = IncomingEntry(
                context, connection, context.object_pool, pointer.series, table, DEAD_LINK_TIMEOUT, report_progress
            )
            outcome = data.CopyOutcome(0, context.name, entry.store_and_wait(is_repair=False).disk_id)
        except WedgelineError as error:
            outcome = data.CopyOutcome(0, context.name, failure=Failure.create(error))
        connection.send_message(outcome)

    def read_objects(self, connection: Connection, request: data.ReadRecords) -> None:
        """The slot is released before the reply is sent, because the reader sets the pace of that."""
        while not self._read_slots.acquire(timeout=KEEPALIVE_INTERVAL):
            connection.send_message(data.Queued())
        with ExitStack() as slot:
            slot.callback(self._read_slots.release)
            serve_records(self._context, connection, request, on_read=slot.close)
