"""The control protocol: any node to the active coordinator.

Rules:
- Only `Ping` and `OpenRelay` may precede `Hello`. After it, calls are multiplexed and answered in any order.
- `Hello` and `Ping` are answered at once, by standbys too. Every other reply, refusals and reads included, is sent
  only after a batch that began after the request arrived has been confirmed by etcd.
- A coordinator that is not active answers `NotActive`. One that stops being active closes its connections.
- Every request is safe to repeat, also to another coordinator. A request that creates something carries a random
  `request_key`, or an id that was reserved before, and a repeat gets the first answer.
- A request with `wait_seconds` parks until its condition holds or that time has passed.
- A request with `is_deferrable` has no caller that blocks on it. A batch that holds only such requests starts no sooner
  than `DEFERRAL_SECONDS` after the previous one, because a transaction costs far more than a request.
- Leases and sender sessions belong to the `client_id` in `Hello`, which outlives a connection.
"""

import os
from typing import Annotated, Any, Literal

import msgspec
from pyroaring import BitMap

from wedgeline.protocol.demand import GetWorkerDemand, WorkerDemand
from wedgeline.protocol.groups import FrameGroup, GroupBy
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.limits import (
    ARCHIVE_LEASE_DURATION,
    MAX_ATTACHMENT_COUNT,
    MAX_FRAME_COUNT,
    MAX_SERIES_RANGE_COUNT,
    MAX_SPARE_GRANT_COUNT,
    MAX_STAGE_COUNT,
    MAX_TEXT_LENGTH,
)
from wedgeline.protocol.messages import Failure, Message, Position
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL
from wedgeline.protocol.placement import Membership, Partition, ReceiverInfo
from wedgeline.protocol.records import Count, Identifier, ObjectPointer, RecordSet, RecordTable, Series
from wedgeline.protocol.status import (
    ClusterStatus,
    FailingWedge,
    Gap,
    ReceiverHealth,
    RunListName,
    RunRow,
    RunStatus,
    WedgeEvent,
)

EMPTY_BITMAP = BitMap().serialize()

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
Key = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
DirectoryName = Annotated[str, msgspec.Meta(pattern=r"^[^/.\0][^/\0]*$", max_length=255)]
WaitSeconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
GapPolicy = Literal["wait", "exclude"]
# The stripe size of a frame set is None until a report has fixed it.
StripeSize = Annotated[int, msgspec.Meta(ge=1, le=1024)]


class Done(Message, frozen=True):
    pass


# Connection


class Hello(Message, frozen=True):
    """Reply: `Pong`. Closes the client's connection with a lower `route_number`, and is refused after a higher one.

    `epoch` is that of the `Pong` with which the client chose the route. In any other epoch the reply is `NotActive`, so
    a call that was delayed across a takeover takes effect only if its client is alive to repeat it.
    """

    client_id: Key
    route_number: Count = 0
    is_relayed: bool = False
    epoch: int | None = None


class OpenRelay(Message, frozen=True):
    """Reply: `Pong`. If it is that of the active coordinator, the connection leads there from now on."""


class Ping(Message, frozen=True):
    """Reply: `Pong`."""

    padding: bytes = b""  # The `Pong` repeats it, which tests the path for large packets.


class Pong(Message, frozen=True):
    is_active: bool
    epoch: int
    detail: str = ""  # This text says why this coordinator is not active.
    # This is the name of this node if it is active, or else that of the node to which it would relay, if any.
    active_name: str = ""
    padding: bytes = b""
    # `registry_id` and `generation` come from the last head that the coordinator has read.
    registry_id: str | None = None
    generation: int = 0


class NotActive(Message, frozen=True):
    pass


class GetMembership(Message, frozen=True):
    """Reply: `MembershipReply`."""


class MembershipReply(Message, frozen=True):
    membership: Membership


# Runs

# This is the exclusion reason of `CreateRun.non_hit_frames` and of the non-hits of a stage.
NON_HIT_REASON = "not a hit of the source run"


class RunInfo(Message, frozen=True):
    """The immutable part of a run."""

    run_id: int
    frame_set_id: int  # A run shares its frame set with its stages and with the runs that reprocess it.
    name: str
    processor: str | None  # The processor is None if the frames are only stored.
    wedge_size: int
    primaries: list[str]  # `Placement` uses these receivers for both frames and objects.
    metadata_json: bytes
    attachments: dict[str, ObjectPointer]
    expected_frame_count: int | None = None
    # If another run stored the frames, this holds the name and the wedge size of that run.
    original_run: tuple[str, int] | None = None
    on_gap: GapPolicy = "wait"
    # The first name is set if the run lost it to another run while its record was damaged.
    first_name: str | None = None
    group_by: GroupBy = None  # These keys of each frame's metadata divide the frames into groups. See groups.py.
    parent_run_id: int | None = None  # The parent's id is set for a stage, also after the deletion of the parent.
    stage_names: list[str] = []  # These names of the stages that were created with this run omit the prefix `PARENT.`.
    # This is the id of the run that this run reprocesses, also after the deletion of that run.
    source_run_id: int | None = None
    # The run was started from a `FrameSetGrant`, so it may be younger than a run with a higher id.
    has_granted_ids: bool = False
    initial_labels: dict[str, str] = {}  # The run was created with these labels. `GetLabels` returns the current ones.
    # `run import` took the frames from the run with this `format_origin`. It is empty if they were not imported, and
    # None for frames from before 0.4.2, of which that is unknown.
    import_origin: str | None = None

    def format_origin(self, registry_id: str) -> str:
        """Return a name of the frames that every import of them keeps. `registry_id` has issued the ids of this run."""
        return self.import_origin or f"{registry_id}/{self.frame_set_id}"

    @property
    def archive_name(self) -> str:
        """The name of the run's directory and its own files in the archive, which may hold last copies."""
        return self.first_name or self.name

    @property
    def file_run_name(self) -> str:
        """The run after which the archive files of the frame set are named."""
        return self.original_run[0] if self.original_run else self.name

    @property
    def file_wedge_size(self) -> int:
        """The number of frames in each archive file of the frame set."""
        return self.original_run[1] if self.original_run else self.wedge_size


class ReserveRun(Message, frozen=True):
    """Reply: `RunReservation`, or `RunExistsError`. Reserves ids only, not the name."""

    name: str
    attachment_count: Count
    reserves_frame_set_id: bool = False  # A run that stores frames of its own sets this flag.


class RenewReservations(Message, frozen=True):
    """Reply: `Done`. Restarts the timeout of the reservations whose creator is still storing objects."""

    run_ids: list[int]


class RunReservation(Message, frozen=True):
    run_id: int
    object_ids: list[int]
    primaries: list[str]
    frame_set_id: int | None  # The id of a stage must be above that of its frame set, so stages are reserved later.
    registry_id: str  # The creator writes `registry_id` and `creation_time` into the run's descriptor.
    creation_time: float


def format_numbered_name(name: str, number: int) -> str:
    """Return the name of a gateway's run if `name` and the names with a lower `number`, from 1, are taken."""
    return name if number == 1 else f"{name}.{number}"


def format_stage_run_name(parent_name: str, stage_name: str) -> str:
    return f"{parent_name}.{stage_name}"


class NewStage(msgspec.Struct, frozen=True):
    """A stage in `CreateRun`. Its `run_id` is reserved after that of its parent, and has its own attachments."""

    run_id: Identifier
    name: str  # The name omits the prefix `PARENT.`.
    processor: Key
    metadata_json: bytes
    attachments: dict[str, ObjectPointer]


class CreateRun(Message, frozen=True):
    """Reply: `RunInfo`. The attachments and descriptors are already stored on two receivers, under each run's id.

    With `source_run_id`, the run shares that run's frame set, primaries, frame count, `on_gap` and `group_by`.
    """

    run_id: Identifier
    name: str
    processor: Key | None
    wedge_size: Count
    metadata_json: bytes
    attachments: dict[str, ObjectPointer]
    expected_frame_count: Count | None = None
    source_run_id: Identifier | None = None
    on_gap: GapPolicy = "wait"
    non_hit_frames: bytes | None = None  # This roaring bitmap holds frames of the source run that the new run excludes.
    group_by: GroupBy = None
    stages: list[NewStage] = []  # The stages are created in the same transaction as the run.
    # `reserved_frame_set_id` and `creation_time` come from the `RunReservation`.
    reserved_frame_set_id: Identifier | None = None
    creation_time: float | None = None
    descriptors: list[ObjectPointer] = []  # These pointers locate the descriptors of the run and its stages.
    # The frames in this roaring bitmap are excluded before any wedge can be granted.
    excluded_frames: bytes | None = None
    has_granted_ids: bool = False
    labels: dict[str, str] = {}  # The stages inherit them.
    import_origin: Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)] = ""
    # With `source_run_id`, the run and its stages exclude what an operator has excluded from that run and its stages.
    keeps_exclusions: bool = False

    def describe_runs(self, frame_set_id: int, primaries: list[str], source: RunInfo | None) -> list[RunInfo]:
        """Return the run that this request creates, followed by its stages. `source` is the run `source_run_id`."""
        info = RunInfo(
            self.run_id,
            frame_set_id,
            self.name,
            self.processor,
            self.wedge_size,
            primaries,
            self.metadata_json,
            self.attachments,
            self.expected_frame_count,
            original_run=(source.file_run_name, source.file_wedge_size) if source else None,
            on_gap=(source or self).on_gap,
            group_by=(source or self).group_by,
            stage_names=[stage.name for stage in self.stages],
            source_run_id=self.source_run_id,
            has_granted_ids=self.has_granted_ids,
            initial_labels=self.labels,
            import_origin=(source or self).import_origin,
        )
        stages = [
            msgspec.structs.replace(
                info,
                run_id=stage.run_id,
                name=format_stage_run_name(self.name, stage.name),
                processor=stage.processor,
                metadata_json=stage.metadata_json,
                attachments=stage.attachments,
                original_run=(info.file_run_name, info.file_wedge_size),
                parent_run_id=self.run_id,
                stage_names=[],
                initial_labels={},
            )
            for stage in self.stages
        ]
        return [info, *stages]


class PlanExclusions(Message, frozen=True):
    """Reply: `ExclusionPlan`. The creator of a reprocessed run stores the reply in the descriptors."""

    creation: CreateRun


class ExclusionPlan(Message, frozen=True):
    """The frames that the new runs will exclude at their creation, as roaring bitmaps by run id and reason."""

    frames: dict[int, dict[str, bytes]]


class FrameSetGrant(msgspec.Struct, frozen=True, array_like=True):
    """The ids with which a gateway can store one run and its frames before the registry knows of that run."""

    run_id: int
    frame_set_id: int  # This id also identifies the grant.
    session_id: int
    stage_run_ids: list[int]
    finish_id: int  # This is the object id of the `SeriesFinish`, in the collection of the run.

    @property
    def attachment_ids(self) -> list[int]:
        """These object ids apply in the collection of the run, and in that of each stage."""
        return list(range(self.finish_id + 1, self.finish_id + 1 + MAX_ATTACHMENT_COUNT))

    @property
    def run_ids(self) -> list[int]:
        return [self.run_id, *self.stage_run_ids]

    @property
    def collection_ids(self) -> list[int]:
        return [self.frame_set_id, *self.run_ids]

    @property
    def frame_series(self) -> Series:
        return Series(self.frame_set_id, self.session_id)


class RenewGrants(Message, frozen=True):
    """Reply: `GrantList`. Revokes each grant of the client that it does not list, such as those of a lost reply."""

    gateway_key: Key  # The key is equal for a gateway and its successors.
    spare_ids: list[Identifier]
    taken_ids: list[Identifier]  # The `BindGrant` requests of these grants have no answer yet.
    returned_ids: list[Identifier]  # The gateway has stored nothing under these grants, and never will.
    # The reply raises the number of spare grants that are not obsolete to this count.
    spare_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SPARE_GRANT_COUNT)]
    stage_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_STAGE_COUNT)]
    is_deferrable: bool = False


class GrantList(Message, frozen=True):
    new_grants: list[FrameSetGrant]
    obsolete_ids: list[int]  # `new_grants` replace these spare grants.
    has_predecessor: bool  # Another client with the same `gateway_key` has grants, each of which may become a run.


class BindGrant(Message, frozen=True):
    """Reply: `RunInfo`. Creates the run of a grant, with its session open. A name that is taken gets a suffix.

    The handler never parks, and calls are handled in their order. So a client need not await the reply before it makes
    calls that concern the run or the session.
    """

    creation: CreateRun
    primaries: list[Key]
    has_unordered_frames: bool = False  # See `RecordSeriesFacts`.


class ReserveFinish(Message, frozen=True):
    """Reply: `FinishReservation`. A gateway that resumes a run gets its own id for a `SeriesFinish` of that run."""

    run_id: Identifier


class FinishReservation(Message, frozen=True):
    object_id: int  # The registry no longer looks for the finish of an earlier gateway.


class AwaitEarlierRuns(Message, frozen=True):
    """Reply: `Done`, once each grant that another client has used so far has its run, or after 10 s.

    It also waits for the stored finishes that a receiver lists.
    """


SeriesIdRanges = Annotated[
    list[tuple[int, int]], msgspec.Meta(max_length=MAX_SERIES_RANGE_COUNT)
]  # First and last ids.


class GatewayBacklog(msgspec.Struct, frozen=True, array_like=True):
    """What only the memory of one gateway process holds, and what its successor must report if that process ends."""

    next_run_name: Key | None = None  # No series has taken the settings of `PUT /next-run` with this name.
    unsaved_series_ids: SeriesIdRanges = []  # These series have arrived, and have no descriptor yet.
    earlier_run_id: Identifier = 0  # Any run of those series, or of a later one, has a higher id.
    lost_series_ids: SeriesIdRanges = []  # These series have no run, and no run's metadata lists them yet.
    next_number: int | None = None  # This `series_id`, or a JUNGFRAU's `frameNumber`, follows the latest series.


class RecordGatewayBacklog(Message, frozen=True):
    """Reply: `EarlierBacklogs`. Replaces the client's backlog, and deletes those that this one now covers."""

    gateway_key: Key
    backlog: GatewayBacklog
    adopted_ids: list[Identifier] = []


class EarlierBacklog(msgspec.Struct, frozen=True, array_like=True):
    record_id: int
    backlog: GatewayBacklog
    is_connected: bool  # Its gateway may still save its series.
    client_id: str = ""  # A gateway keeps this id, also if its record is adopted while it reconnects.


class EarlierBacklogs(Message, frozen=True):
    backlogs: list[
        EarlierBacklog
    ]  # Other clients with the same `gateway_key` have recorded these. The oldest is first.


class GetRun(Message, frozen=True):
    """Reply: `RunInfo`. `key` is a name or a run id."""

    key: str | int


class ListRuns(Message, frozen=True):
    """Reply: `RunList`, oldest first: one page, which is empty after the last run."""

    after_run_id: Identifier = 0
    where: dict[str, str] = {}  # Only the runs that have all these labels are listed.


class ListRunRows(Message, frozen=True):
    """Reply: `RunRowList`, in pages as for `ListRuns`."""

    after_run_id: Identifier = 0
    where: dict[str, str] = {}


class RunRowList(Message, frozen=True):
    rows: list[RunRow]


class ListRunStatuses(Message, frozen=True):
    """Reply: `RunStatusList`, in pages as for `ListRuns`."""

    after_run_id: Identifier
    gap_limit: Count
    where: dict[str, str] = {}


class RunStatusList(Message, frozen=True):
    statuses: list[RunStatus]
    last_run_id: int  # The next page begins after this id.


class SearchRuns(Message, frozen=True):
    """Reply: `RunSearchResult`, with one page of the runs whose name contains `text` in any case, newest first."""

    text: Text
    is_sorted_by_hit_rate: bool
    offset: Count
    limit: Count
    where: dict[str, str] = {}  # The runs must also have all these labels.


class RunSearchResult(Message, frozen=True):
    runs: list[RunStatus]
    match_count: int


class RunList(Message, frozen=True):
    runs: list[RunInfo]


class FinishRun(Message, frozen=True):
    """Reply: `Done`, after every session has ended or been sealed, and the count is declared or provisional.

    If senders of partitions have yet to close, the reply comes at once, and the request takes effect after the last.

    `frame_count` None covers each frame that is saved, failed or buffered, and the expected ones unless
    `stopped_early`. A count that excludes a saved or buffered frame, or that differs from a declared one, is an
    `InvalidRequestError`, unless it only withdraws expected frames that no sender has had.
    """

    run_id: Identifier
    frame_count: Count | None
    reason: Text | None = None
    stopped_early: bool = False
    may_lack_last_frames: bool = False  # The count is provisional, unless it is derived and is the expected one.
    force: bool = False  # Stop waiting for frames that are unreachable, and for senders that are silent.
    until_next_sender: bool = False  # A session that withdraws the provisional count also cancels this request.


class ExcludeFrames(Message, frozen=True):
    """Reply: `ExcludedFrames`, or `PreconditionError` if a frame is in a wedge that has a result."""

    run_id: Identifier
    # The frames are a roaring bitmap. None makes every gap optional that no sender is expected to save.
    frames: bytes | None
    reason: Text


class ExcludedFrames(Message, frozen=True):
    frames: bytes  # This roaring bitmap holds the frames that the request named.


class SetPaused(Message, frozen=True):
    """Reply: `Done`. A paused run grants nothing. Its open leases stay valid."""

    run_id: Identifier
    is_paused: bool
    # The reason says why the run needs an operator. Status shows it until the run is resumed.
    # A call with a reason applies to every run over the frames, and a resume only to those that have that reason.
    reason: Text | None = None
    frame_set_id: Identifier | None = None  # This id lets a gateway pause the other runs after the deletion of its run.


class RecordSeriesFacts(Message, frozen=True):
    """Reply: `Done`. Records what a gateway has learned about the frames of a run, and its successors need.

    The facts are permanent, and `RunStatus` shows them for every run over those frames.
    """

    run_id: Identifier
    # Only their ids have assigned frames to the run, so they may be of several series.
    has_unordered_frames: bool = False
    # The list has the `series_date` of the first frame, and then the first other date or, if every further frame has
    # the same date, that one again. It replaces only a list with fewer values, or with fewer distinct values.
    series_dates: Annotated[list[Text], msgspec.Meta(max_length=2)] = []
    # This many frames lack rows, which are masked. The count replaces only a lower one.
    incomplete_frame_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_FRAME_COUNT)] = 0
    # This many readers are behind the detector. Only this fact is transient: it is not stored, and expires after 10 s.
    overloaded_reader_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_FRAME_COUNT)] = 0


class SetPriority(Message, frozen=True):
    """Reply: `Done`. `priority` is the run's weight in the share of grants, 1 to 1000."""

    run_id: Identifier
    priority: int


class SetLabels(Message, frozen=True):
    """Reply: `RunLabels`, after `changes` were merged into the labels of the run. The value None removes its key."""

    run_id: Identifier
    changes: dict[str, str | None]


class GetLabels(Message, frozen=True):
    """Reply: `RunLabels`."""

    run_id: Identifier


class RunLabels(Message, frozen=True):
    labels: dict[str, str]  # These include the labels that the run inherits from its parent or its source.


# Added metadata


class ChunkEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A chunk of added metadata, which is an object in the collection of its frame set. See added_metadata.py."""

    pointer: ObjectPointer
    first_frame: Count
    frame_count: Count

    @property
    def frame_numbers(self) -> range:
        return range(self.first_frame, self.first_frame + self.frame_count)


class ListChunks(Message, frozen=True):
    """Reply: `ChunkList`, with the chunks from the index `after` on that cover a frame of this range."""

    run_id: Identifier
    first_frame: Count
    stop_frame: Count
    after: Count = 0


class ChunkList(Message, frozen=True):
    entries: list[ChunkEntry]
    chunk_count: int  # This counts all chunks of the frame set.
    lost_object_ids: list[int] = []  # No reachable receiver holds these chunks of `entries`.
    is_loss_final: bool = False  # No receiver is expected to return with one of them.
    quarantined_object_ids: list[int] = []  # These lost chunks have an unreadable copy, which may still return.


class ReserveChunks(Message, frozen=True):
    """Reply: `ChunkReservation`. A repeat gets another reservation, and the first one expires."""

    run_id: Identifier
    chunk_count: Count
    keys: list[str]


class ChunkReservation(Message, frozen=True):
    first_object_id: int  # The reserved ids are consecutive.


class CommitChunks(Message, frozen=True):
    """Reply: `ChunkCommit`. The chunks are already stored on two receivers. Without `entries`, it ends the reservation.

    The caller has found no contradiction with the first `compared_count` chunks of the frame set.
    """

    run_id: Identifier
    first_object_id: Identifier
    entries: list[ChunkEntry]
    keys: list[str]
    compared_count: Count


class ChunkCommit(Message, frozen=True):
    """The outcome is "outdated" if a chunk past `compared_count` overlaps one, and "ended" without a reservation."""

    outcome: Literal["stored", "outdated", "ended"]


# Exports and deletion


class HostPath(msgspec.Struct, frozen=True, array_like=True):
    """An absolute path, and the host that wrote to it first."""

    host: Key
    path: Annotated[bytes, msgspec.Meta(min_length=1, max_length=MAX_TEXT_LENGTH)]

    def __post_init__(self) -> None:
        if not self.path.startswith(b"/") or b"\0" in self.path:
            raise ValueError(f"{self.path!r:.200} is not an absolute path")

    def format_path(self) -> str:
        return self.path.decode(errors="replace")

    def join_name(self, name: str) -> "HostPath":
        return HostPath(self.host, os.path.join(self.path, os.fsencode(name)))


class FrameLocation(msgspec.Struct, frozen=True, array_like=True):
    """A directory with the wedge files and attachments of one run over a frame set. That run may be deleted."""

    directory: HostPath
    run_name: str
    wedge_size: int
    data_name: str  # The wedge files are named after the run with this name.
    run_id: int
    directory_id: int
    # The marker id identifies the archive, which is the parent of `directory`. It is empty for an export.
    marker_id: str


class ReportScrub(Message, frozen=True):
    """Reply: `Done`. Whether `host` could read the released frames in a directory of an earlier archive."""

    run_id: Identifier
    directory_id: Identifier
    host: Key
    is_readable: bool


class OpenExport(Message, frozen=True):
    """Reply: `ExportOpened`. Records `directory`, and makes the wedges in `partition` due there."""

    run_id: Identifier
    directory: HostPath
    partition: Partition | None = None
    is_in_archive: bool = False  # The directory is beside an archive's marker.


class ExportOpened(Message, frozen=True):
    directory_id: int


class ReportFiles(Message, frozen=True):
    """Reply: `Done`. A reader has seen the archive's marker, and has found this in one directory of the archive."""

    run_id: Identifier
    directory_id: Identifier
    frames: bytes  # `frames` and `absent_frames` are roaring bitmaps.
    absent_frames: bytes
    lacks_objects: bool = False  # A released result or attachment is absent or damaged.
    # This bitmap holds the `absent_frames` that were not released when the read began.
    unreleased_frames: bytes = EMPTY_BITMAP
    # The next two fields are set by a `verify` that has read every released object and stub from the archives'
    # directories.
    verified_objects: list[RecordSet] | None = None
    verified_stubs: bytes = EMPTY_BITMAP
    # The reader saw this position before the read began. A loss that was reported later is not cleared.
    read_position: Position | None = None


class RecordResultExport(Message, frozen=True):
    """Reply: `Done`. The index of `file` says which results it holds."""

    run_id: Identifier
    file: HostPath


class WithdrawResultExport(Message, frozen=True):
    """Reply: `Done`. A file with results of the run was replaced, so a deletion must read its exports again."""

    run_id: Identifier


class GetExports(Message, frozen=True):
    """Reply: `ExportList`."""

    run_id: Identifier


class ExportList(Message, frozen=True):
    """Newest first. `frame_locations` are those of every run over the frame set."""

    frame_locations: list[FrameLocation]
    result_files: list[HostPath]
    released_frames: bytes  # The released frames are a roaring bitmap.
    discarded_frames: bytes  # The discarded frames are a roaring bitmap.
    stub_frames: bytes  # This bitmap holds the discarded and released frames whose metadata was archived.
    # This maps a directory id to the released frames that the directory holds and the present archive lacks.
    earlier_frames: dict[int, bytes]
    export_ids: list[int] = []  # These are the directory ids of the `frame_locations` that belong to no archive.
    marker_inodes: dict[str, int] = {}  # This maps the marker id of each archive to the inode of its marker, or to 0.
    present_marker_id: str = ""  # This is the marker id of the archive that archivers write to, if there is one.
    own_frames: bytes = EMPTY_BITMAP  # The run's own directory in that archive must have these frames.
    own_generation: int = 0  # Its manifest had this generation. It is 0 until the directory has had a master file.
    linked_frames: bytes = EMPTY_BITMAP  # This bitmap has a frame of each wedge that may ever have had a link file.
    label_records: list[LabelRecord] = []  # These are of the run and of the nearest runs from which it inherits.
    rejected_frames: bytes = EMPTY_BITMAP  # The run excludes these frames whether or not they are saved.


class GetLostRecords(Message, frozen=True):
    """Reply: `LostRecordList`."""

    run_id: Identifier


class LostRecordList(Message, frozen=True):
    """What neither a reachable receiver nor the archive holds."""

    frames: bytes  # The frames are a roaring bitmap.
    objects: list[RecordSet]
    is_final: bool  # The loss is not final while a receiver can return with a copy.


class PlanDeletion(Message, frozen=True):
    """Reply: the `RunContents` that `DeleteRun` would remove now, or `PreconditionError` while a sender is open."""

    run_id: Identifier


class RunContents(Message, frozen=True):
    frames: bytes  # The frames are a roaring bitmap.
    result_wedges: bytes  # This roaring bitmap holds the indexes of the wedges that have a result.
    attachments: list[str]
    # This bitmap holds the discarded frames that the receivers still store. A file needs only their metadata.
    non_hits: bytes = EMPTY_BITMAP
    has_metadata: bool = False  # This flag refers to the metadata of the run, not to that of its frames.
    verification_id: int = 0  # This id comes from the `PlanDeletion` that preceded the reads of the results.
    metadata_chunk_count: int = 0  # This counts the first chunks of the frame set's added metadata.
    # This checksum of what the run's manifest must show comes from the `PlanDeletion` that preceded every read.
    state_checksum: int | None = None


class DeleteRun(Message, frozen=True):
    """Reply: `Done`, also when repeated.

    `verified` is what the caller has just read from exports. Without `force`, the deletion is refused while a sender
    is open, and if it would remove anything else.
    """

    run_id: Identifier
    force: bool
    verified: RunContents | None = None


# Archiving


class OpenArchive(Message, frozen=True):
    """Reply: `ArchiveSettings`, `MarkerRequest`, or `PreconditionError` while archivers use other settings."""

    directory: HostPath
    marker_id: Text  # The marker id is empty if the directory has no marker on this host.
    keeps_only_hits: bool
    may_release: bool
    marker_inode: int = 0
    mount_point: HostPath | None = None  # The file system that holds `directory` is mounted at this path.
    # A running archiver has seen its marker file change. It changes no setting, and gets `UnavailableError` while other
    # archivers have the old file, because they may see the new one soon.
    is_repeat: bool = False
    # This text has the host, the device and the inode of `directory`. Where it is equal, another marker file is no sign
    # of a copy, because a backup has replaced the marker.
    directory_identity: Text = ""


class MarkerRequest(Message, frozen=True):
    """The registry has no id for the directory. Give it a marker, and repeat the request."""

    expects_runs: bool  # Version 0.2.0 has archived runs there, so without them the directory is not that archive.


class ArchiveSettings(Message, frozen=True):
    # The options have the marker id that the registry has accepted, and the mount point where the marker was last seen.
    options: OpenArchive
    has_earlier_archives: bool = False


class ExportSettings(Message, frozen=True):
    run_id: Identifier
    directory_id: Identifier
    partition: Partition  # The partition selects wedge indexes, not frame numbers.
    # Frames from this number on are not due, unless the export `follows` the run until that is finished.
    frame_count: Count
    follows: bool
    allows_incomplete: bool  # Wedges with gaps are due too.
    is_final: bool = False  # Only the run job is due.
    is_in_archive: bool = False  # The directory is beside an archive's marker.


class ForgetArchive(Message, frozen=True):
    """Reply: `Done`. The next `OpenArchive` may bring another marker for the same directory."""

    directory: HostPath


class ClaimArchiveJob(Message, frozen=True):
    """Reply: a job, `Done` if there is none now, or `ExportEnded`. It ends the caller's previous lease."""

    settings: ArchiveSettings | ExportSettings
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, lt=ARCHIVE_LEASE_DURATION)]
    # This text says why the marker may be on the wrong file system. A conflict stops every release.
    marker_conflict: Text = ""
    unconfirmed_mount: Text = ""  # This text says why the archive may be in a mount point that is not mounted yet.


class AwaitArchiveJobs(Message, frozen=True):
    """Reply: `ArchiveJobCount`, once no archiver's slot may still write into the directory of the deleted run."""

    run_id: Identifier
    wait_seconds: WaitSeconds


class ArchiveJobCount(Message, frozen=True):
    job_count: int


class ExportEnded(Message, frozen=True):
    pass


class WedgeJob(Message, frozen=True):
    """Add to the wedge's file in the directory of the first run, verify it, and link it into those of the others."""

    token: int
    run_ids: list[int]
    wedge_index: int
    first_frame: int
    stop_frame: int
    frames: bytes  # The frames are a roaring bitmap.
    non_hits: bytes  # This roaring bitmap holds the frames of which the file needs only the metadata.
    sources: list[FrameLocation]  # An absent file can be linked from these directories of the archive.
    # This bitmap is not empty if the wedge's primary path may ever have been a link file.
    linked_frames: bytes = EMPTY_BITMAP
    # The reply to `GetFrameTable` for the wedge, if the registry has it at hand and no frame is lost or released.
    table: "FrameTable | None" = None


class RunJob(Message, frozen=True):
    """Link absent wedge files, add results, write a manifest unless one has `generation`, and derive the rest."""

    token: int
    run_id: int
    generation: int
    sources: list[FrameLocation]
    # This bitmap holds a frame of each wedge whose primary path may ever have been a link file.
    linked_frames: bytes = EMPTY_BITMAP
    earlier_objects: list[RecordSet] = []  # These results and attachments were released into other archives.


class RenewArchiveJob(Message, frozen=True):
    """Reply to this and the next two: `Done`, or `StaleTokenError`, which the repeat of an ending gets too."""

    token: Identifier
    # The job is about to replace a file. The files of a run job are then outdated until its commit.
    replaces_file: bool = False
    # This bitmap holds a frame of each wedge whose primary path is about to become a link file.
    linked_frames: bytes = EMPTY_BITMAP
    settings: ArchiveSettings | None = None  # These tell a new coordinator which archiver the slot belongs to.


class FailArchiveJob(Message, frozen=True):
    token: Identifier
    error: Text


class CommitArchiveJob(Message, frozen=True):
    """The frames of a wedge job were read back from disk during its lease. A run job lists those of the master file."""

    token: Identifier
    marker_id: Text  # The archiver has read this marker id after the job. It is empty for an export.
    # This maps a run id to the name of its directory in the archive. A wedge job omits a further run that failed.
    directory_names: dict[int, DirectoryName]
    frames: bytes = EMPTY_BITMAP
    stub_frames: bytes = EMPTY_BITMAP  # The files have only the metadata of these frames.
    objects: list[RecordSet] = []  # These results and attachments were read back from disk during this lease.
    is_complete: bool = True  # The job is incomplete if it has skipped lost records.
    has_written_wedge: bool = False
    # A run job reports these frames, which a wedge file lists but the master file masks.
    corrupt_frames: bytes = EMPTY_BITMAP
    directory_error: Text = ""  # This error has kept a wedge job from updating the directory of a further run.


class ArchivedFrames(msgspec.Struct, frozen=True):
    """The frames of a table that no receiver can supply. Both sets are roaring bitmaps."""

    frames: bytes
    # These frames are a subset of `frames`. The others are in a wedge file at one of `locations`.
    discarded_frames: bytes
    locations: list[FrameLocation]


class GetArchivedObjects(Message, frozen=True):
    """Reply: `ArchivedObjects`."""

    run_id: Identifier


class ArchivedObjects(Message, frozen=True):
    """Released results and attachments of one run, and the files that hold them, newest first."""

    objects: list[RecordSet] = []
    locations: list[FrameLocation] = []
    result_files: list[HostPath] = []
    creation_time: float = 0.0  # A results file identifies its run by the creation time of that run.


# Sender sessions


class OpenSession(Message, frozen=True):
    """Reply: `SessionOpened`, or `PartitionHeldError`. Parks while an overlapping session is being sealed or is
    within its reconnect grace period.

    `previous_session_id` is the sender's own last session. It is sealed first if it is still open.
    `unreported_frames` is a roaring bitmap of every acknowledgment in that session without a confirmed report. The
    sender takes no further one, so the seal need not wait for any other frame. `unreported_table` has the rows of the
    first 65,536 of them.

    With `is_idle`, the sender has no frame. The request then gets `UnavailableError` instead of parking, and `Done` if
    the run is finished or another sender has taken the partition.
    """

    request_key: Key
    run_id: Identifier
    partition: Partition
    previous_session_id: Identifier | None = None
    unreported_frames: bytes | None = None
    unreported_table: bytes = b""
    frame_extent: Count = 0  # The extent is one more than the highest frame number that the sender has accepted.
    is_idle: bool = False
    frame_set_id: Identifier | None = None  # This id lets an open sender continue after the deletion of its run.


class SessionOpened(Message, frozen=True):
    session_id: int
    frame_count: int | None  # If a frame count is declared, frame numbers must be below it.
    # This roaring bitmap holds the saved frames of the whole run. `GetFrameTable` has their checksums.
    saved_frames: bytes
    stripe_size: StripeSize | None = None
    failed_frames: bytes | None = None  # This roaring bitmap holds the gaps that senders have reported.


class FailedFrames(msgspec.Struct, frozen=True, array_like=True):
    frames: bytes  # The frames are a roaring bitmap.
    reason: Text


class ReportFrames(Message, frozen=True):
    """Reply: `ReportReceipt`, or `SessionSealedError`. An empty report keeps the session alive.

    `table` holds at most 65,536 acknowledged frames. A sender has one report in flight, and sends at least one
    a second. After `is_final` the session has ended, and that report may be repeated.

    The first `stripe_size` that is reported for a frame set without saved frames is fixed for good.
    """

    session_id: Identifier
    table: bytes = b""
    failures: list[FailedFrames] = []
    is_final: bool = False
    stripe_size: StripeSize | None = None
    # In a final report, this flag says that receivers may hold frames that the sender has reported as failed.
    needs_adoption: bool = False
    # This position comes from the latest `ReportReceipt` that arrived before this report was built.
    receipt_position: Position = Position()
    # The extent is one more than the highest frame number that the sender has accepted, buffered or not.
    frame_extent: Count = 0
    # This roaring bitmap covers the reported gaps that are in the sender's buffer again.
    retried_frames: bytes | None = None
    # In a final report, this flag says that the sender has not closed, and may open another session.
    is_idle: bool = False
    # In a closing report, this flag says that another sender may send the rest, as after an exception.
    may_have_successor: bool = False
    is_deferrable: bool = False


class CloseSender(Message, frozen=True):
    """Reply: `Done`. Replaces the final report of a sender whose session is sealed, or that has aborted.

    It also covers the session that an unanswered `OpenSession` with `next_request_key` may have opened. The other
    fields are as in `OpenSession` and `ReportFrames`.
    """

    frame_set_id: Identifier
    session_id: Identifier
    next_request_key: Key
    frame_extent: Count = 0
    failures: list[FailedFrames] = []
    unreported_frames: bytes | None = None
    unreported_table: bytes = b""
    may_have_successor: bool = False


class ReportReceipt(Message, frozen=True):
    position: Position
    is_report_awaited: bool = False  # A call waits for the next report, so the sender should not delay it.
    # If the run has several partitions, this roaring bitmap holds the recent gaps of all of them.
    failed_frames: bytes | None = None
    has_backlog: bool = False  # Wedges are waiting for workers, so no worker is waiting for the next report.


class GetFrameTable(Message, frozen=True):
    """Reply: `FrameTable`, with the saved frames among `frame_count` (at most 100,000) from `first_frame`.

    With `awaits_reports`, it parks until it can include each frame that was acknowledged before the request.
    """

    run_id: Identifier
    first_frame: Count
    frame_count: Count
    awaits_reports: bool = True
    is_for_repeats: bool = False  # A sender takes a row of size 0 to allow any bytes, so the loss must be final.
    # An open sender sets this id, so that it can continue after the deletion of its run.
    frame_set_id: Identifier | None = None


class FrameTable(Message, frozen=True):
    table: bytes
    stripe_size: StripeSize | None = None
    has_all_reports: bool = False  # Every sender has reported since the request, so further pages need not wait.
    archived: ArchivedFrames | None = None
    # This roaring bitmap holds the frames of `table` whose every copy is permanently lost.
    lost_frames: bytes | None = None
    # No frame is saved from the end of the request up to this number, so a reader's next page can start there. It is
    # None while a sender may have acknowledged frames that it has not reported.
    next_frame: int | None = None


# Leases


class ClaimWedge(Message, frozen=True):
    """Reply: `Grant` or `NoWork`. A repeat of `request_key` gets those of its grants whose leases are open.

    A run whose pinned fingerprint differs from `fingerprint` grants nothing. Nor does one that has pinned another
    digest for a name in `code_digests`.

    The first lease of a claim is *started*. Any other is started by its first renewal.
    An unstarted lease that expires or loses its connection counts as no failure of its wedge.
    """

    request_key: Key
    worker_id: Key
    processor: Key
    fingerprint: Text
    lease_duration: float
    wait_seconds: WaitSeconds
    needs_run_info: bool = False  # This flag saves a new client the round trip of `GetRun`.
    # The worker cannot read the released wedges of these runs from the archive.
    unreadable_run_ids: tuple[Identifier, ...] = ()
    writes_drafts: bool = False  # The worker expects to write the draft that an `ArchiveOffer` asks for.
    # The worker sends the digests of the names for which it has received a `CodeMismatch`.
    code_digests: dict[str, bytes] = {}
    wedge_count: int = 1  # The worker takes up to this many wedges. It gets at most its share of the ready ones.


class CancelClaim(Message, frozen=True):
    """Reply: `Done`. Answers the parked claim with `NoWork`, or releases its leases without counting a failure.

    With the key of an `OpenSession`, it fails that parked request, or seals its session if no sender has reported.
    With the `format_call_key` of a parked call of the same client, it removes that call without an answer.
    """

    request_key: Key


class ArchiveOffer(msgspec.Struct, frozen=True):
    """A worker that has one of `locations` can save the receivers a transfer. They have the frames in any case."""

    locations: list[FrameLocation]
    # If this is True, the worker reads the frames at a location. Otherwise it writes a draft of the wedge file there.
    has_wedge: bool


class Grant(Message, frozen=True):
    run_id: int
    wedge_index: int
    token: int
    failure_count: int  # This counts the earlier attempts on this wedge that failed, expired or lost their worker.
    table: bytes  # The table lists the frames of the wedge, in order.
    stripe_size: StripeSize | None = None
    excluded_frames: bytes | None = None  # This roaring bitmap holds the frame numbers of the wedge that `table` omits.
    archived: ArchivedFrames | None = None
    run_info: RunInfo | None = None  # The run info is set if the claim has `needs_run_info`.
    archived_attachments: ArchivedObjects | None = None
    archive_offer: ArchiveOffer | None = None
    # These are the other grants of the claim: later wedges of the same run, in order. They have neither `run_info` nor
    # `archived_attachments`.
    further_grants: list["Grant"] = []


class NoWork(Message, frozen=True):
    # This counts the wedges that are leased or in backoff, in runs that this worker could serve.
    unfinished_wedge_count: int
    open_run_count: int  # This counts the runs that this worker could serve and that may still get frames.
    reason: str | None = None  # The reason is set if wedges wait that this worker may not take.


class RenewLease(Message, frozen=True):
    """Reply: `Done` (also for the winning token of a completed wedge), or `StaleTokenError`."""

    run_id: Identifier
    wedge_index: Count
    token: Identifier


class ReleaseLease(Message, frozen=True):
    """Reply: `Done`, also for a stale token. With `error`, the attempt counts as a failure and the wedge backs off."""

    run_id: Identifier
    wedge_index: Count
    token: Identifier
    error: Text | None = None


class PermitResult(Message, frozen=True):
    """Reply: `WritePermit`, or `StaleTokenError`. Fixes the only result that the lease may write and commit."""

    wedge_index: Count
    result: ObjectPointer


class WritePermit(Message, frozen=True):
    permit: bytes


class CommitResult(Message, frozen=True):
    """Reply: `Done` (also for a repeat of the winning commit), `CodeMismatch` or `StaleTokenError`.

    `result.collection_id` is the run id, and `result.object_id` the token. The result is either already stored on two
    receivers, or *inline*: in `payload`, from where the registry stores it with the wedge's record. Only the holder of
    the lease may commit inline. If the registry has no room, it commits nothing and replies as to `PermitResult`.
    """

    wedge_index: Count
    result: ObjectPointer
    counters: dict[str, int] = {}
    # This roaring bitmap holds the hits among the frames of the grant. It is None if the processor marks no frames.
    hit_frames: bytes | None = None
    is_complete: bool = True  # The result is known to account for every frame of the grant.
    read_seconds: float = 0.0  # The processor has waited this long for frames.
    groups: dict[str, FrameGroup] = {}  # The groups are keyed by name. They are required if the run has `group_by`.
    # This maps the name of each module or file that the result depends on to its digest. Empty bytes stand for an
    # absent file. The worker may omit the digests that an accepted result of the run has carried.
    code_digests: dict[str, bytes] = {}
    payload: bytes | None = None  # An inline result has at most `MAX_INLINE_RESULT_SIZE` bytes.
    attempt_seconds: float = 0.0  # The worker has spent this long on the wedge, without the others of its claim.
    # This roaring bitmap holds the frames that are neither hits nor non-hits. It is ignored without `hit_frames`.
    unclassified_frames: bytes | None = None
    is_inferred: bool = False  # The worker has inferred `is_complete`, because the processor declared no frames.
    # This maps the name of each package, program or other code whose difference only marks the run to its digest.
    observed_digests: dict[str, bytes] = {}


class CodeMismatch(Message, frozen=True):
    """The run has pinned another digest for `name`. Nothing was committed, and the lease is still open."""

    name: str
    reason: str


LeaseRequest = CommitResult | PermitResult | ReleaseLease | RenewLease
LeaseReply = Done | WritePermit | CodeMismatch | Failure


class UpdateLeases(Message, frozen=True):
    """Reply: `LeaseUpdates`. Executes `requests` in order, and then renews `renewed_tokens`.

    Each request has the effect and the reply that it has by itself.
    """

    requests: list[LeaseRequest] = []
    renewed_tokens: list[Identifier] = []
    is_deferrable: bool = False


class LeaseUpdates(Message, frozen=True):
    replies: list[LeaseReply] = []  # There is one reply for each request, in order.
    # These renewed tokens are no open leases of this client. That includes the tokens of accepted results.
    closed_tokens: list[int] = []


# Readers


class GetRunStatus(Message, frozen=True):
    """Reply: `RunStatusReply`. With `wait_seconds`, parks until the run is drained.

    `gap_limit` is at most 100,000. The lists are also limited in bytes, and `GetListPage` returns a truncated one.
    """

    run_id: Identifier
    gap_limit: Count
    wait_seconds: WaitSeconds = 0


class RunStatusReply(Message, frozen=True):
    status: RunStatus


class GetListPage(Message, frozen=True):
    """Reply: `ListPage`, with the numbers of one list of a run's status from `first_number` on."""

    run_id: Identifier
    list_name: RunListName
    first_number: Count


class ListPage(Message, frozen=True):
    # Each entry holds a reason, whether its numbers are pending, and a roaring bitmap. A range can span pages.
    classes: list[tuple[str, bool, bytes]]
    next_number: int | None  # The next page starts at this number. It is None on the last page.
    unconfirmed_frames: bytes | None = None  # A range that has a frame of this roaring bitmap is pending.
    is_incomplete: bool = False  # The registry cannot name all numbers of the list at present.


class GetGaps(Message, frozen=True):
    """Reply: `GapList`, with at most `limit` (100,000) gaps from `first_frame` on; lost frames if `is_lost`."""

    run_id: Identifier
    first_frame: Count
    limit: Count
    is_lost: bool = False
    is_excluded: bool = False  # List the excluded frames instead.


class GapList(Message, frozen=True):
    gaps: list[Gap]


class ListFaults(Message, frozen=True):
    """Reply: `FaultList`, from the frame `first_frame` on, with at most `limit` (1,000) entries in each list."""

    run_id: Identifier
    first_frame: Count
    limit: Count


class FaultList(Message, frozen=True):
    missing_frames: list[Gap]  # These gaps are neither excluded nor in transit.
    lost_frames: list[Gap]
    failing_wedges: list[FailingWedge]  # Only wedges that start at `first_frame` or later are listed.


class AcceptedResult(msgspec.Struct, frozen=True, array_like=True):
    wedge_index: int
    cursor: int  # The cursor numbers the results of a run in commit order, from 1.
    worker_id: str
    pointer: ObjectPointer
    counters: dict[str, int]
    hit_frames: bytes | None = None  # The hit frames are copied from `CommitResult`.
    excluded_frames: bytes | None = None  # The excluded frames are a roaring bitmap, or None if the wedge has none.
    is_lost: bool = False  # No copy of the result's payload is readable, and no receiver is down.
    is_complete: bool = False  # This flag is copied from `CommitResult`.
    # This maps a group name to a roaring bitmap of frames. It is None unless the run has `group_by`.
    groups: dict[str, bytes] | None = None
    payload: bytes | None = None  # This is the result itself if it is inline. No receiver then has `pointer`.
    # This maps each indexed frame to its number of crystals. It is None without `group_by`, and before 0.4.1.
    crystal_counts: dict[int, int] | None = None
    unclassified_frames: bytes | None = None  # This roaring bitmap holds the frames that are neither hits nor non-hits.
    is_quarantined: bool = False  # The result `is_lost`, but a receiver has an unreadable copy that may return.


class GetResult(Message, frozen=True):
    """Reply: `ResultList` with one entry or none."""

    run_id: Identifier
    wedge_index: Count


class ListResults(Message, frozen=True):
    """Reply: `ResultList`, one page in commit order. Parks until a result follows `after` or the run is drained."""

    run_id: Identifier
    after: Count
    wait_seconds: WaitSeconds = 0


class ResultList(Message, frozen=True):
    results: list[AcceptedResult]
    is_drained: bool = False
    # This counts the results after the requested cursor whose records are permanently lost. `results` is then empty.
    lost_count: int = 0


class GetWedgeHistory(Message, frozen=True):
    """Reply: `WedgeHistory`."""

    run_id: Identifier
    wedge_index: Count


class WedgeHistory(Message, frozen=True):
    events: list[WedgeEvent]
    omitted_event_count: int = 0  # Only the first and the latest events of a long history are kept.


class GetWedgeMap(Message, frozen=True):
    """Reply: `WedgeMap`."""

    run_id: Identifier
    first_index: Count = 0  # The page starts at this wedge.


class WedgeMap(Message, frozen=True):
    states: bytes  # Each byte is the `WedgeState` of one wedge.
    is_last_page: bool = True
    skipped_wedges: bytes | None = None  # This roaring bitmap holds the page's done wedges without frames.


class GetRequiredRecords(Message, frozen=True):
    """Reply: `RequiredRecords`, with one page of the series after `after_series`. The last page is empty."""

    run_id: Identifier
    after_series: Series | None = None


class RequiredRecords(Message, frozen=True):
    records: list[RecordSet]


class GetClusterStatus(Message, frozen=True):
    """Reply: `ClusterStatusReply`."""


class ClusterStatusReply(Message, frozen=True):
    status: ClusterStatus


# Receivers


class DrainReceiver(Message, frozen=True):
    """Reply: `Done`. The receiver is draining, and is retired once it holds no needed copy; at once if `is_dead`.

    A drain whose copies do not fit on the other receivers is a `PreconditionError`. `cancel` ends a drain.
    """

    name: str
    is_dead: bool
    cancel: bool = False


class AcceptDisks(Message, frozen=True):
    """Reply: `Done`. The present disks of the receiver `name` have replaced its known ones."""

    name: str


class HungRecords(msgspec.Struct, frozen=True):
    """The records on a receiver's disks whose reads hang. They stay in its inventory.

    `added` and `removed` change the set of those that it cannot serve. A new inventory stream empties that set, as does
    a message without this report.
    """

    added: list[RecordSet]
    removed: list[RecordSet]
    # The cache serves these records, which are all the others on those disks. The value is None until both sets are
    # known.
    cached: list[RecordSet] | None


class KnownDisks(msgspec.Struct, frozen=True):
    """The known disks of one receiver. It stores them, so that a registry that a reset has started inherits them."""

    mount_points: dict[str, str] = {}  # The mount points are keyed by disk id.
    abandoned_disk_ids: list[str] = []


class KnownReceivers(msgspec.Struct, frozen=True):
    """Every receiver of a registry, with its known disks. Each receiver stores it, so it outlives the registry."""

    registry_id: str = ""
    generation: int = 0  # This is the generation of that registry.
    version: int = -1  # This is the version of its membership.
    receivers: list[tuple[ReceiverInfo, KnownDisks]] = []

    @property
    def sort_key(self) -> tuple[int, int]:
        """Of two lists of one cluster, the newer has the higher key."""
        return self.generation, self.version


class GetRegistryIdentity(Message, frozen=True):
    """Reply: `RegistryIdentity`. It is the only request that a registry answers to a client of another one."""


class RegistryIdentity(Message, frozen=True):
    """The fields of the registry's head by which a receiver decides whether to follow that registry."""

    registry_id: str
    generation: int = 0
    earlier_registry_ids: list[str] = []


class SyncReceiver(Message, frozen=True):
    """Reply: `ReceiverDirective`. A receiver has one in flight, and sends one each `sync_interval`.

    The inventory is a stream of changes: `added` is applied, then `removed`. `sequence` 0 starts a new stream, which
    replaces the last one when it first reaches `is_complete`. A repeated `sequence` is ignored. If the coordinator has
    missed part of the stream, it answers `needs_full_inventory`.

    With `is_complete`, the stream holds every record that was durable when the message was built. That moment is after
    the receiver applied the directive that was confirmed at `applied_position`, so every session which that directive
    excludes is sealed on this receiver, and each of its frames that the receiver has acknowledged is in the stream.
    """

    # The receiver's `state` is RETIRED if a registry has retired it. A reset does not undo that.
    receiver: ReceiverInfo
    stream_key: Key  # Each inventory stream has a random key.
    sequence: Count
    added: list[RecordSet]
    removed: list[RecordSet]
    is_complete: bool
    applied_position: Position
    health: ReceiverHealth
    # These tables describe the records of `ReceiverDirective.describe` that the receiver holds.
    descriptions: list[RecordTable] = []
    # These tasks are queued or running. The records of any other `Copy` are in the stream.
    running_task_ids: list[int] = []
    # These `Verify` tasks have found all their records valid since the last message.
    confirmed_task_ids: list[int] = []
    # These are all the copies that the receiver holds but cannot read. They are not in the inventory.
    quarantined: list[RecordSet] = []
    # These sender sessions have sent a batch or a heartbeat since the previous message.
    heard_session_ids: list[int] = []
    mount_points: dict[str, str] = {}  # The mount points are keyed by disk id.
    # The boot id of the kernel identifies the host. Cloned hosts share /etc/machine-id, and containers have names of
    # their own.
    boot_id: str = ""
    has_configured_domain: bool = False
    has_hung_disk: bool = False
    # This report is set while a read of a disk hangs. A frozen file system blocks only writes.
    hung_records: HungRecords | None = None
    # This maps the id of a recently written frame set to the number of its frames from senders, and to their bytes on
    # disk beyond the payloads.
    entry_overheads: dict[int, tuple[Count, Count]] = {}
    # Each of these collections has a segment whose records are unknown, because of read errors.
    unreadable_collection_ids: list[int] = []
    known_disks: KnownDisks = KnownDisks()  # The receiver has stored these known disks from the last directive.
    lists_failed_disk: bool = False  # The inventory may have records of a disk that is not in `health.disk_ids`.
    # This is the receiver's stored list. Its `receivers` are included only if it is that of an earlier registry.
    known_receivers: KnownReceivers | None = None
    membership_version: int = -1  # The receiver has the membership with this version.
    is_deferrable: bool = False


class Copy(Message, frozen=True):
    """Fetch `records` from `source`, and store them."""

    task_id: int
    source: str
    records: RecordSet


class Verify(Message, frozen=True):
    """Read `records` from disk, because the drop of another copy depends on them."""

    task_id: int
    records: RecordSet


class Drop(Message, frozen=True):
    """Delete the copies of `records` that are on `disk_ids`, unless a later epoch has answered the receiver."""

    epoch: int
    disk_ids: list[str]
    records: RecordSet


ReplicaTask = Copy | Verify | Drop


class ReceiverDirective(Message, frozen=True):
    """A session may write if its id is in `open_session_ids` or is at least `next_id`."""

    membership: Membership | None  # The membership is None if the request has named its version.
    open_session_ids: list[int]
    next_id: int
    needs_full_inventory: bool = False
    # These collections have a tombstone, and the receiver still holds records of them.
    deleted_collection_ids: list[int] = []
    describe: list[RecordSet] = []  # The receiver is to describe these records, which are at most 65,536 in all.
    tasks: list[ReplicaTask] = []  # These tasks are new. A task that the next message does not list has ended.
    disk_refusal: str | None = None  # If it is set, this text says why the receiver must take no writes.
    known_disks: KnownDisks = KnownDisks()  # The receiver must store the known disks before it accepts a write.
    known_receivers: KnownReceivers | None = None  # The list is included only if the request has named another one.
    # The next message is due after this many seconds, or sooner if the receiver loses a record or ends a `Copy`.
    sync_interval: float = MIN_SYNC_INTERVAL


WorkerRequest = (
    Hello
    | Ping
    | OpenRelay
    | GetMembership
    | GetRun
    | GetLabels
    | ListRuns
    | SearchRuns
    | ListRunRows
    | ListRunStatuses
    | GetFrameTable
    | ListChunks
    | ClaimWedge
    | CancelClaim
    | RenewLease
    | ReleaseLease
    | PermitResult
    | CommitResult
    | UpdateLeases
    | GetRunStatus
    | GetListPage
    | GetGaps
    | ListFaults
    | GetResult
    | ListResults
    | GetWedgeHistory
    | GetWedgeMap
    | GetRequiredRecords
    | GetLostRecords
    | GetExports
    | GetArchivedObjects
    | RecordResultExport
    | WithdrawResultExport
    | ReportFiles
    | GetClusterStatus
    | GetWorkerDemand
)
AdminRequest = (
    ReserveRun
    | RenewReservations
    | PlanExclusions
    | CreateRun
    | RenewGrants
    | BindGrant
    | ReserveFinish
    | RecordGatewayBacklog
    | AwaitEarlierRuns
    | FinishRun
    | ExcludeFrames
    | SetPaused
    | RecordSeriesFacts
    | SetPriority
    | ReserveChunks
    | CommitChunks
    | SetLabels
    | OpenExport
    | PlanDeletion
    | DeleteRun
    | AwaitArchiveJobs
    | OpenArchive
    | ForgetArchive
    | ClaimArchiveJob
    | RenewArchiveJob
    | FailArchiveJob
    | ReportScrub
    | CommitArchiveJob
    | OpenSession
    | ReportFrames
    | CloseSender
    | DrainReceiver
    | AcceptDisks
    | GetRegistryIdentity
    | SyncReceiver
)
Request = WorkerRequest | AdminRequest
# These change no durable state, so an exception in one fails only that call. Clients poll them.
QueryRequest = (
    GetClusterStatus
    | GetWorkerDemand
    | GetRunStatus
    | SearchRuns
    | ListRunRows
    | ListRunStatuses
    | GetListPage
    | GetGaps
    | GetWedgeMap
    | GetWedgeHistory
    | GetResult
    | ListResults
    | GetFrameTable
    | ListChunks
)
Reply = (
    Failure
    | Done
    | Pong
    | NotActive
    | MembershipReply
    | RunInfo
    | RunReservation
    | ExclusionPlan
    | GrantList
    | FinishReservation
    | EarlierBacklogs
    | RunList
    | RunLabels
    | RunSearchResult
    | RunRowList
    | RunStatusList
    | ExcludedFrames
    | ChunkList
    | ChunkReservation
    | ChunkCommit
    | SessionOpened
    | ReportReceipt
    | FrameTable
    | Grant
    | NoWork
    | CodeMismatch
    | WritePermit
    | LeaseUpdates
    | RunStatusReply
    | ListPage
    | GapList
    | FaultList
    | ResultList
    | WedgeHistory
    | WedgeMap
    | RequiredRecords
    | ExportList
    | ArchivedObjects
    | RunContents
    | LostRecordList
    | ArchiveSettings
    | WedgeJob
    | RunJob
    | MarkerRequest
    | ExportOpened
    | ExportEnded
    | ArchiveJobCount
    | ClusterStatusReply
    | WorkerDemand
    | RegistryIdentity
    | ReceiverDirective
)


class Call(msgspec.Struct, frozen=True, array_like=True):
    """`registry_id` and `seen_position` are what the caller had seen before it built the request.

    Another `registry_id` gets `RegistryMismatchError`, or `RegistryResetError` from a registry that a reset has
    started. If the registry's history lacks `seen_position`, it has lost confirmed writes, and it stops. It believes a
    worker credential only with the `position_proof` of the `Answer` that carried that position. `request` is decoded
    separately, so that an invalid one gets a `Failure`.
    """

    call_id: int
    registry_id: str | None
    seen_position: Position
    request: msgspec.Raw
    position_proof: bytes = b""
    abandoned_call_id: int = 0  # The client awaits no answer to this earlier call, so it is skipped if it still waits.


class Answer(msgspec.Struct, frozen=True, array_like=True):
    """`registry_id` is None, and the next three fields are zero or empty, unless the reply waited for a batch."""

    call_id: int
    reply: Reply
    registry_id: str | None = None
    position: Position = Position()
    membership_version: int = 0
    position_proof: bytes = b""
    # This counts the clients of this coordinator, or the claims with open leases if there are more of those. Each such
    # claim is a worker slot, which makes as many calls as a client.
    client_count: int = 0
    # The generation of the registry `registry_id` is 0 unless `registry reset` has started that registry.
    generation: int = 0
    # This roaring bitmap holds the index in the membership of each receiver that is down. It is empty if none is.
    down_receivers: bytes = b""
    # Calls currently wait this many seconds for their turn and for etcd. A client lengthens its timers accordingly.
    busy_delay: float = 0.0
    worker_busy_delay: float = 0.0  # This is the same for the calls of workers, which have a queue of their own.


call_decoder = msgspec.msgpack.Decoder(Call)
request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(Request)
answer_decoder = msgspec.msgpack.Decoder(Answer)
