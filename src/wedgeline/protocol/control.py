"""The control protocol: any node to the active coordinator.

Rules:
- Only `Ping` and `OpenRelay` may precede `Hello`. After it, calls are multiplexed and answered in any order.
- `Hello` and `Ping` are answered at once, by standbys too. Every other reply, refusals and reads included, is sent
  only after a batch that began after the request arrived has been confirmed by etcd.
- A coordinator that is not active answers `NotActive`. One that stops being active closes its connections.
- Every request is safe to repeat, also to another coordinator. A request that creates something carries a random
  `request_key`, or an id that was reserved before, and a repeat gets the first answer.
- A request with `wait_seconds` parks until its condition holds or that time has passed.
- Leases and sender sessions belong to the `client_id` in `Hello`, which outlives a connection.
"""

import os
from typing import Annotated, Any, Literal

import msgspec
from pyroaring import BitMap

from wedgeline.protocol.groups import FrameGroup
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION, MAX_TEXT_LENGTH
from wedgeline.protocol.messages import Failure, Message, Position
from wedgeline.protocol.placement import Membership, Partition, ReceiverInfo
from wedgeline.protocol.records import Count, Identifier, ObjectPointer, RecordSet, RecordTable
from wedgeline.protocol.status import ClusterStatus, FailingWedge, Gap, ReceiverHealth, RunStatus, WedgeEvent

EMPTY_BITMAP = BitMap().serialize()

Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
Key = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
DirectoryName = Annotated[str, msgspec.Meta(pattern=r"^[^/.\0][^/\0]*$", max_length=255)]
WaitSeconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
GapPolicy = Literal["wait", "exclude"]
StripeSize = Annotated[int, msgspec.Meta(ge=1, le=1024)]  # Of a frame set. None until a report has fixed it.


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
    detail: str = ""  # Why this coordinator is not active.
    active_name: str = ""  # This node if it is active, or else the node to which it would relay, if any.
    padding: bytes = b""
    registry_id: str | None = None  # This and the next are those of the last head that it has read.
    generation: int = 0


class NotActive(Message, frozen=True):
    pass


class GetMembership(Message, frozen=True):
    """Reply: `MembershipReply`."""


class MembershipReply(Message, frozen=True):
    membership: Membership


# Runs

NON_HIT_REASON = "not a hit of the source run"  # For `CreateRun.non_hit_frames`, and for a stage's non-hits.


class RunInfo(Message, frozen=True):
    """The immutable part of a run."""

    run_id: int
    frame_set_id: int  # Shared by a run and the runs that reprocess it.
    name: str
    processor: str | None  # None if the frames are only stored.
    wedge_size: int
    primaries: list[str]  # For `Placement`, of both frames and objects.
    metadata_json: bytes
    attachments: dict[str, ObjectPointer]
    expected_frame_count: int | None = None
    original_run: tuple[str, int] | None = None  # Name and wedge size of the run that stored the frames, if another.
    on_gap: GapPolicy = "wait"
    first_name: str | None = None  # Set if the run lost its name to another one while its record was damaged.
    group_by: str | None = None  # A key of each image's metadata. See groups.py.
    parent_run_id: int | None = None  # Set for a stage, also after the deletion of its parent.
    stage_names: list[str] = []  # The stages that were created with this run, without the prefix `PARENT.`.
    source_run_id: int | None = None  # The run that this run reprocesses, also after the deletion of that run.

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
    reserves_frame_set_id: bool = False  # True for a run that stores frames of its own.


class RunReservation(Message, frozen=True):
    run_id: int
    object_ids: list[int]
    primaries: list[str]
    frame_set_id: int | None  # The id of a stage must be above that of its frame set, so stages are reserved later.
    registry_id: str  # This and the next are for the run's descriptor.
    creation_time: float


def format_stage_run_name(parent_name: str, stage_name: str) -> str:
    return f"{parent_name}.{stage_name}"


class NewStage(msgspec.Struct, frozen=True):
    """A stage in `CreateRun`. Its `run_id` is reserved after that of its parent, and has its own attachments."""

    run_id: Identifier
    name: str  # Without the prefix `PARENT.`.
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
    non_hit_frames: bytes | None = None  # Roaring bitmap of frames of the source run, which the new run excludes.
    group_by: str | None = None
    stages: list[NewStage] = []  # Created in the same transaction.
    reserved_frame_set_id: Identifier | None = None  # This and the next are from the reservation.
    creation_time: float | None = None
    descriptors: list[ObjectPointer] = []  # Of the run and its stages.
    excluded_frames: bytes | None = None  # Roaring bitmap. They are excluded before any wedge can be granted.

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
            )
            for stage in self.stages
        ]
        return [info, *stages]


class GetRun(Message, frozen=True):
    """Reply: `RunInfo`. `key` is a name or a run id."""

    key: str | int


class ListRuns(Message, frozen=True):
    """Reply: `RunList`, oldest first: one page, which is empty after the last run."""

    after_run_id: Identifier = 0


class SearchRuns(Message, frozen=True):
    """Reply: `RunSearchResult`, with one page of the runs whose name contains `text` in any case, newest first."""

    text: Text
    is_sorted_by_hit_rate: bool
    offset: Count
    limit: Count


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


class ExcludeFrames(Message, frozen=True):
    """Reply: `ExcludedFrames`, or `PreconditionError` if a frame is in a wedge that has a result."""

    run_id: Identifier
    frames: bytes | None  # Roaring bitmap. None: make every gap optional that no sender is expected to save.
    reason: Text


class ExcludedFrames(Message, frozen=True):
    frames: bytes  # Roaring bitmap of the frames that the request named.


class SetPaused(Message, frozen=True):
    """Reply: `Done`. A paused run grants nothing. Its open leases stay valid."""

    run_id: Identifier
    is_paused: bool
    reason: Text | None = None  # Why the run needs a person. Status shows it until the run is resumed.


class SetPriority(Message, frozen=True):
    """Reply: `Done`. `priority` is the run's weight in the share of grants, 1 to 1000."""

    run_id: Identifier
    priority: int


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
    data_name: str  # The run after which the wedge files are named.
    run_id: int
    directory_id: int
    marker_id: str  # Of the archive, which is the parent of `directory`. Empty for an export.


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
    frames: bytes  # Roaring bitmap, like the next.
    absent_frames: bytes
    lacks_objects: bool = False  # A released result or attachment is absent or damaged.
    unreleased_frames: bytes = EMPTY_BITMAP  # Those of `absent_frames` that were not released when the read began.
    # Set by a `verify` that has read every released object and stub from the directories of archives.
    verified_objects: list[RecordSet] | None = None
    verified_stubs: bytes = EMPTY_BITMAP
    read_position: Position | None = None  # Seen before the read began. A loss that was reported later is not cleared.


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
    released_frames: bytes  # Roaring bitmap.
    discarded_frames: bytes  # Roaring bitmap.
    stub_frames: bytes  # The discarded and released frames whose metadata was archived.
    earlier_frames: dict[int, bytes]  # The released frames that the present archive lacks, by directory id.
    export_ids: list[int] = []  # The directory ids of those `frame_locations` that belong to no archive.


class GetLostRecords(Message, frozen=True):
    """Reply: `LostRecordList`."""

    run_id: Identifier


class LostRecordList(Message, frozen=True):
    """What neither a reachable receiver nor the archive holds."""

    frames: bytes  # Roaring bitmap.
    objects: list[RecordSet]
    is_final: bool  # False while a receiver can return with a copy.


class PlanDeletion(Message, frozen=True):
    """Reply: the `RunContents` that `DeleteRun` would remove now, or `PreconditionError` while a sender is open."""

    run_id: Identifier


class RunContents(Message, frozen=True):
    frames: bytes  # Roaring bitmap.
    result_wedges: bytes  # Roaring bitmap.
    attachments: list[str]
    non_hits: bytes = EMPTY_BITMAP  # Discarded frames that the receivers still hold. A file needs only their metadata.
    has_metadata: bool = False  # Of the run.
    verification_id: int = 0  # Of the `PlanDeletion` that preceded the reads of the results.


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
    marker_id: Text  # Empty if the directory has none on this host.
    keeps_only_hits: bool
    may_release: bool
    marker_inode: int = 0
    mount_point: HostPath | None = None  # Of the file system that has `directory`.


class MarkerRequest(Message, frozen=True):
    """The registry has no id for the directory. Give it a marker, and repeat the request."""

    expects_runs: bool  # Version 0.2.0 has archived runs there, so without them the directory is not that archive.


class ArchiveSettings(Message, frozen=True):
    options: OpenArchive  # With the id that the registry has accepted, and the mount point where it was last seen.
    has_earlier_archives: bool = False


class ExportSettings(Message, frozen=True):
    run_id: Identifier
    directory_id: Identifier
    partition: Partition  # Of wedge indexes.
    frame_count: Count  # Unless it `follows` the run until that is finished, later frames are not due.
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
    marker_conflict: Text = ""  # Why the marker may be on the wrong file system. It stops every release.


class ExportEnded(Message, frozen=True):
    pass


class WedgeJob(Message, frozen=True):
    """Add to the wedge's file in the directory of the first run, verify it, and link it into those of the others."""

    token: int
    run_ids: list[int]
    wedge_index: int
    first_frame: int
    stop_frame: int
    frames: bytes  # Roaring bitmap.
    non_hits: bytes  # Roaring bitmap of the frames of which the file needs only the metadata.
    sources: list[FrameLocation]  # Directories of the archive from which an absent file can be linked.
    linked_frames: bytes = EMPTY_BITMAP  # Not empty if the wedge's primary path may ever have been a link file.


class RunJob(Message, frozen=True):
    """Link absent wedge files, add results, write a manifest unless one has `generation`, and derive the rest."""

    token: int
    run_id: int
    generation: int
    sources: list[FrameLocation]
    linked_frames: bytes = EMPTY_BITMAP  # A frame of each wedge whose primary path may ever have been a link file.
    earlier_objects: list[RecordSet] = []  # The results and attachments that were released into other archives.


class RenewArchiveJob(Message, frozen=True):
    """Reply to this and the next two: `Done`, or `StaleTokenError`, which the repeat of an ending gets too."""

    token: Identifier
    replaces_file: bool = False  # The job is about to replace a file. Those of a run job are outdated until its commit.
    linked_frames: bytes = EMPTY_BITMAP  # A frame of each wedge whose primary path is about to become a link file.


class FailArchiveJob(Message, frozen=True):
    token: Identifier
    error: Text


class CommitArchiveJob(Message, frozen=True):
    """The frames of a wedge job were read back from disk during its lease. A run job lists those of the master file."""

    token: Identifier
    marker_id: Text  # As read after the job. Empty for an export.
    directory_names: dict[int, DirectoryName]  # In the archive, by run id. A wedge job omits a further run that failed.
    frames: bytes = EMPTY_BITMAP
    stub_frames: bytes = EMPTY_BITMAP  # The files have only their metadata.
    objects: list[RecordSet] = []  # The results and attachments that were read back from disk during this lease.
    is_complete: bool = True  # False if lost records were skipped.
    has_written_wedge: bool = False
    corrupt_frames: bytes = EMPTY_BITMAP  # Of a run job: listed in a wedge file, but masked by the master file.


class ArchivedFrames(msgspec.Struct, frozen=True):
    """The frames of a table that no receiver can supply. Both sets are roaring bitmaps."""

    frames: bytes
    discarded_frames: bytes  # A subset of `frames`. The others are in a wedge file at one of `locations`.
    locations: list[FrameLocation]


class GetArchivedObjects(Message, frozen=True):
    """Reply: `ArchivedObjects`."""

    run_id: Identifier


class ArchivedObjects(Message, frozen=True):
    """Released results and attachments of one run, and the files that hold them, newest first."""

    objects: list[RecordSet] = []
    locations: list[FrameLocation] = []
    result_files: list[HostPath] = []
    creation_time: float = 0.0  # Of the run, by which a results file identifies it.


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
    frame_extent: Count = 0  # As in `ReportFrames`.
    is_idle: bool = False
    frame_set_id: Identifier | None = None  # Lets an open sender continue after the deletion of its run.


class SessionOpened(Message, frozen=True):
    session_id: int
    frame_count: int | None  # The declared count, if any: frame numbers must be below it.
    saved_frames: bytes  # Roaring bitmap of the whole run. `GetFrameTable` has the checksums.
    stripe_size: StripeSize | None = None
    failed_frames: bytes | None = None  # Roaring bitmap of the gaps that senders have reported.


class FailedFrames(msgspec.Struct, frozen=True, array_like=True):
    frames: bytes  # Roaring bitmap.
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
    needs_adoption: bool = False  # With `is_final`: receivers may hold frames that the sender has reported as failed.
    receipt_position: Position = Position()  # From the latest `ReportReceipt` received before this report was built.
    frame_extent: Count = 0  # One more than the highest frame number that the sender has accepted, buffered or not.
    retried_frames: bytes | None = None  # Roaring bitmap that covers the reported gaps which are in the buffer again.
    is_idle: bool = False  # With `is_final`: its sender has not closed, and may open another session.
    may_have_successor: bool = False  # With a close: another sender may send the rest, as after an exception.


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
    failed_frames: bytes | None = None  # Roaring bitmap: recent gaps of all partitions, if there are several.


class GetFrameTable(Message, frozen=True):
    """Reply: `FrameTable`, with the saved frames among `frame_count` (at most 100,000) from `first_frame`.

    With `awaits_reports`, it parks until it can include each frame that was acknowledged before the request.
    """

    run_id: Identifier
    first_frame: Count
    frame_count: Count
    awaits_reports: bool = True
    is_for_repeats: bool = False  # A sender takes a row of size 0 to allow any bytes, so the loss must be final.
    frame_set_id: Identifier | None = None  # Of an open sender, as in `OpenSession`.


class FrameTable(Message, frozen=True):
    table: bytes
    stripe_size: StripeSize | None = None
    has_all_reports: bool = False  # Every sender has reported since the request, so further pages need not wait.
    archived: ArchivedFrames | None = None
    lost_frames: bytes | None = None  # Roaring bitmap of the rows whose every copy is lost for good.


# Leases


class ClaimWedge(Message, frozen=True):
    """Reply: `Grant` or `NoWork`. A repeat of `request_key` gets the same grant while that lease is open.

    A run whose pinned fingerprint differs from `fingerprint` grants nothing. Nor does one that has pinned another
    digest for a name in `code_digests`.
    """

    request_key: Key
    worker_id: Key
    processor: Key
    fingerprint: Text
    lease_duration: float
    wait_seconds: WaitSeconds
    needs_run_info: bool = False  # Saves a new client the round trip of `GetRun`.
    unreadable_run_ids: tuple[Identifier, ...] = ()  # The worker cannot read their released wedges from the archive.
    writes_drafts: bool = False  # The worker expects to write the draft that an `ArchiveOffer` asks for.
    code_digests: dict[str, bytes] = {}  # Those for which the worker has got a `CodeMismatch`.


class CancelClaim(Message, frozen=True):
    """Reply: `Done`. Answers the parked claim with `NoWork`, or releases its lease without counting a failure.

    With the key of an `OpenSession`, it fails that parked request, or seals its session if no sender has reported.
    With the `format_call_key` of a parked call of the same client, it removes that call without an answer.
    """

    request_key: Key


class ArchiveOffer(msgspec.Struct, frozen=True):
    """A worker that has one of `locations` can save the receivers a transfer. They have the frames in any case."""

    locations: list[FrameLocation]
    has_wedge: bool  # True: read the frames there. False: write a draft of the wedge file there.


class Grant(Message, frozen=True):
    run_id: int
    wedge_index: int
    token: int
    failure_count: int  # Earlier attempts on this wedge that failed, expired or lost their worker.
    table: bytes  # The frames of the wedge, in order.
    stripe_size: StripeSize | None = None
    excluded_frames: bytes | None = None  # Roaring bitmap of the numbers of the wedge that `table` omits.
    archived: ArchivedFrames | None = None
    run_info: RunInfo | None = None  # If the claim has `needs_run_info`.
    archived_attachments: ArchivedObjects | None = None
    archive_offer: ArchiveOffer | None = None


class NoWork(Message, frozen=True):
    unfinished_wedge_count: int  # Leased or in backoff, in runs that this worker could serve.
    open_run_count: int  # Runs that this worker could serve and that may still get frames.
    reason: str | None = None  # Set if wedges wait that this worker may not take.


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

    The result is already stored on two receivers. `result.collection_id` is the run id; `result.object_id` the token.
    """

    wedge_index: Count
    result: ObjectPointer
    counters: dict[str, int] = {}
    hit_frames: bytes | None = None  # Roaring bitmap of frames of the grant. None if the processor marks no frames.
    is_complete: bool = True  # The result is known to account for every frame of the grant.

    # Readers
    read_seconds: float = 0.0  # For which the processor waited for frames.
    groups: dict[str, FrameGroup] = {}  # By name. Required if the run has `group_by`.
    # The digest of each module or file that the result depends on, by name. Empty bytes stand for an absent file.
    # The worker may omit those that an accepted result of the run has carried.
    code_digests: dict[str, bytes] = {}


class CodeMismatch(Message, frozen=True):
    """The run has pinned another digest for `name`. Nothing was committed, and the lease is still open."""

    name: str
    reason: str


class GetRunStatus(Message, frozen=True):
    """Reply: `RunStatusReply`. With `wait_seconds`, parks until the run is drained. `gap_limit` is at most 100,000."""

    run_id: Identifier
    gap_limit: Count
    wait_seconds: WaitSeconds = 0


class RunStatusReply(Message, frozen=True):
    status: RunStatus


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
    missing_frames: list[Gap]  # Neither excluded nor in transit.
    lost_frames: list[Gap]
    failing_wedges: list[FailingWedge]  # Those whose first frame is `first_frame` or later.


class AcceptedResult(msgspec.Struct, frozen=True, array_like=True):
    wedge_index: int
    cursor: int  # Commit order within the run, from 1.
    worker_id: str
    pointer: ObjectPointer
    counters: dict[str, int]
    hit_frames: bytes | None = None  # As committed.
    excluded_frames: bytes | None = None  # Roaring bitmap. None if the wedge has no excluded frame.
    is_lost: bool = False  # Every copy of its payload is lost for good.
    is_complete: bool = False  # As committed.
    groups: dict[str, bytes] | None = None  # Roaring bitmaps of frames, by group name. None without `group_by`.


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
    lost_count: int = 0  # Results after the requested cursor whose records are lost for good. `results` is then empty.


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


class WedgeMap(Message, frozen=True):
    states: bytes  # One `WedgeState` per wedge.


class GetRequiredRecords(Message, frozen=True):
    """Reply: `RequiredRecords`: every frame and object of the run that must have two copies."""

    run_id: Identifier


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
    cached: list[RecordSet] | None  # All the others, which its cache serves. None until both sets are known.


class KnownDisks(msgspec.Struct, frozen=True):
    """The known disks of one receiver. It stores them, so that a registry that a reset has started inherits them."""

    mount_points: dict[str, str] = {}  # By disk id.
    abandoned_disk_ids: list[str] = []


class GetRegistryIdentity(Message, frozen=True):
    """Reply: `RegistryIdentity`. It is the only request that a registry answers to a client of another one."""


class RegistryIdentity(Message, frozen=True):
    """The fields of the registry's head by which a receiver decides whether to follow that registry."""

    registry_id: str
    generation: int = 0
    earlier_registry_ids: list[str] = []


class SyncReceiver(Message, frozen=True):
    """Reply: `ReceiverDirective`. A receiver has one in flight, and sends about five a second.

    The inventory is a stream of changes: `added` is applied, then `removed`. `sequence` 0 starts a new stream, which
    replaces the last one when it first reaches `is_complete`. A repeated `sequence` is ignored. If the coordinator has
    missed part of the stream, it answers `needs_full_inventory`.

    With `is_complete`, the stream holds every record that was durable when the message was built. That moment is after
    the receiver applied the directive that was confirmed at `applied_position`, so every session which that directive
    excludes is sealed on this receiver, and each of its frames that the receiver has acknowledged is in the stream.
    """

    receiver: ReceiverInfo  # Its `state` is RETIRED if a registry has retired it. A reset does not undo that.
    stream_key: Key  # Random for each inventory stream.
    sequence: Count
    added: list[RecordSet]
    removed: list[RecordSet]
    is_complete: bool
    applied_position: Position
    health: ReceiverHealth
    descriptions: list[RecordTable] = []  # Answers to `describe`: the records among them that it holds.
    running_task_ids: list[int] = []  # Queued or running. The records of any other `Copy` are in the stream.
    confirmed_task_ids: list[int] = []  # Each `Verify` that has found all its records valid since the last message.
    quarantined: list[RecordSet] = []  # All the copies that it holds but cannot read. They are not in the inventory.
    heard_session_ids: list[int] = []  # Sender sessions that sent a batch or a heartbeat since the previous message.
    mount_points: dict[str, str] = {}  # By disk id.
    boot_id: str = ""  # Of its kernel. Cloned hosts share /etc/machine-id, and containers have names of their own.
    has_configured_domain: bool = False
    has_hung_disk: bool = False
    hung_records: HungRecords | None = None  # While a read of that disk hangs. A frozen file system blocks only writes.
    # By id of a recently written frame set: the frames from senders, and their bytes on disk beyond the payloads.
    entry_overheads: dict[int, tuple[Count, Count]] = {}
    unreadable_collection_ids: list[int] = []  # Each has a segment whose records are unknown, because of read errors.
    known_disks: KnownDisks = KnownDisks()  # Of the last directive.
    lists_failed_disk: bool = False  # Its inventory may have records of a disk that is not in `health.disk_ids`.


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

    membership: Membership
    open_session_ids: list[int]
    next_id: int
    needs_full_inventory: bool = False
    deleted_collection_ids: list[int] = []  # Tombstones for collections in this receiver's inventory.
    describe: list[RecordSet] = []  # At most 65,536 records in all.
    tasks: list[ReplicaTask] = []  # New tasks. One that the next message does not list has ended.
    disk_refusal: str | None = None  # Why the receiver must take no writes.
    known_disks: KnownDisks = KnownDisks()  # To be stored before a write is accepted.


WorkerRequest = (
    Hello
    | Ping
    | OpenRelay
    | GetMembership
    | GetRun
    | ListRuns
    | SearchRuns
    | GetFrameTable
    | ClaimWedge
    | CancelClaim
    | RenewLease
    | ReleaseLease
    | PermitResult
    | CommitResult
    | GetRunStatus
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
)
AdminRequest = (
    ReserveRun
    | CreateRun
    | FinishRun
    | ExcludeFrames
    | SetPaused
    | SetPriority
    | OpenExport
    | PlanDeletion
    | DeleteRun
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
Reply = (
    Failure
    | Done
    | Pong
    | NotActive
    | MembershipReply
    | RunInfo
    | RunReservation
    | RunList
    | RunSearchResult
    | ExcludedFrames
    | SessionOpened
    | ReportReceipt
    | FrameTable
    | Grant
    | NoWork
    | CodeMismatch
    | WritePermit
    | RunStatusReply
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
    | ClusterStatusReply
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


class Answer(msgspec.Struct, frozen=True, array_like=True):
    """`registry_id` is None, and the next three fields are zero or empty, unless the reply waited for a batch."""

    call_id: int
    reply: Reply
    registry_id: str | None = None
    position: Position = Position()
    membership_version: int = 0
    position_proof: bytes = b""
    client_count: int = 0  # Connected to this coordinator.
    generation: int = 0  # Of `registry_id`. It is 0 unless `registry reset` has started that registry.


call_decoder = msgspec.msgpack.Decoder(Call)
request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(Request)
answer_decoder = msgspec.msgpack.Decoder(Answer)
