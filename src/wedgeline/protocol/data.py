"""The data protocol: clients and other receivers to a receiver.

A connection carries one request at a time, until `OpenWriteStream` turns it into a pipelined stream of `WriteBatch`.
A connection that reads or writes the records of a registry starts with `SelectRegistry`.
A payload follows its message directly: the records in the order of the table, with the sizes that the table gives.
"""

import math
from typing import Annotated, Any

import msgspec

from wedgeline.protocol.control import KnownReceivers
from wedgeline.protocol.messages import Failure, Message, Position
from wedgeline.protocol.records import Identifier, ObjectPointer, RecordSet, Series
from wedgeline.protocol.status import ReceiverHealth

# The priority of a worker's read is its token, which is lower than these.
ARCHIVE_READ_PRIORITY = 2**63 - 2
BULK_READ_PRIORITY = 2**63 - 1
MAX_PURGE_KEY_COUNT = 1 << 20
OTHER_DISKS_PROBLEM = "it has restarted on other disks since the start of this command; mount its own"

Nonce = Annotated[int, msgspec.Meta(ge=0)]  # MessagePack limits it to 64 bits.


class SelectRegistry(Message, frozen=True):
    """Reply: `RegistrySelected`, if the receiver belongs to that registry. A reset ends every connection.

    It is `RegistryResetError` if a reset has replaced that registry, and otherwise `UnavailableError`.
    """

    registry_id: Annotated[str, msgspec.Meta(max_length=64)]


class RegistrySelected(Message, frozen=True):
    pass


class OpenWriteStream(Message, frozen=True):
    """Reply: `Credit`. `is_copy` marks a stream from another receiver, which draws on the reserved pool."""

    is_copy: bool = False
    failure_domain: str | None = None  # If the receiver is in another, the membership is outdated and the stream ends.
    shares_credit: bool = False  # The batches of this stream count against the credit of the sender's own streams.


class SenderLoad(msgspec.Struct, frozen=True, array_like=True):
    """How far a sender is behind at one receiver. A full link or CPU shows here, and not in the latency of a disk."""

    # The delay is the time in seconds from a frame's arrival to its acknowledgment.
    delay: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    # Frames would be refused after this much further delay. The value is infinite for a sender that blocks.
    time_to_overflow: Annotated[float, msgspec.Meta(ge=0)] = math.inf
    # If the sender refuses frames when its buffer is full, this is the occupancy of that whole buffer.
    occupancy: float = 0.0


class WriteBatch(Message, frozen=True):
    """Frames, with a payload. Replies: one `CopyOutcome` for this receiver, and one for `forward_to` if it is set."""

    batch_id: int
    series: Series
    table: bytes
    forward_to: str | None = None
    load: SenderLoad | None = None  # The load is None in a forwarded copy.


class Heartbeat(Message, frozen=True):
    """Sent on a write stream twice a second for each open session of the client. It has no reply."""

    session_id: Identifier
    load: SenderLoad = SenderLoad()


class Credit(Message, frozen=True):
    """How many payload bytes the stream may have unanswered. Zero comes with a `reason`. Sent when it changes."""

    byte_count: int
    reason: str | None = None


class CopyOutcome(Message, frozen=True):
    """Without `failure`: `receiver` verified the checksums of the batch, and its fdatasync returned."""

    batch_id: int
    receiver: str
    disk_id: str | None = None
    failure: Failure | None = None


class WriteObjects(Message, frozen=True):
    """Objects of one series, with a payload. Reply: one `CopyOutcome` for all of them.

    The worker credential needs one of `permits` for each pointer: see `permits.py`.
    """

    pointers: Annotated[list[ObjectPointer], msgspec.Meta(min_length=1)]
    permits: list[bytes] = []


class ReadRecords(Message, frozen=True):
    """Reply: `Records`. A record must match its row's size and checksum. `origin` None means any sender session.

    Lower `priority` values are served first.
    """

    collection_id: Identifier
    origin: Identifier | None
    table: bytes
    priority: int = 0
    is_repair: bool = False


class Queued(Message, frozen=True):
    """Sent a few times a second before a reply, so that a client can tell a busy receiver from a hung one.

    For `WriteObjects`, it is sent while the payload arrives, and then while the disk completes other writes.
    """


class Records(Message, frozen=True):
    """Followed by the payload of `table`, which holds the requested rows that the receiver has, in their order."""

    table: bytes


class ReadFrameHeaders(Message, frozen=True):
    """Reply: `FrameHeaders`, for those frames of `table` that the receiver holds with the row's size and checksum."""

    collection_id: Identifier
    table: bytes


class FrameHeaders(Message, frozen=True):
    """A header is the output of `read_without_long_strings` in `formats/cbor_heads.py`. No checksum has verified it."""

    headers: dict[int, bytes]  # The headers are keyed by frame number.


class DescribeRecords(Message, frozen=True):
    """Reply: `Records` without a payload, for the first of `records` that the receiver holds, up to one batch."""

    records: RecordSet


class VerifyCollection(Message, frozen=True):
    """Read every record from disk. Replies: `VerifyProgress` until one has `is_done`."""

    collection_id: Identifier


class VerifyProgress(Message, frozen=True):
    byte_count: int
    valid: list[RecordSet]  # `valid` and `corrupt` hold the records that were read since the last message.
    corrupt: list[RecordSet]
    is_done: bool


class GetReceiverReport(Message, frozen=True):
    """Reply: `ReceiverReport`. Answered even before the receiver has reached the registry."""

    includes_usage: bool = False


class ResourceUsage(msgspec.Struct, frozen=True, kw_only=True):
    """One sample of a process and its host. The CPU times count from the start of the process."""

    monotonic_time: float
    cpu_seconds: float
    cpu_wait_seconds: float  # This time is summed over the threads that were runnable but had no CPU.
    has_gil: bool = True
    pending_write_bytes: int  # These bytes are received, but not yet synced.
    addresses: list[str]  # The host has these local addresses on its connections to other hosts.
    queued_peers: list[str]  # Data for these peer addresses waits for the network.


class ReceiverReport(Message, frozen=True):
    version: str
    is_serving: bool
    registry_id: str | None
    seen_position: Position
    health: ReceiverHealth
    usage: ResourceUsage | None = None
    is_free_threaded: bool = False
    generation: int = 0  # This is the generation of the registry `registry_id`, as `RegistryIdentity` states it.
    is_of_other_cluster: bool = False  # The receiver's directories have the id of a cluster with another secret.
    # These are all earlier registries that the receiver knows of, with or without records.
    earlier_registry_ids: list[str] = []
    is_populating_pools: bool = False  # Until its initial pools are faulted in, it takes frames at a reduced rate.


class ListStoredRegistries(Message, frozen=True):
    """Reply: `StoredRegistries`. This request and each `StoredDiskRequest` are for the admin, and need no registry."""


class StoredDiskRequest(Message, frozen=True, kw_only=True):
    """The receiver refuses the request unless it still has `expected_disks`, the `StoredRegistries.disks` it gave."""

    expected_disks: dict[str, str] | None = None


class ListStoredSegments(StoredDiskRequest, frozen=True):
    """Reply: `StoredSegments`. `collection_id` None means every collection."""

    registry_id: str
    collection_id: Identifier | None = None


class ListStoredRecords(StoredDiskRequest, frozen=True):
    """Reply: `StoredRecords`, with every copy in one segment that has been neither dropped nor purged."""

    registry_id: str
    collection_id: Identifier
    segment_nonce: Nonce


class ReadStoredRecords(StoredDiskRequest, frozen=True):
    """Reply: `StoredPayloads`. `table` has rows of `STORED_RECORD_DTYPE`."""

    registry_id: str
    collection_id: Identifier
    table: bytes


class PurgeStoredRecords(StoredDiskRequest, frozen=True):
    """Durably remove copies from one segment of an earlier registry, and delete the segment if it then has none.

    The payload is `key_count` values of `tables.get_copy_keys`. Reply: `Purged`.
    """

    registry_id: str
    collection_id: Identifier
    segment_nonce: Nonce
    key_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_PURGE_KEY_COUNT)]


class StoredRegistries(Message, frozen=True):
    registry_id: str | None  # The receiver belongs to this registry now.
    earlier_registry_ids: list[str]  # These earlier registries still have a segment. The oldest is first.
    problems: list[str]  # Each problem names a disk that is absent or unreadable, and so may hold further records.
    name: str | None = None  # This is the receiver's name. Versions before 0.4.2 send none of these four fields.
    disks: dict[str, str] | None = None  # The mount points of the directories with metadata, keyed by disk id.
    known_receivers: KnownReceivers = KnownReceivers()
    is_of_other_cluster: bool = False  # The field has the meaning that it has in `ReceiverReport`.


class StoredSegments(Message, frozen=True):
    segments: list[tuple[int, int]]  # Each entry holds a collection id and a segment nonce.
    problems: list[str] = []  # Each problem names a data directory whose segments are not listed.


class StoredRecords(Message, frozen=True):
    table: bytes  # The rows of the table have the type `STORED_RECORD_DTYPE`.
    problems: list[str]  # These read errors may hide further records.


class StoredPayloads(Message, frozen=True):
    """`is_valid` has one byte for each requested row. The payloads of the rows whose byte is 1 follow."""

    is_valid: bytes


class Purged(Message, frozen=True):
    pass


StoredDataRequest = (
    ListStoredRegistries | ListStoredSegments | ListStoredRecords | ReadStoredRecords | PurgeStoredRecords
)
DataRequest = (
    SelectRegistry
    | OpenWriteStream
    | WriteObjects
    | ReadRecords
    | ReadFrameHeaders
    | DescribeRecords
    | VerifyCollection
    | GetReceiverReport
    | StoredDataRequest
)
DataReply = (
    Failure
    | RegistrySelected
    | Credit
    | CopyOutcome
    | Queued
    | Records
    | FrameHeaders
    | VerifyProgress
    | ReceiverReport
    | StoredRegistries
    | StoredSegments
    | StoredRecords
    | StoredPayloads
    | Purged
)

data_request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(DataRequest)
data_reply_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(DataReply)
write_stream_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(WriteBatch | Heartbeat)
