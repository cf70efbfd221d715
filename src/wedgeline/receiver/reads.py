"""The read path: from the cache of recent entries, or from the disk with verification.

A slow reader gives up the memory of its reply as soon as others need it, and gets the rest from the disk.
"""

import itertools
import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from wedgeline.flow.scheduler import Resource, TrafficClass
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import Payload, RecordSet
from wedgeline.protocol.tables import IndexArray, RecordArray
from wedgeline.receiver.cache import Span
from wedgeline.receiver.context import ReceiverContext, parse_table
from wedgeline.receiver.scheduling import ScheduledOperation
from wedgeline.storage.files import allocate_buffer, get_read_buffer_size
from wedgeline.storage.index import pack_table
from wedgeline.storage.store import ReadPlan
from wedgeline.transport.buffer_pool import Buffer
from wedgeline.transport.connection import Connection
from wedgeline.transport.shared_memory import locate_payload

PROGRESS_INTERVAL = 0.25
SEND_INTERVAL = 0.05
SEND_STALL_TIMEOUT = 0.5
SLOW_BYTES_PER_SECOND = 20e6
SLOW_READ_SIZE = 512 << 10
MAX_SENDFILE_SIZE = 4 << 20  # The socket's timeout applies to each 64 KiB of a call, so only this bounds its duration.

_CLASSES_BY_PRIORITY = {data.ARCHIVE_READ_PRIORITY: TrafficClass.ARCHIVE, data.BULK_READ_PRIORITY: TrafficClass.BULK}
_MORE_FLAG = int(socket.MSG_MORE)


class _Part(NamedTuple):
    """Records that are adjacent in a segment and in a reply."""

    first_index: int  # This is the index of the first record in the reply.
    span: Span
    payload: memoryview


def schedule_read(context: ReceiverContext, connection: Connection, request: data.ReadRecords) -> None:
    """Try the cache first, so that a read from memory never waits for the disk.

    A miss moves no payload, so it never waits: a reader may have to ask every receiver.
    """
    traffic_class = _CLASSES_BY_PRIORITY.get(request.priority, TrafficClass.WORKER)
    rows, size = parse_table(request.table)
    if not len(locations := context.store.locate(request.collection_id, request.origin, rows)):
        connection.send_message(data.Records(b""))
        return
    if len(locations) < len(rows):
        size = int(locations["size"].sum())
    for resources in ((Resource.OUTBOUND_LINK,), (Resource.DISK, Resource.OUTBOUND_LINK)):
        operation = ScheduledOperation(
            TrafficClass.REPAIR if request.is_repair else traffic_class,
            resources,
            size,
            request.priority,
            tcp_socket=connection.socket,
        )
        with context.scheduler.start_operation(operation, lambda: connection.send_message(data.Queued())):
            if operation.has_waited:  # Records may have been dropped meanwhile.
                locations = context.store.locate(request.collection_id, request.origin, rows)
            if serve_records(context, connection, request, rows, operation, locations=locations):
                return


def serve_records(
    context: ReceiverContext,
    connection: Connection,
    request: data.ReadRecords,
    rows: RecordArray,
    operation: ScheduledOperation | None = None,
    on_read: Callable[[], object] = int,
    locations: RecordArray | None = None,
) -> bool:
    """Return False, having sent nothing, if a record is not in the cache and `operation` may not use the disk.

    `rows` is the parsed table of `request`. `on_read` is called when the records are in memory, before they are sent.
    A caller that has just located `rows` passes the `locations`.
    """
    if locations is None:
        locations = context.store.locate(request.collection_id, request.origin, rows)
    spans, bounds = _split_into_spans(locations)
    pinned: set[Buffer] = set()
    buffer = None
    try:
        views = context.cache.pin_spans(spans, pinned)
        payloads = [view for view in views if view is not None]
        if len(payloads) < len(spans):
            if operation and Resource.DISK not in operation.resources:
                return False
            indexes = np.flatnonzero(np.repeat([view is None for view in views], np.diff(bounds)))
            plan = ReadPlan(locations.take(indexes))
            buffer = context.read_pool.allocate(plan.buffer_size)
            parts, invalid_indexes = _read_from_disk(context, plan, indexes, buffer)
            cached = zip(bounds, spans, views, strict=False)
            parts += [_Part(first_index, span, view) for first_index, span, view in cached if view is not None]
            parts.sort(key=lambda part: part.first_index)
            spans, payloads = [part.span for part in parts], [part.payload for part in parts]
            locations = np.delete(locations, invalid_indexes) if len(invalid_indexes) else locations
        on_read()
        size = sum(map(len, payloads))
        if operation:
            operation.moved_bytes = size
            context.scheduler.finish_disk_read(operation)
        unsent_size = _send_from_memory(
            connection,
            data.Records(request.table if len(locations) == len(rows) else pack_table(locations)),
            payloads,
            # A cached entry outlives the socket's reference to it, unless the reader is about to miss it.
            connection.send_part if buffer else partial(_send_part_without_copy, connection),
            lambda: (bool(pinned) and context.cache.needs_pins) or (bool(buffer) and context.read_pool.has_waiters),
        )
    finally:
        context.cache.unpin_buffers(pinned)
        if buffer:
            buffer.release()
    if unsent_size:
        _send_from_disk(context, connection, spans, size - unsent_size)
    context.add_total("read_bytes", size)
    return True


def _read_from_disk(
    context: ReceiverContext, plan: ReadPlan, indexes: IndexArray, buffer: Buffer
) -> tuple[list[_Part], IndexArray]:
    """Return the valid parts of `plan`, whose records have `indexes` in the reply, and the indexes of the others."""
    with context.watch_disk_read(buffer):
        offsets, is_valid = context.store.read(plan, buffer.view)
    context.add_total("disk_read_bytes", plan.buffer_size)
    spans, bounds = _split_into_spans(plan.locations.compress(is_valid), indexes[is_valid])
    firsts = np.flatnonzero(is_valid)[bounds[:-1]]
    parts = [
        _Part(first_index, span, buffer.view[offset : offset + span.size])
        for first_index, offset, span in zip(indexes[firsts].tolist(), offsets[firsts].tolist(), spans, strict=True)
    ]
    return parts, indexes[~is_valid]


def _send_from_memory(
    connection: Connection,
    reply: data.Records,
    payloads: list[memoryview],
    send_part: Callable[[list[Payload]], list[Payload]],
    is_memory_needed: Callable[[], bool],
) -> int:
    """Return the unsent bytes of `payloads`. Stop early if the reader stalls, or is slow while `is_memory_needed`."""
    buffers: list[Payload] = [encode_message(reply), *payloads]
    unsent_size, progress_time = sum(map(len, buffers)), time.monotonic()
    with connection.limit_send_time(SEND_INTERVAL):
        while True:
            start_time, previous_size = time.monotonic(), unsent_size
            with suppress(BlockingIOError):
                while buffers and time.monotonic() < start_time + SEND_INTERVAL:
                    buffers = send_part(buffers)
            if not buffers:
                return 0
            unsent_size, now = sum(map(len, buffers)), time.monotonic()
            is_slow = previous_size - unsent_size < SLOW_BYTES_PER_SECOND * (now - start_time)
            progress_time = now if unsent_size < previous_size else progress_time
            if (is_slow and is_memory_needed()) or now > progress_time + SEND_STALL_TIMEOUT:
                break
    if len(buffers) > len(payloads):
        connection.send_buffers([buffers.pop(0)])
    return sum(map(len, buffers))


def _send_part_without_copy(connection: Connection, buffers: list[Payload]) -> list[Payload]:
    """Like `Connection.send_part`, but the socket only refers to the pages of a large payload."""
    if location := locate_payload(first := buffers[0]):
        memory, offset = location
        size = os.sendfile(connection.socket.fileno(), memory.descriptor, offset, min(len(first), MAX_SENDFILE_SIZE))
        return [first[size:], *buffers[1:]] if size < len(first) else buffers[1:]
    count = next((index for index, buffer in enumerate(buffers) if locate_payload(buffer)), len(buffers))
    return connection.send_part(buffers[:count], _MORE_FLAG if count < len(buffers) else 0) + buffers[count:]


def _send_from_disk(context: ReceiverContext, connection: Connection, spans: list[Span], sent_size: int) -> None:
    """Send `spans` after their first `sent_size` bytes, at the reader's pace. The reader verifies what it gets."""
    buffer = allocate_buffer(get_read_buffer_size(SLOW_READ_SIZE))
    for segment_id, offset, size in spans:
        for start in range(sent_size, size, SLOW_READ_SIZE):
            piece_size = min(SLOW_READ_SIZE, size - start)
            piece = context.store.read_span(segment_id, offset + start, piece_size, buffer)
            if len(piece) < piece_size:
                raise ConnectionAbortedError("a record became unreadable during its reply")
            context.add_total("disk_read_bytes", piece_size)
            connection.send_buffers([piece])
        sent_size = max(sent_size - size, 0)


def _split_into_spans(locations: RecordArray, indexes: IndexArray | None = None) -> tuple[list[Span], list[int]]:
    """Join records that are adjacent in a segment, and in the reply, where they have `indexes`.

    Returns the spans, and their bounds in `locations`: the first record of each, and then the number of records.
    """
    if not len(locations):
        return [], [0]
    bounds = [0, len(locations)]
    if len(locations) > 1:
        starts, segment_ids = locations["offset"], locations["segment_id"]
        is_bound = (starts[1:] != (starts + locations["size"])[:-1]) | (segment_ids[1:] != segment_ids[:-1])
        if indexes is not None:
            is_bound |= np.diff(indexes) != 1
        bounds[1:1] = [index + 1 for index in is_bound.nonzero()[0].tolist()]
    spans = []
    for start, stop in itertools.pairwise(bounds):
        _, _, _, segment_id, offset = locations.item(start)
        _, last_size, _, _, last_offset = locations.item(stop - 1)
        spans.append(Span(segment_id, offset, last_offset + last_size - offset))
    return spans, bounds


def describe_records(context: ReceiverContext, connection: Connection, request: data.DescribeRecords) -> None:
    table = context.store.describe(request.records.series, request.records.decode_numbers(), MAX_BATCH_RECORD_COUNT)
    connection.send_message(data.Records(table))


def verify_collection(context: ReceiverContext, connection: Connection, request: data.VerifyCollection) -> None:
    progress = data.VerifyProgress(0, [], [], False)
    byte_count, send_time = 0, time.monotonic()
    send_keepalive = partial(connection.send_message, data.Queued())
    scan = context.store.scan(request.collection_id)
    for step in context.scheduler.iter_scan_steps(TrafficClass.BULK, scan, send_keepalive):
        byte_count += step.byte_count
        progress.valid.append(RecordSet.create(step.series, step.valid))
        progress.corrupt.append(RecordSet.create(step.series, step.corrupt))
        if time.monotonic() - send_time > PROGRESS_INTERVAL:
            connection.send_message(data.VerifyProgress(byte_count, progress.valid, progress.corrupt, False))
            progress, byte_count, send_time = data.VerifyProgress(0, [], [], False), 0, time.monotonic()
    connection.send_message(data.VerifyProgress(byte_count, progress.valid, progress.corrupt, True))
