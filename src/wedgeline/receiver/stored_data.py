"""Serves the requests of `export cluster` and `cluster purge`, which name their registry id and need no registry."""

from functools import partial

import numpy as np

from wedgeline.errors import StorageError
from wedgeline.flow.scheduler import Resource, TrafficClass
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_FRAME_SIZE, validate_range
from wedgeline.protocol.tables import COPY_KEY_SIZE, view_stored_records
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.scheduling import ScheduledOperation
from wedgeline.transport.connection import Connection


def serve_stored_data(context: ReceiverContext, connection: Connection, request: data.StoredDataRequest) -> None:
    segment_files = context.store.segment_files
    if isinstance(request, data.StoredDiskRequest) and request.expected_disks not in (None, segment_files.disks):
        raise StorageError(data.OTHER_DISKS_PROBLEM)
    match request:
        case data.ListStoredRegistries():
            binding = context.store.binding
            reply = data.StoredRegistries(
                binding.registry_id,
                list(segment_files.get_earlier_sizes()),
                segment_files.list_problems(),
                context.name,
                segment_files.disks,
                binding.known_receivers,
                binding.is_of_other_cluster,
            )
            connection.send_message(reply)
        case data.ListStoredSegments(registry_id, collection_id):
            connection.send_message(data.StoredSegments(*segment_files.list_segments(registry_id, collection_id)))
        case data.ListStoredRecords(registry_id, collection_id, nonce):
            records, problems = segment_files.list_records(registry_id, collection_id, nonce)
            connection.send_message(data.StoredRecords(records.tobytes(), problems))
        case data.ReadStoredRecords():
            _send_payloads(context, connection, request)
        case data.PurgeStoredRecords(registry_id, collection_id, nonce, key_count):
            keys = np.frombuffer(connection.receive_bytes(key_count * COPY_KEY_SIZE), "<u8")
            segment_files.purge_records(registry_id, collection_id, nonce, keys)
            connection.send_message(data.Purged())


def _send_payloads(context: ReceiverContext, connection: Connection, request: data.ReadStoredRecords) -> None:
    """The read yields to new frames like any other export."""
    records = view_stored_records(request.table)
    size = int(records["size"].sum(dtype=np.int64))
    validate_range("the size of a batch", size, 0, MAX_FRAME_SIZE)
    resources = Resource.DISK, Resource.OUTBOUND_LINK
    operation = ScheduledOperation(
        TrafficClass.BULK, resources, size, data.BULK_READ_PRIORITY, tcp_socket=connection.socket
    )
    with context.scheduler.start_operation(operation, partial(connection.send_message, data.Queued())):
        payloads = context.store.segment_files.read_records(request.registry_id, request.collection_id, records)
        valid_payloads = [payload for payload in payloads if payload is not None]
        operation.moved_bytes = sum(map(len, valid_payloads))
        context.scheduler.finish_disk_read(operation)
        is_valid = bytes(payload is not None for payload in payloads)
        connection.send_message(data.StoredPayloads(is_valid), valid_payloads)
    context.add_total("disk_read_bytes", size)
    context.add_total("read_bytes", operation.moved_bytes)
