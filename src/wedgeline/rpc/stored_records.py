"""Lists, reads and purges what a receiver stores under any registry id. It needs the admin credential and no registry.

Records are rows of `STORED_RECORD_DTYPE`, one for each copy on disk, so an address can occur twice on one receiver.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from wedgeline.config import Credential
from wedgeline.errors import ProtocolError, StorageError
from wedgeline.protocol import data
from wedgeline.protocol.records import Payload, compute_checksum
from wedgeline.protocol.tables import RecordArray, get_copy_keys, view_stored_records
from wedgeline.rpc.connection_pool import ConnectionPool, receive_reply
from wedgeline.transport.connection import Connection, Endpoint

SILENCE_TIMEOUT = 60.0
READ_BATCH_RECORD_COUNT = 2048  # Their rows fit in one message to a receiver.
READ_BATCH_SIZE = 16 << 20

_Reply = TypeVar("_Reply")


class RecordListing(NamedTuple):
    records: RecordArray  # The records belong to one segment, and are in file order.
    problems: list[str]  # These read errors may hide further records.


def raise_problems(receiver: Endpoint, problems: list[str]) -> None:
    if problems:
        raise StorageError(f"{receiver.name}: {'; '.join(problems)}")


class StoredRecordClient:
    """Thread-safe. A method raises one of `CONNECTION_ERRORS` if the receiver is silent for `timeout` seconds.

    `report_problems` is called with the data directories that a listing of segments omits.
    """

    def __init__(
        self,
        credential: Credential,
        timeout: float = SILENCE_TIMEOUT,
        report_problems: Callable[[Endpoint, list[str]], None] = raise_problems,
    ) -> None:
        self._connections = ConnectionPool(credential)
        self._timeout = timeout
        self._report_problems = report_problems
        # This maps a receiver's name to `StoredRegistries.disks`. On any other disks, that receiver refuses a request.
        self.expected_disks: dict[str, dict[str, str] | None] = {}

    def close(self) -> None:
        self._connections.close()

    def list_registries(self, receiver: Endpoint) -> data.StoredRegistries:
        return self._call_receiver(receiver, data.ListStoredRegistries(), data.StoredRegistries)

    def list_collections(self, receiver: Endpoint, registry_id: str) -> list[int]:
        return sorted({collection_id for collection_id, _ in self._list_segments(receiver, registry_id)})

    def iter_listings(self, receiver: Endpoint, registry_id: str, collection_id: int) -> Iterator[RecordListing]:
        """Yield, for each segment, the copies that have been neither dropped nor purged, with the quarantined ones."""
        for segment in self._list_segments(receiver, registry_id, collection_id):
            reply = self._call_receiver(receiver, data.ListStoredRecords(registry_id, *segment), data.StoredRecords)
            yield RecordListing(view_stored_records(reply.table), reply.problems)

    def read_records(
        self, receiver: Endpoint, registry_id: str, collection_id: int, records: RecordArray
    ) -> Iterator[bytes | None]:
        """Yield the verified payload of each of `records` in order, or None for a copy that is corrupt or gone."""
        disks = self.expected_disks.get(receiver.name)
        for batch in _split_records(records):
            request = data.ReadStoredRecords(registry_id, collection_id, batch.tobytes(), expected_disks=disks)
            yield from self._connections.run_exchange(receiver, self._timeout, partial(_read_payloads, request))

    def purge_records(self, receiver: Endpoint, registry_id: str, collection_id: int, records: RecordArray) -> None:
        """Durably delete exactly `records`, which must belong to an earlier registry. A repeat has no effect."""
        for nonce in np.unique(records["segment_nonce"]).tolist():
            keys = np.unique(get_copy_keys(records.compress(records["segment_nonce"] == nonce)))
            request = data.PurgeStoredRecords(registry_id, collection_id, nonce, len(keys))
            self._call_receiver(receiver, request, data.Purged, [keys.tobytes()])

    def purge_empty_segments(self, receiver: Endpoint, registry_id: str) -> None:
        """Delete the segments of an earlier registry that hold no record, such as one that a crash has torn."""
        for collection_id, nonce in self._list_segments(receiver, registry_id):
            self._call_receiver(receiver, data.PurgeStoredRecords(registry_id, collection_id, nonce, 0), data.Purged)

    def _list_segments(
        self, receiver: Endpoint, registry_id: str, collection_id: int | None = None
    ) -> list[tuple[int, int]]:
        request = data.ListStoredSegments(registry_id, collection_id)
        reply = self._call_receiver(receiver, request, data.StoredSegments)
        self._report_problems(receiver, reply.problems)
        return reply.segments

    def _call_receiver(
        self,
        receiver: Endpoint,
        request: data.StoredDataRequest,
        reply_type: type[_Reply],
        payloads: Sequence[Payload] = (),
    ) -> _Reply:
        if isinstance(request, data.StoredDiskRequest):
            request = msgspec.structs.replace(request, expected_disks=self.expected_disks.get(receiver.name))

        def exchange_messages(connection: Connection) -> _Reply:
            connection.send_message(request, payloads)
            return receive_reply(connection, reply_type)

        return self._connections.run_exchange(receiver, self._timeout, exchange_messages)


def _split_records(records: RecordArray) -> Iterator[RecordArray]:
    """Yield consecutive batches. Only a batch of one record can exceed `READ_BATCH_SIZE`."""
    while len(records):
        end_offsets = records["size"][:READ_BATCH_RECORD_COUNT].cumsum(dtype=np.int64)
        record_count = max(int(end_offsets.searchsorted(READ_BATCH_SIZE, "right")), 1)
        yield records[:record_count]
        records = records[record_count:]


def _read_payloads(request: data.ReadStoredRecords, connection: Connection) -> list[bytes | None]:
    connection.send_message(request)
    records, is_valid = view_stored_records(request.table), receive_reply(connection, data.StoredPayloads).is_valid
    if len(is_valid) != len(records):
        raise ProtocolError(f"the reply is about {len(is_valid)} records, expected {len(records)}")
    sizes = np.where(np.frombuffer(is_valid, np.bool_), records["size"], 0).tolist()
    body, offset = connection.receive_bytes(sum(sizes)), 0
    payloads: list[bytes | None] = []
    for is_sent, size, checksum in zip(is_valid, sizes, records["checksum"].tolist(), strict=True):
        payloads.append(payload := body[offset : offset + size] if is_sent else None)
        if payload is not None and compute_checksum(payload) != checksum:
            raise ProtocolError("a record does not match its checksum: it was corrupted in transit")
        offset += size
    return payloads
