"""Serves `ReadFrameHeaders`: frames without their pixels, for which only a few disk blocks of each frame are read."""

import contextlib
import time
from functools import partial

from wedgeline.flow.scheduler import Resource, TrafficClass
from wedgeline.formats.cbor_heads import HEADER_READ_SIZE, read_without_long_strings
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT, validate_range
from wedgeline.protocol.tables import view_table
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.reads import PROGRESS_INTERVAL
from wedgeline.receiver.scheduling import ScheduledOperation
from wedgeline.storage.files import allocate_buffer, get_read_buffer_size
from wedgeline.transport.connection import Connection

STEP_RECORD_COUNT = 64  # The scheduler admits the reads of this many frames at a time.
MAX_REPLY_SIZE = 4 << 20  # The reply omits the headers that do not fit.


def read_frame_headers(context: ReceiverContext, connection: Connection, request: data.ReadFrameHeaders) -> None:
    rows = view_table(request.table)
    validate_range("the number of records in a batch", len(rows), 1, MAX_BATCH_RECORD_COUNT)
    locations = context.store.locate(request.collection_id, None, rows).tolist()
    buffer = allocate_buffer(get_read_buffer_size(HEADER_READ_SIZE))
    send_keepalive, send_time = partial(connection.send_message, data.Queued()), time.monotonic()
    headers, reply_size = {}, 0

    def read_part(operation: ScheduledOperation, segment_id: int, frame_offset: int, offset: int, size: int) -> bytes:
        nonlocal send_time
        if time.monotonic() - send_time > PROGRESS_INTERVAL:
            send_keepalive()
            send_time = time.monotonic()
        if len(part := context.store.read_span(segment_id, frame_offset + offset, size, buffer)) < size:
            raise EOFError
        operation.moved_bytes += len(buffer)
        return bytes(part)

    for start in range(0, len(locations), STEP_RECORD_COUNT):
        step = locations[start : start + STEP_RECORD_COUNT]
        size = len(step) * len(buffer)
        operation = ScheduledOperation(TrafficClass.BULK, (Resource.DISK,), size, data.BULK_READ_PRIORITY)
        with context.scheduler.start_operation(operation, send_keepalive):
            for number, frame_size, _, segment_id, offset in step:
                with contextlib.suppress(EOFError):  # The client then reads the frame whole, which reports a loss.
                    header = read_without_long_strings(partial(read_part, operation, segment_id, offset), frame_size)
                    if header is not None and reply_size + len(header) <= MAX_REPLY_SIZE:
                        headers[number], reply_size = header, reply_size + len(header)
            context.add_total("disk_read_bytes", operation.moved_bytes)
    context.add_total("read_bytes", reply_size)
    connection.send_message(data.FrameHeaders(headers))
