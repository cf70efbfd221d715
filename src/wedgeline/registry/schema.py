"""What the registry stores in etcd and in packed parts. docs/registry-format.md describes it.

Every value is one byte of format version, then MessagePack. Fields are positional: add new ones last, with a default.
Any other change to a record needs a conversion in `wedgeline.migration.registry`.
From format 3 on, a value in etcd ends with the XXH3-64 of its MessagePack. The checksum of a part is in its pointer.
"""

import enum
import zlib
from typing import Any, ClassVar, TypeVar

import msgspec
import xxhash
from pyroaring import BitMap

from wedgeline.errors import RegistryMismatchError
from wedgeline.migration.registry import LAST_CONVERTED_VERSION, convert_value
from wedgeline.protocol.control import ChunkEntry, FailedFrames, FrameSetGrant, GatewayBacklog, HostPath, RunInfo
from wedgeline.protocol.groups import GroupStatus
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Partition, ReceiverInfo
from wedgeline.protocol.records import ObjectPointer, RecordSet, decode_bitmap

FORMAT_VERSION = 7
OLDEST_FORMAT_VERSION = 1
CHECKSUM_FORMAT_VERSION = 3
CHECKSUM_SIZE = 8
CRYSTAL_ENTRY_SIZE = 8  # An encoded frame number and its count of crystals take at most this many bytes.
MIN_COMPRESSED_ERROR_SIZE = 512  # The errors of a wedge are compressed from this many characters on.
HEAD_KEY = b"wedgeline/head"
RESET_HINT = "start an empty registry with `wedgeline registry reset --force`, which ends the open runs"

_VERSION_BYTE = bytes([FORMAT_VERSION])
_encoder = msgspec.msgpack.Encoder()
_Value = TypeVar("_Value")


def encode_stored(value: object) -> bytes:
    body = _encoder.encode(value)
    checksum = xxhash.xxh3_64_digest(body) if getattr(value, "HAS_CHECKSUM", False) else b""
    return b"".join((_VERSION_BYTE, body, checksum))


def is_corrupt(data: bytes) -> bool:
    """Whether the checksum shows that a value of etcd has changed. A valid one contradicts an older version byte."""
    has_valid_checksum = xxhash.xxh3_64_digest(memoryview(data)[1:-CHECKSUM_SIZE]) == data[-CHECKSUM_SIZE:]
    return not data or (data[0] <= FORMAT_VERSION and has_valid_checksum != (data[0] >= CHECKSUM_FORMAT_VERSION))


def decode_stored(data: bytes, value_type: type[_Value]) -> _Value:
    if not OLDEST_FORMAT_VERSION <= data[0] <= FORMAT_VERSION:
        raise RegistryMismatchError(
            f"the registry holds format version {data[0]}, expected {FORMAT_VERSION}; upgrade wedgeline on this node"
        )
    body = memoryview(data)[1:]
    if data[0] >= CHECKSUM_FORMAT_VERSION and getattr(value_type, "HAS_CHECKSUM", False):
        if is_corrupt(data):
            raise msgspec.DecodeError("the checksum of the value does not match")
        body = body[:-CHECKSUM_SIZE]
    if data[0] <= LAST_CONVERTED_VERSION:
        body = convert_value(body, getattr(value_type, "KIND", None))
    return msgspec.msgpack.decode(body, type=value_type)


class Head(msgspec.Struct, frozen=True, array_like=True):
    """The value that every transaction compares and replaces."""

    HAS_CHECKSUM: ClassVar[bool] = True
    KIND: ClassVar[str] = "head"
    registry_id: str
    position: Position
    # The first batch number of this epoch is random, so that an epoch that is reused after a rollback is detected.
    first_batch: int
    writer_id: str
    node_name: str | None  # The name is None after a reset, and any coordinator may then take over at once.
    # This is above 1 only if version 0.3.3 or earlier has restored this registry, which may have lost writes of earlier
    # epochs.
    first_intact_epoch: int = 1
    halt_reason: str | None = None
    # The digest covers all records. It is None until the first load of a registry of format 1 or 2.
    digest: int | None = None
    # The generation is 0 unless `registry reset` has started this registry. It is then above that of every earlier
    # registry of the cluster, and a receiver changes only to a registry with a higher generation.
    generation: int = 0
    # The earlier registries that the cluster's nodes knew at that reset. A data directory without the id of the
    # cluster, as versions before 0.4.0 left it, follows this registry only from one of those.
    earlier_registry_ids: list[str] = []


class Record(msgspec.Struct, array_like=True, gc=False):
    """A value whose key is its `KIND` and its first `KEY_FIELD_COUNT` fields."""

    HAS_CHECKSUM: ClassVar[bool] = True
    KIND: ClassVar[str]
    KEY_FIELD_COUNT: ClassVar[int] = 1
    PAGE_SIZE: ClassVar[int] = 1000  # One read returns at most this many keys.

    @classmethod
    def format_key(cls, *identifiers: int) -> bytes:
        """With fewer than `KEY_FIELD_COUNT` identifiers, the result is a key prefix."""
        return (b"wedgeline/%s/" + b"%016x/" * len(identifiers)) % (cls.KIND.encode(), *identifiers)

    @property
    def key(self) -> bytes:
        values: tuple[Any, ...] = msgspec.structs.astuple(self)
        return self.format_key(*values[: self.KEY_FIELD_COUNT])

    @property
    def first_id(self) -> int:
        """The first field. In a record that belongs to a run or a frame set, that is the id of this collection."""
        identifier: int = getattr(self, self.__struct_fields__[0])
        return identifier


class EpochRecord(Record):
    KIND = "epoch"
    PAGE_SIZE = 10_000
    epoch: int
    first_batch: int
    last_batch: int


class SkipRecord(Record):
    """The batch numbers between `batch` and `next_batch` were never issued in `epoch`."""

    KIND = "skip"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 10_000
    epoch: int
    batch: int
    next_batch: int

    def has_position(self, position: Position) -> bool:
        return position.epoch == self.epoch and self.batch < position.batch < self.next_batch


class MembershipRecord(Record):
    KIND = "membership"
    KEY_FIELD_COUNT = 0
    version: int
    # Each receiver is paired with its disk ids, or with None if it has never synced.
    receivers: list[tuple[ReceiverInfo, list[str] | None]]
    # This maps a receiver name to its boot id and its known disks.
    identities: dict[str, tuple[str, dict[str, str]]] = {}
    deleted_id_bound: int = 0  # The highest id whose tombstone was removed, because no receiver held its records.
    # This maps a receiver name to its absent known disks for which nothing waits.
    abandoned_disk_ids: dict[str, list[str]] = {}
    down_names: list[str] = []  # These receivers have been down for `repair_delay`, so repair does not wait for them.


class MembershipMirrorRecord(MembershipRecord):
    KIND = "membership-mirror"


class TombstoneRecord(Record):
    KIND = "tombstone"
    PAGE_SIZE = 10_000
    collection_id: int


class Finish(msgspec.Struct, frozen=True, array_like=True):
    """What the requests to finish a frame set have stated."""

    frame_count: int | None = None  # With `may_lack_last_frames`, it is only the lowest possible count.
    stopped_early: bool = False
    may_lack_last_frames: bool = False
    abandons_partitions: bool = False  # A request has stated that no further partition will be sent.
    # If the sender of the whole run left the count provisional, this is its client id, or "".
    writer_client_id: str | None = None
    until_next_sender: bool = False  # Every request has stated that a further session cancels it.

    @property
    def is_count_given(self) -> bool:
        return self.frame_count is not None and not self.may_lack_last_frames


class OrphanRecord(Record):
    """Objects of one series that nothing can refer to. The record is deleted when their copies have been dropped."""

    KIND = "orphan"
    KEY_FIELD_COUNT = 2
    collection_id: int
    origin: int
    numbers: bytes


class ReleasedObjectsRecord(Record):
    """Results and attachments of one series that only the archive holds."""

    KIND = "released-objects"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 64
    run_id: int
    origin: int
    numbers: bytes


class FrameSetRecord(Record):
    KIND = "frame-set"
    frame_set_id: int
    primaries: list[str]
    frame_count: int | None = None  # The declared count. Frames past it are refused.
    finish_reason: str | None = None
    finish: Finish | None = None
    # Only version 0.3.3 or earlier has stored this extent of accepted frames. It counts like
    # `SessionRecord.frame_extent`.
    sender_extent: int = 0
    stripe_size: int | None = None  # If the stripe size is None, each frame is placed by its own size.
    is_frame_count_contradicted: bool = False  # Frames past `frame_count` may exist, and no caller has confirmed it.
    # The senders of these sessions had stated no extent when `frame_count` was declared.
    unconfirmed_session_ids: list[int] = []
    # This count is set while a finish is in effect that has declared no count.
    provisional_frame_count: int | None = None
    # `control.RecordSeriesFacts` describes the next three fields.
    has_unordered_frames: bool = False
    series_dates: list[str] = []
    incomplete_frame_count: int = 0
    # A gateway may store a `SeriesFinish` with this id in the collection of the first run. None once that is applied.
    finish_id: int | None = None
    # The registry has bound the run by itself, and its gateway has not stated `has_unordered_frames` since.
    is_order_unknown: bool = False
    # The registry has applied a gateway's doubt marker, or the gateway has withdrawn a doubt. See `pauses.py`.
    is_doubt_marker_settled: bool = False
    # Another gateway's run with this id has the same acquisition from this frame on. See `recent_acquisitions.py`.
    continuation: tuple[int, int] | None = None

    @property
    def awaited_finish_id(self) -> int | None:
        """A stored finish replaces only one that a gateway has requested without a count, as after a silence."""
        finish = self.finish
        is_open = finish is None or (
            finish.until_next_sender and not finish.is_count_given and self.frame_count is None
        )
        return self.finish_id if is_open else None


class ArchiveRecord(Record):
    KIND = "destination"
    archive_id: int
    marker_id: str = ""  # The id is empty until an archiver has given an archive of format 2 an id.
    paths: list[HostPath] = []  # Archivers have had the archive at these paths. The newest is first.
    keeps_only_hits: bool = False
    releases_frames: bool = False
    is_present: bool = False  # Archivers write to the present archive. At most one archive is present.
    is_forgotten: bool = False  # Another archive may take its path.
    # An archiver last started with the marker on the file system that is mounted at this path.
    mount_point: HostPath | None = None
    scrubbed_run_id: int = 0  # `scrubbed_run_id` and `scrubbed_wedge` are the cursors of the scrub.
    scrubbed_wedge: tuple[int, int] = (0, 0)  # The tuple holds the frame set id and the wedge index.
    marker_conflict: str = ""  # This text says why an archiver doubts that the marker is on the right file system.
    # This is the inode of the marker at the newest path that had it, or 0 if unknown. A copy has another inode.
    marker_inode: int = 0
    directory_identity: str = ""  # This is the value in the `OpenArchive` that gave `marker_inode`.

    def has_path(self, path: HostPath) -> bool:
        return any(known.path == path.path for known in self.paths)


class ArchiveMirrorRecord(ArchiveRecord):
    KIND = "destination-mirror"


class FileVersion(msgspec.Struct, frozen=True, array_like=True):
    """The state that a master file and a results file show."""

    is_closed: bool
    extent: int
    saved_count: int
    excluded_count: int
    discarded_count: int
    frames_checksum: int
    result_count: int
    is_frame_count_uncertain: bool = False
    has_pause_reason: bool = False
    metadata_chunk_count: int = 0
    label_version: int = 0
    pause_checksum: int = 0  # This is the CRC-32 of the reason for the pause, or 0 without one.
    rejected_count: int = 0  # This many non-hits have got another reason.


class DirectoryRecord(Record):
    """The files of one run, which may be deleted, in an archive or in an export."""

    KIND = "directory"
    KEY_FIELD_COUNT = 2
    frame_set_id: int
    directory_id: int
    run_id: int
    run_name: str
    data_name: str  # `data_name` and `wedge_size` give the names of the wedge files.
    wedge_size: int
    archive_id: int | None = None
    name: str = ""  # The directory has this name in the archive `archive_id`.
    export_path: HostPath | None = None
    generation: int = 0  # The generation of the master and results files is the token of the job that wrote them.
    version: FileVersion | None = None
    lacks_objects: bool = False  # A read has not found a released result or attachment.
    is_unreadable: bool = False  # The scrub of an earlier archive cannot tell its loss from a missing mount.
    earlier_objects: list[RecordSet] = []  # These results and attachments were released into other archives.

    def has_names_of(self, run: RunInfo) -> bool:
        return (self.data_name, self.wedge_size) == (run.file_run_name, run.file_wedge_size)


class BitmapBlockRecord(Record):
    KIND = "bitmap-block"
    KEY_FIELD_COUNT = 3
    frame_set_id: int
    bitmap_id: int
    block_index: int
    numbers: bytes


class ResultFilesRecord(Record):
    KIND = "result-files"
    PAGE_SIZE = 100
    run_id: int
    files: list[HostPath]


class PackedPart(msgspec.Struct, frozen=True, array_like=True):
    """An object that holds `entry_count` frame rows or wedge records, numbered from `first` to `last` inclusive."""

    pointer: ObjectPointer
    first: int
    last: int
    entry_count: int
    payload: bytes | None = None  # An inline part has its bytes here, and the receivers do not store it.


class FrameSummaryRecord(Record):
    """Replaces the oldest records of a frame log. Format 1 had one for each frame set, without `sequence`."""

    KIND = "frame-summary"
    frame_set_id: int
    parts: list[PackedPart]
    required: list[tuple[RecordSet, int]]  # Each record set is paired with the byte count of its records.
    saved_bytes: int
    failures: list[FailedFrames]
    sequence: int | None = None
    frames: bytes | None = None  # The frames are a roaring bitmap, or None in format 1.

    @property
    def key(self) -> bytes:
        return self.format_key(self.frame_set_id, *filter(None, [self.sequence]))


class LostPartRecord(Record):
    """A part of a frame set that is lost, and whose rows have all been stored again."""

    KIND = "lost-part"
    KEY_FIELD_COUNT = 2
    frame_set_id: int
    object_id: int


class ChunkPageRecord(Record):
    """The chunks of a frame set's added metadata from the index `first_index` on. Only the last page changes."""

    KIND = "chunk-page"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 4
    frame_set_id: int
    first_index: int
    entries: list[ChunkEntry]
    keys: list[str]  # No earlier page has a value for these metadata keys.


class FrameLogRecord(Record):
    KIND = "frame-log"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 16
    frame_set_id: int
    sequence: int
    tables: dict[int, bytes]  # The tables are keyed by session id, oldest first.
    failures: list[FailedFrames]


class SessionState(enum.IntEnum):
    OPEN = 0
    SEALING = 1  # It can report nothing more. Its partition stays held until its frames are adopted.
    SEALED = 2
    ENDED = 3  # A final report has ended the session.


class SenderState(enum.IntEnum):
    UNKNOWN = 0  # It has not reported yet, has lost its connection, or a later session has its partition.
    ACTIVE = 1  # It has reported, and may have buffered frames.
    IDLE = 2  # Its frames are delivered, and it opens another session for its next frame.
    CLOSED = 3  # It has sent its closing report, or `CloseSender`.


class SessionRecord(Record):
    KIND = "session"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 2000
    frame_set_id: int
    session_id: int
    client_id: str
    request_key: str
    partition: Partition
    state: SessionState = SessionState.OPEN
    disk_loss_domains: list[str] = []  # These failure domains may have lost frames that the sender has not reported.
    has_final_report: bool = False  # It is sealed only to adopt frames that had no acknowledgment.
    has_unconfirmed_repeats: bool = False  # It reported released frames whose copies may be repeats or stale.
    # The extent is one more than the highest frame that the sender has accepted, buffered or not.
    frame_extent: int = 0
    sender_state: SenderState = SenderState.UNKNOWN
    is_abandoned: bool = False  # A forced finish has stopped the wait for its unreachable frames.
    may_have_successor: bool = False  # Its sender has closed, and another one may send the rest of its frames.

    @property
    def is_sender_closed(self) -> bool:
        return self.sender_state == SenderState.CLOSED

    @property
    def may_have_lost_frames(self) -> bool:
        """Whether its sender has not returned, and two failure domains may have lost its unreported frames."""
        return self.sender_state == SenderState.UNKNOWN and len(self.disk_loss_domains) > 1

    @property
    def has_sent_all(self) -> bool:
        """Whether its sender has closed, and has thereby stated that its partition has no further frame."""
        return self.is_sender_closed and not self.may_have_successor


class GrantRecord(Record):
    """A frame set that a gateway holds in advance. Binding replaces the record with those of a run and a session."""

    KIND = "grant"
    frame_set_id: int
    grant: FrameSetGrant
    client_id: str
    gateway_key: str
    is_revoked: bool = False  # Receivers refuse the frames of its session.
    disk_loss_domains: list[str] = []  # These failure domains may have lost records since the grant was issued.


class GatewayRecord(Record):
    """The backlog of one gateway process. It lasts until a successor has adopted it."""

    KIND = "gateway"
    record_id: int
    client_id: str
    gateway_key: str
    backlog: GatewayBacklog


class RunRecord(Record):
    KIND = "run"
    run_id: int
    info: RunInfo
    creation_time: float
    priority: int = 1
    fingerprint: str | None = None
    is_paused: bool = False
    code_digests: dict[str, bytes] = {}  # See runs/code_identity.py.
    source_run_id: int | None = None  # This is the id of the run that this run reprocesses.
    descriptor: ObjectPointer | None = None
    # A run of version 0.3.3 or earlier needs a descriptor until the coordinator has stored one.
    needs_descriptor: bool = True
    lowest_watermark: int = 0  # The run had this watermark when a frame count was last withdrawn.
    pause_reason: str | None = None
    labels: dict[str, str | None] = {}  # These are its own labels. See runs/labels.py.
    label_version: int = 0  # This id was allocated at the last change of `labels`.
    observed_digests: dict[str, bytes] = {}  # See runs/code_identity.py, also for the next three fields.
    differing_code_names: list[str] = []
    differing_wedges: bytes | None = None  # This is a roaring bitmap.
    has_uncompared_code: bool = False
    is_paused_by_operator: bool = False  # The run stays paused when the cause of `pause_reason` is resolved.


class ExclusionRecord(Record):
    KIND = "exclusion"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 4096
    run_id: int
    # The index encodes the reason and a block of frame numbers. Formats 1 and 2 had one record for each reason.
    index: int
    reason: str
    frames: bytes  # The frames are a roaring bitmap.
    gaps: bytes | None = None  # This roaring bitmap holds the `frames` that were excluded because they were missing.


class OptionalGapsRecord(ExclusionRecord):
    """Gaps that an operator has made optional. It has no `gaps`."""

    KIND = "optional-gaps"


class RunSummaryRecord(Record):
    """Replaces the records of the oldest results. Format 1 had one for each run, without `sequence`."""

    KIND = "run-summary"
    run_id: int
    parts: list[PackedPart]
    required: list[tuple[RecordSet, int]]
    completed_wedges: bytes
    counters: dict[str, int]
    mean_wedge_seconds: float | None
    sequence: int | None = None
    # This field and the next two count what the same attributes of `Run` count, for the wedges of this summary.
    hit_frame_count: int = 0
    marked_wedge_count: int = 0
    complete_result_count: int = 0
    groups: dict[str, GroupStatus] = {}
    inline_result_count: int = 0  # The part holds these results itself, so `required` omits them.
    # This counts the results of `marked_wedge_count` that have `is_inferred`. It is None if that is None in any result.
    inferred_result_count: int | None = None

    @property
    def key(self) -> bytes:
        return self.format_key(self.run_id, *filter(None, [self.sequence]))


class GroupTallyRecord(Record):
    """The groups of the run's first `result_count` results, with the values of the first `chunk_count` chunks."""

    KIND = "group-tally"
    run_id: int
    result_count: int
    chunk_count: int
    counts: dict[str, GroupStatus]


class StoredLease(msgspec.Struct, frozen=True, array_like=True, gc=False):
    token: int
    client_id: str
    request_key: str
    worker_id: str
    duration: float
    fingerprint: str | None = None  # The fingerprint is stored only if the run was not pinned at the grant.
    # Once this result has a permit, it is the only one that may be written and committed.
    result: ObjectPointer | None = None
    omitted_frames: bytes | None = None  # This roaring bitmap holds the unsaved frames that the commit will exclude.
    is_started: bool = True  # The lease was started by its grant. A start by a renewal is not persisted.


class StoredGroups(msgspec.Struct, frozen=True, array_like=True, gc=False):
    frames: dict[str, bytes]  # This maps a group name to a roaring bitmap of frames.
    counts: dict[str, GroupStatus]  # The result adds these counts to the status of its run.
    # This maps each indexed frame to its number of crystals. It is None in a result from before 0.4.1.
    crystal_counts: dict[int, int] | None = None
    parent_hit_frames: bytes | None = None  # A stage's result without `hit_frames` counts this roaring bitmap as hits.


class StoredResult(msgspec.Struct, frozen=True, array_like=True, gc=False):
    cursor: int
    worker_id: str
    pointer: ObjectPointer
    counters: dict[str, int]
    hit_frames: bytes | None = None  # The hit frames are a roaring bitmap.
    is_complete: bool = False  # The result is known to account for every frame of its wedge. Absent before format 3.
    groups: StoredGroups | None = None  # The groups are None unless the run has `group_by`.
    payload: bytes | None = None  # This is the result itself if it is inline. No receiver then has `pointer`.
    # If the wedge shared its claim, its attempt took this long. Otherwise it took from its grant to its commit.
    attempt_seconds: float | None = None
    unclassified_frames: bytes | None = None  # This roaring bitmap holds the frames that are neither hits nor non-hits.
    # The result has `hit_frames`, and the worker has inferred `is_complete`. That permits no discard.
    # Neither does None, which a result from before version 0.4.2 has: it does not record whether frames were declared.
    is_inferred: bool | None = None

    def estimate_size(self) -> int:
        """Return the bytes of the fields whose size grows with the wedge, without encoding them."""
        size = len(self.hit_frames or b"") + len(self.payload or b"")
        if groups := self.groups:
            size += sum(len(name) + len(data) for name, data in groups.frames.items())
            size += CRYSTAL_ENTRY_SIZE * len(groups.crystal_counts or ()) + len(groups.parent_hit_frames or b"")
        return size

    def decode_hit_frames(self) -> BitMap | None:
        """Return None unless the result shows that no other frame of its wedge is a known hit."""
        return decode_bitmap(self.hit_frames) if self.is_complete and self.hit_frames is not None else None

    def decode_selected_frames(self) -> BitMap | None:
        """Return the hits and the unclassified frames, or None unless every other frame of the wedge is a non-hit."""
        hit_frames = self.decode_hit_frames()
        if hit_frames is None or self.unclassified_frames is None:
            return hit_frames
        return hit_frames | decode_bitmap(self.unclassified_frames)


class WedgeRecord(Record):
    """Exists from the first grant of a wedge, and never changes once it has a result."""

    KIND = "wedge"
    KEY_FIELD_COUNT = 2
    PAGE_SIZE = 10_000
    run_id: int
    wedge_index: int
    lease: StoredLease | None = None
    result: StoredResult | None = None
    failure_count: int = 0
    healthy_failure_count: int = 0  # This counts the failures of workers whose previous attempt had not failed.
    failure_reason: str = ""
    # The fields of `WedgeEvent`. The garbage collector skips such tuples, but would scan a list for each wedge.
    events: tuple[tuple[str, float, int, str, str], ...] = ()
    omitted_event_count: int = 0
    # Only a record in etcd has this. It replaces `failure_reason` and the details of `events`, which are then empty.
    compressed_errors: bytes | None = None

    def compress_errors(self) -> "WedgeRecord":
        """Return the record to store. Each attempt repeats much the same error, and a takeover reads them all."""
        if not self.failure_count:
            return self
        texts = [self.failure_reason, *(event[-1] for event in self.events)]
        if sum(map(len, texts)) < MIN_COMPRESSED_ERROR_SIZE:
            return self
        return self._replace_errors([""] * len(texts), zlib.compress(_encoder.encode(texts), level=1))

    def expand_errors(self) -> "WedgeRecord":
        """Return the record whose `compress_errors` has returned this one."""
        if self.compressed_errors is None:
            return self
        return self._replace_errors(msgspec.msgpack.decode(zlib.decompress(self.compressed_errors)), None)

    def _replace_errors(self, texts: list[str], compressed_errors: bytes | None) -> "WedgeRecord":
        events = tuple((*event[:-1], text) for event, text in zip(self.events, texts[1:], strict=True))
        return msgspec.structs.replace(
            self, failure_reason=texts[0], events=events, compressed_errors=compressed_errors
        )

    @property
    def key(self) -> bytes:
        """The key equals `Record.key`, at a fifth of the cost. Each commit needs it three times."""
        return b"wedgeline/wedge/%016x/%016x/" % (self.run_id, self.wedge_index)


COPY_RECORD_TYPES = (ArchiveRecord, DirectoryRecord, BitmapBlockRecord, ResultFilesRecord)

# Each value of these types is also stored under a key of the second type. See `mirrors.py`.
MIRROR_TYPES: dict[type[Record], type[Record]] = {
    MembershipRecord: MembershipMirrorRecord,
    ArchiveRecord: ArchiveMirrorRecord,
}


def format_mirror_key(record_type: type[Record], key: bytes) -> bytes:
    return MIRROR_TYPES[record_type].format_key() + key.removeprefix(record_type.format_key())


# A record depends only on records of earlier types.
LOAD_ORDER: tuple[type[Record], ...] = (
    EpochRecord,
    SkipRecord,
    *MIRROR_TYPES.values(),
    MembershipRecord,
    TombstoneRecord,
    OrphanRecord,
    FrameSetRecord,
    *COPY_RECORD_TYPES,
    FrameSummaryRecord,
    LostPartRecord,
    ChunkPageRecord,
    FrameLogRecord,
    SessionRecord,
    GrantRecord,
    GatewayRecord,
    RunRecord,
    ExclusionRecord,
    OptionalGapsRecord,
    RunSummaryRecord,
    GroupTallyRecord,
    WedgeRecord,
    ReleasedObjectsRecord,
)
