"""The read path: from the cache of recent entries, or from the disk with verification."""

import time
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial

import numpy as np

from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import RecordSet
from wedgeline.protocol.tables import IndexArray, RecordArray
from wedgeline.receiver.cache import Span
from wedgeline.receiver.congestion import TrafficClass
from wedgeline.receiver.context import ReceiverContext, parse_table
from wedgeline.storage.index import pack_table
from wedgeline.storage.store import ReadPlan
from wedgeline.transport.buffer_pool import Buffer
from wedgeline.transport.connection import Connection

PROGRESS_INTERVAL = 0.25

_SINGLE_RECORD_BOUNDS = np.array([0, 1])


def serve_records(
    context: ReceiverContext, connection: Connection, request: data.ReadRecords, may_read_disk: bool = True
) -> bool:
    """Return False, having sent nothing, if a record is not in the cache and `may_read_disk` is false."""
    locations = context.store.locate(request.collection_id, request.origin, parse_table(request.table)[0])
    spans, bounds = _split_into_spans(locations)
    with ExitStack() as buffers:
        pinned: set[Buffer] = set()
        buffers.callback(context.cache.unpin_buffers, pinned)
        views = context.cache.pin_spans(spans, pinned)
        payloads = {first: view for first, view in zip(bounds.tolist(), views, strict=False) if view is not None}
        if len(payloads) < len(spans):
            if not may_read_disk:
                return False
            indexes = np.flatnonzero(np.repeat([view is None for view in views], np.diff(bounds)))
            plan = ReadPlan(locations.take(indexes))
            with _admit_read(context, connection, request, plan.buffer_size, TrafficClass.DISK_READ):
                buffer = context.read_pool.allocate(plan.buffer_size)
                buffers.callback(buffer.release)
                offsets, is_valid = context.store.read(plan, buffer.view)
            context.totals["disk_read_bytes"] += plan.buffer_size
            spans, bounds = _split_into_spans(plan.locations.compress(is_valid), indexes[is_valid])
            firsts = np.flatnonzero(is_valid)[bounds[:-1]]
            for first, offset, span in zip(indexes[firsts].tolist(), offsets[firsts].tolist(), spans, strict=True):
                payloads[first] = buffer.view[offset : offset + span.size]
            locations = np.delete(locations, indexes[~is_valid]) if not is_valid.all() else locations
        elif payloads:
            with _admit_read(context, connection, request, sum(map(len, payloads.values())), TrafficClass.CACHE_READ):
                pass  # The send is outside the operation, so that a slow reader delays no other.
        if payloads and request.origin is None:
            size = sum(map(len, payloads.values()))
            context.reply_window.admit_reply(connection.socket, size, context.arbiter.get_reply_window())
        connection.send_message(data.Records(pack_table(locations)), [payloads[first] for first in sorted(payloads)])
        context.totals["read_bytes"] += sum(map(len, payloads.values()))
    return True


def _split_into_spans(locations: RecordArray, indexes: IndexArray | None = None) -> tuple[list[Span], IndexArray]:
    """Join records that are adjacent in a segment, and in the reply, where they have `indexes`.

    Returns the spans, and their bounds in `locations`: the first record of each, and then the number of records.
    """
    if len(locations) == 1:  # Every large frame: this saves a dozen NumPy calls.
        _, size, _, segment_id, offset = locations.item()
        return [Span(segment_id, offset, size)], _SINGLE_RECORD_BOUNDS
    starts, segment_ids = locations["offset"], locations["segment_id"]
    ends = starts + locations["size"]
    is_bound = np.ones(len(locations) + 1, np.bool_)
    is_bound[1:-1] = (starts[1:] != ends[:-1]) | (segment_ids[1:] != segment_ids[:-1])
    if indexes is not None:
        is_bound[1:-1] |= np.diff(indexes) != 1
    bounds = np.flatnonzero(is_bound)
    firsts, lasts = bounds[:-1], bounds[1:] - 1
    sizes = ends[lasts] - starts[firsts]
    return list(map(Span, segment_ids[firsts].tolist(), starts[firsts].tolist(), sizes.tolist())), bounds


def _admit_read(
    context: ReceiverContext, connection: Connection, request: data.ReadRecords, size: int, traffic_class: TrafficClass
) -> AbstractContextManager[None]:
    if request.origin is not None and not request.is_repair:
        return nullcontext()  # Results and attachments come before every frame read.
    send_keepalive = partial(connection.send_message, data.Queued())
    return context.arbiter.admit_operation(
        TrafficClass.REPAIR_READ if request.is_repair else traffic_class, size, send_keepalive
    )


def describe_records(context: ReceiverContext, connection: Connection, request: data.DescribeRecords) -> None:
    table = context.store.describe(request.records.series, request.records.decode_numbers(), MAX_BATCH_RECORD_COUNT)
    connection.send_message(data.Records(table))


def verify_collection(context: ReceiverContext, connection: Connection, request: data.VerifyCollection) -> None:
    progress = data.VerifyProgress(0, [], [], False)
    byte_count, send_time = 0, time.monotonic()
    scan = context.store.scan(request.collection_id)
    step = None
    while True:
        with context.arbiter.admit_operation(TrafficClass.VERIFICATION, step.byte_count if step else 0):
            step = next(scan, None)
        if step is not None:
            byte_count += step.byte_count
            progress.valid.append(RecordSet.create(step.series, step.valid))
            progress.corrupt.append(RecordSet.create(step.series, step.corrupt))
        if step is None or time.monotonic() - send_time > PROGRESS_INTERVAL:
            connection.send_message(data.VerifyProgress(byte_count, progress.valid, progress.corrupt, step is None))
            progress, byte_count, send_time = data.VerifyProgress(0, [], [], False), 0, time.monotonic()
        if step is None:
            return
