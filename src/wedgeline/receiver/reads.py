"""The read path: from the cache of recent entries, or from the disk with verification."""

import logging
import time
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import dataclass
from functools import partial

from wedgeline.errors import StorageError
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import RecordSet, Row, Series, compute_checksum, pack_rows
from wedgeline.receiver.congestion import TrafficClass
from wedgeline.receiver.context import ReceiverContext, parse_table
from wedgeline.storage.files import get_read_buffer_size
from wedgeline.storage.store import Location, UnreadableRangeError
from wedgeline.transport.buffer_pool import Buffer
from wedgeline.transport.connection import Connection

logger = logging.getLogger(__name__)

MAX_SKIPPED_BYTES = 8192  # Records this close in a segment are read with one system call.
PROGRESS_INTERVAL = 0.25


@dataclass(slots=True)
class _FileRange:
    segment_id: int
    start: int
    end: int
    indexes: list[int]


def serve_records(
    context: ReceiverContext, connection: Connection, request: data.ReadRecords, may_read_disk: bool = True
) -> bool:
    """Return False, having sent nothing, if a record is not in the cache and `may_read_disk` is false."""
    requested_rows = parse_table(request.table)[0]
    found = context.store.locate(request.collection_id, request.origin, requested_rows)
    rows = [row for row, location in zip(requested_rows, found, strict=True) if location]
    locations = [location for location in found if location]
    with ExitStack() as buffers:
        pinned: set[Buffer] = set()
        buffers.callback(context.cache.unpin_buffers, pinned)
        payloads = context.cache.pin_records(locations, pinned)
        if file_ranges := _plan_ranges(locations, payloads):
            if not may_read_disk:
                return False
            size = sum(get_read_buffer_size(file_range.end - file_range.start) for file_range in file_ranges)
            with _admit_read(context, connection, request, size, TrafficClass.DISK_READ):
                buffer = context.read_pool.allocate(size)
                buffers.callback(buffer.release)
                view = buffer.view
                for file_range in file_ranges:
                    _read_range(context, request.collection_id, file_range, view, rows, locations, payloads)
                    view = view[get_read_buffer_size(file_range.end - file_range.start) :]
        elif rows:
            size = sum(location.size for location in locations)
            with _admit_read(context, connection, request, size, TrafficClass.CACHE_READ):
                pass  # The send is outside the operation, so that a slow reader delays no other.
        table = pack_rows(row for row, payload in zip(rows, payloads, strict=True) if payload is not None)
        valid_payloads = [payload for payload in payloads if payload is not None]
        connection.send_message(data.Records(table), valid_payloads)
        context.totals["read_bytes"] += sum(map(len, valid_payloads))
    return True


def _admit_read(
    context: ReceiverContext, connection: Connection, request: data.ReadRecords, size: int, traffic_class: TrafficClass
) -> AbstractContextManager[None]:
    if request.origin is not None and not request.is_repair:
        return nullcontext()  # Results and attachments come before every frame read.
    send_keepalive = partial(connection.send_message, data.Queued())
    return context.arbiter.admit_operation(
        TrafficClass.REPAIR_READ if request.is_repair else traffic_class, size, send_keepalive
    )


def _plan_ranges(locations: list[Location], payloads: list[memoryview | None]) -> list[_FileRange]:
    file_ranges: list[_FileRange] = []
    for location, index in sorted((locations[i], i) for i, payload in enumerate(payloads) if payload is None):
        last = file_ranges[-1] if file_ranges else None
        if last is None or last.segment_id != location.segment_id or location.offset - last.end > MAX_SKIPPED_BYTES:
            file_ranges.append(last := _FileRange(location.segment_id, location.offset, location.offset, []))
        last.end = max(last.end, location.offset + location.size)
        last.indexes.append(index)
    return file_ranges


def _read_range(
    context: ReceiverContext,
    collection_id: int,
    file_range: _FileRange,
    buffer: memoryview,
    rows: list[Row],
    locations: list[Location],
    payloads: list[memoryview | None],
) -> None:
    """Fill in the `payloads` that are valid, and drop the other records so that repair replaces them."""
    try:
        content = context.store.read(file_range.segment_id, file_range.start, file_range.end - file_range.start, buffer)
    except UnreadableRangeError:
        content = memoryview(b"")
    except StorageError as error:
        logger.warning("read failed", extra={"error": str(error)})
        return
    context.totals["disk_read_bytes"] += len(content)
    for index in file_range.indexes:
        location = locations[index]
        payload = content[location.offset - file_range.start :][: location.size]
        if compute_checksum(payload) == location.checksum:
            payloads[index] = payload
        else:
            context.store.drop_corrupt(Series(collection_id, location.origin), rows[index][0], location)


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
