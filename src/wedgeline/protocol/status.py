"""What the registry reports about runs, wedges and nodes. Times are seconds; `*_time` fields are Unix times."""

import enum

import msgspec

from wedgeline.protocol.groups import GroupBy, GroupStatus
from wedgeline.protocol.placement import ReceiverState

ARCHIVE_LOSS_REASON = "released, and its archive file was later found damaged or absent"
DISCARDED_REASON = "discarded: no hit"
UNREPORTED_REASON = "no sender saved it"
# A JUNGFRAU's gateway has stored the frames of these gaps in another run.
UNCONVERTED_GAP_REASON = "the calibration does not fit the frame, so it is stored raw in the run with -unconverted"
CONVERTED_GAP_REASON = "the frame has no unconverted piece; see the run without -unconverted"
# The finish reason of a JUNGFRAU's run can contain this text, which the indexes of the ports follow.
UNVERIFIED_EXPOSURE_REASON = "the last frames were either lost or shifted to lower numbers on the ports"


class Health(enum.StrEnum):
    OK = "ok"
    WARNING = "warning"
    CRITICAL = "critical"


class Trend(enum.StrEnum):
    STEADY = "steady"
    GROWING = "growing"
    SHRINKING = "shrinking"


class Finding(msgspec.Struct, frozen=True):
    """One statement of the health model."""

    health: Health
    title: str
    detail: str  # The detail states the figures, the cause and the remedy. A command is between backticks.
    needs_action: bool = False  # This flag marks a warning that does not end without an operator's action.
    prevents_completion: bool = False
    run_name: str | None = None  # In the cluster's findings, this names the run that contributed the finding, if any.
    stage_name: str | None = None  # In a run's findings, this names the stage that contributed the finding, if any.

    @property
    def is_problem(self) -> bool:
        return self.needs_action or self.health == Health.CRITICAL

    @property
    def summary(self) -> str:
        return f"{self.title}: {self.detail}"


class LeaseStatus(msgspec.Struct, frozen=True):
    wedge_index: int
    worker_id: str
    age_seconds: float


class Gap(msgspec.Struct, frozen=True, gc=False):
    first_frame: int
    last_frame: int  # The gap includes this frame.
    reason: str
    is_pending: bool = False  # An open sender session may still save it, and has reported no failure.


class RunListName(enum.StrEnum):
    """The lists of a `RunStatus` that can be longer than one reply."""

    GAPS = "gaps"
    LOST_FRAMES = "lost_frames"
    EXCLUDED_FRAMES = "excluded_frames"
    LATE_FRAMES = "late_frames"
    LOST_RESULT_WEDGES = "lost_result_wedges"


class FailingWedge(msgspec.Struct, frozen=True):
    wedge_index: int
    failure_count: int
    reason: str
    retry_in_seconds: float
    # This is False if the last failure was a worker that disconnected or stopped renewing.
    is_processor_error: bool = True
    expiry_count: int = 0  # This counts the failures in the wedge's history that are expiries of a lease.


class WedgeState(enum.IntEnum):
    """One byte of a wedge map."""

    FILLING = 0
    READY = 1
    LEASED = 2
    DONE = 3
    FAILING = 4
    GAP = 5


class WedgeEvent(msgspec.Struct, frozen=True):
    kind: str  # The kind is granted, committed, released, failed, expired, disconnected or revoked.
    event_time: float
    token: int
    worker_id: str
    detail: str = ""


class RunStatus(msgspec.Struct, kw_only=True):
    """The state of one run, by topic. The fields are flat, because each name is public, also in JSON."""

    # --- Identity and settings ---
    name: str
    processor: str | None  # The processor is None for a run that is only stored.
    fingerprint: str | None  # The first accepted result pins the fingerprint.
    code_difference: str | None = None  # This names the packages and programs in which the run's results differ.
    priority: int
    labels: dict[str, str] = {}  # These include the labels that the run inherits from its parent or its source.
    label_version: int = 0  # It rises with each change of `labels`.
    wedge_size: int
    creation_time: float
    is_paused: bool = False
    pause_reason: str | None = None

    # --- Health ---
    health: Health = Health.OK
    summary: str = ""
    # There is at least one finding, and the worst is first. The first gives `health` and `summary`.
    findings: list[Finding] = []
    is_recovering: bool = False  # The registry had an outage in the last 5 s, so the rates are not reliable.

    # --- The finish ---
    is_finished: bool
    # A drained run is finished, no sender has frames to deliver, and every wedge of saved frames has its result.
    is_drained: bool
    # A complete run is drained, has no gap that is not excluded, and every frame and result is known to be readable.
    is_complete: bool
    is_finish_pending: bool = False  # `finish` was called, and takes effect when every sender has ended.
    finish_reason: str | None
    # The count is None unless the run is finished. It is final unless `is_frame_count_uncertain`.
    frame_count: int | None
    expected_frame_count: int | None
    is_frame_count_uncertain: bool = False  # Nobody has declared `frame_count`, or a sender has contradicted it.
    # The frame count is uncertain and not final: a further sender opens the run again.
    is_frame_count_provisional: bool = False
    # This counts the expected frames after the last one that a sender had. `stopped_early` removes them.
    untaken_frame_count: int = 0
    # While an adoption is overdue, this names the receivers that have not answered or lack a disk. Otherwise it is
    # None.
    sealing_receivers: list[str] | None = None
    unadopted_frame_count: int = 0  # The overdue adoption waits for this many frames, which lack two readable copies.
    unadopted_frames: list[Gap] = []  # These are the first few ranges of the frames in `unadopted_frame_count`.

    # --- Frames and gaps ---
    saved_frame_count: int
    saved_bytes: int
    missing_frame_count: int  # This counts the frames in all gaps.
    pending_frame_count: int  # This counts the frames in pending gaps.
    gap_count: int
    gaps: list[Gap]  # Only the first `gap_limit` gaps are listed.
    truncated_lists: list[RunListName] = []  # These lists of this status omit entries. All the others are whole.
    # This counts the frames in gaps that are neither pending nor excluded. Each blocks its wedge.
    blocking_frame_count: int = 0
    blocking_frames: list[Gap] = []  # These are the first few ranges of the frames in `blocking_frame_count`.
    overdue_frame_limit: int = 0  # A pending frame below this number has been overtaken for 3 s or more.
    overdue_frame_count: int = 0
    overdue_frames: list[Gap] = []  # These are the first few ranges of the frames in `overdue_frame_count`.

    # --- Exclusions ---
    excluded_frame_count: int = 0
    # This counts the excluded frames that are not hits of the parent, or of the source run.
    non_hit_frame_count: int = 0
    has_selected_frames: bool = False  # The run gets only the hits of another run, so it has no hit rate.
    excluded_frames: list[Gap] = []  # Only the first `gap_limit` ranges are listed. They include the optional gaps.
    # This counts the frames of `blocking_frame_count` that `exclude_gaps` would make optional.
    excludable_frame_count: int = 0
    # This counts the frames that were excluded as gaps, and saved afterwards. Only a reprocessed run processes them.
    late_frame_count: int = 0
    late_frames: list[Gap] = []  # Only the first `gap_limit` ranges are listed.
    skipped_wedge_count: int = 0  # This counts the wedges whose frames are all excluded. They get no result.

    # --- Senders ---
    sender_count: int
    ingest_frames_per_second: float
    ingest_bytes_per_second: float
    # This and `seconds_since_result` count from a takeover at most, and are 0 once the run is drained.
    seconds_since_frame: float = 0.0
    is_sender_blocked: bool = False  # A sender has had frames for 3 s, in which none was saved.
    is_sender_cut_off: bool = False  # Receivers hear from a sender, but the registry does not.
    is_losing_frames: bool = False  # Frames were given up in the last 10 s.
    has_partitions: bool = False  # The newest sender session of the run has only a share of the frames.
    is_partition_missing: bool = False  # Frames are overdue or missing whose sender has failed or has not started.
    lost_sender_count: int = 0  # This counts the senders that ended without closing, and have no successor.
    # This counts the senders that are connected but have not reported for 10 s, as after SIGSTOP.
    silent_sender_count: int = 0

    # --- Facts that a gateway has recorded ---
    has_unordered_frames: bool = False  # A gateway must pause the run if the ids of its series repeat.
    series_dates: list[str] = []  # A gateway has recorded these. `control.RecordSeriesFacts` describes them.
    incomplete_frame_count: int = 0  # A gateway has stored these frames with masked rows in place of lost ones.
    # These frames of a gateway's run were never saved, and `on_gap` has excluded them without anybody's decision.
    gateway_lost_frame_count: int = 0
    recent_incomplete_share: float = 0.0  # This share of the frames of the last 10 s lacks rows.
    # This many readers of the gateway were behind the detector, or did not answer, in the last 10 s of an open run.
    overloaded_reader_count: int = 0
    # The first and the last `frameNumber` that a JUNGFRAU's stream lacked directly before this acquisition.
    skipped_frame_numbers: tuple[int, int] | None = None
    geometry_error: str | None = None  # This says why a gateway has created the run without its `--geometry`.
    attachment_error: str | None = None  # This names the `--attach` files that a gateway could not read for the run.
    # This says why a gateway has given the run no processor, until another run has its frames.
    unprocessed_reason: str | None = None
    settings_error: str | None = None  # This says which settings of `PUT /next-run` may have been meant for the run.
    # These ranges have the first and the last `series_id` of series that precede this one, and have no run.
    lost_series_ids: list[tuple[int, int]] = []
    # A gateway has ended the run before its armed count, and nobody has confirmed that the detector stopped there.
    is_short_of_armed_count: bool = False

    # --- Copies and losses ---
    are_copies_counted: bool = True  # This is False after a takeover or a loss, until the copies are counted again.
    # This counts the records that are too new to be in the counts of copies. Just after a takeover, it covers all
    # records.
    uncounted_record_count: int = 0
    under_replicated_frame_count: int
    under_replicated_object_count: int  # Objects are results, attachments, descriptors and packed records.
    lost_frame_count: int
    # These frames were saved, but neither a reachable receiver nor the archive holds a copy.
    lost_frames: list[Gap]
    required_lost_frame_count: int = 0  # This counts the lost frames that are not excluded.
    lost_object_count: int
    lost_result_count: int = 0
    # These are the first `gap_limit` wedges whose accepted result has no reachable copy.
    lost_result_wedges: list[int] = []
    # This counts the records that are neither lost nor excluded, but whose every copy may be on a disk whose reads
    # hang.
    hung_record_count: int = 0
    is_packed: bool

    # --- Wedges ---
    watermark: int
    wedge_count: int
    completed_wedge_count: int
    completed_frame_count: int
    # This counts the wedges whose frames are all saved and that have no result, leased ones included.
    backlog_wedge_count: int
    leased_wedge_count: int
    oldest_lease: LeaseStatus | None = None
    failing_wedge_count: int
    failing_wedges: list[FailingWedge]  # At most 100 wedges are listed.
    newly_failing_wedge_count: int = 0  # `failing_wedge_count` has grown by this much since the last result.
    # This counts the released wedges without a result, while no worker can read the archive.
    unreadable_wedge_count: int = 0
    # This counts the wedges that are not granted, because one of their frames is unreachable.
    unreachable_wedge_count: int = 0

    # --- Results ---
    counters: dict[str, int]
    # These counters cover the last 10 s that had results. They are empty after a takeover, and once the run is drained.
    recent_counters: dict[str, int] = {}
    recent_frame_count: int = 0  # This counts the frames of the results that `recent_counters` covers.
    hit_frame_count: int = 0  # This counts the frames that complete results mark as hits.
    # This counts the results that are not known to account for every frame of their wedge.
    unverified_result_count: int = 0
    # This counts the results that mark no frames or may be incomplete. They permit no discard.
    unmarked_wedge_count: int = 0
    # This counts the other results that permit no discard, because their processor did not declare its frames.
    undeclared_wedge_count: int = 0

    # --- Workers and their rates ---
    worker_count: int  # This counts the slots of this run's processor that hold a lease, wait for one or back off.
    busy_worker_count: int = 0  # This counts the slots of `worker_count` that hold a lease or back off, in any run.
    # The present ingest rate of all runs with this processor needs this many slots.
    needed_worker_count: int | None = None
    additional_worker_count: int = 0  # This many slots should be added while the backlog grows or has no worker.
    completed_wedges_per_second: float
    backlog_wedges_per_second: float  # This rate is positive when the backlog grows.
    backlog_trend: Trend = Trend.STEADY
    mean_wedge_seconds: float | None
    read_share: float | None = None  # The processor waited for frames during this share of the time of recent wedges.
    is_cost_measured: bool = False  # Enough wedges are done for their mean duration to be representative.
    is_at_capacity: bool = False  # Wedges queue, and the estimates cannot tell whether the workers suffice.
    idle_seconds: float = 0.0  # The backlog has had no lease for this long.
    seconds_since_result: float = 0.0
    eta_seconds: float | None

    # --- Exports and the archive ---
    is_exported: bool  # Every saved frame is in a verified file, which a current master file lists.
    # The run and its stages are drained, and their archive files are current, results included.
    is_archived: bool = False
    archived_frame_count: int = 0  # This counts the frames that are in a verified file of `wedgeline archive`.
    # This counts the frames that are no longer on the receivers. Each is archived or discarded.
    released_frame_count: int = 0
    discarded_frame_count: int = 0  # This counts the frames that `--keep hits` has left out of the archive.
    # This counts the frames that were discarded before their wedge was processed. They count in rates, but in no group.
    omitted_non_hit_count: int = 0
    # The scrub cannot read this directory of an earlier archive, which holds the only copy of released frames.
    unreadable_directory: str | None = None
    lacks_archived_objects: bool = False  # The archive has lost the only copy of a result or attachment.

    # --- Groups ---
    group_by: GroupBy = None
    groups: dict[str, GroupStatus] = {}  # This maps a group name to its sums over the accepted results. See groups.py.
    added_metadata_keys: list[str] = []  # `add_frame_metadata` has stored a value for each of these keys.
    metadata_chunk_count: int = 0  # This count grows whenever `add_frame_metadata` stores a new value.
    # The added metadata is still being joined with the results. Until then, frames count as having no value.
    are_groups_lagging: bool = False
    group_problem: str | None = None  # This says why that join cannot continue.

    # --- Related runs ---
    parent: str | None = None  # If this run is a stage, this is the name of its parent, while the parent exists.
    # This names the oldest run over the same frames, if that is another run. A finish of that run finishes both.
    owner: str | None = None
    stages: list[str] = []  # These are the run names of the existing stages of this run.
    # These are the statuses of `stages`. `findings`, `health` and `summary` cover them too.
    stage_statuses: list["RunStatus"] = []
    # This counts the wedges whose frames are all saved, but for which the parent has no result. They are not in the
    # backlog.
    awaiting_parent_wedge_count: int = 0


class RunRow(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The part of a `RunStatus` that `wedgeline run list` prints."""

    run_id: int
    name: str
    creation_time: float
    title: str  # This is the title of the first finding.
    saved_frame_count: int
    blocking_frame_count: int
    saved_bytes: int
    completed_wedge_count: int
    unskipped_wedge_count: int
    is_exported: bool
    priority: int
    processor: str | None
    is_archived: bool
    labels: dict[str, str] = {}

    @classmethod
    def create(cls, run_id: int, status: RunStatus) -> "RunRow":
        return cls(
            run_id,
            status.name,
            status.creation_time,
            status.findings[0].title,
            status.saved_frame_count,
            status.blocking_frame_count,
            status.saved_bytes,
            status.completed_wedge_count,
            status.wedge_count - status.skipped_wedge_count,
            status.is_exported,
            status.priority,
            status.processor,
            status.is_archived,
            status.labels,
        )


class ReceiverHealth(msgspec.Struct, frozen=True, kw_only=True):
    """What a receiver says about itself."""

    disk_ids: list[str]
    used_bytes: int
    free_bytes: int  # These bytes are available for frames. They exclude the reserve for results.
    written_bytes: int  # `written_bytes` and the next three fields count from the start of the process.
    read_bytes: int
    repaired_bytes: int
    corrupt_record_count: int
    connection_count: int
    problem: str | None  # The problem says why the receiver refuses frames, or which directory has failed.
    disk_read_bytes: int = 0  # The receiver has read this many bytes from disk to serve `read_bytes`.
    accepts_frames: bool = True
    # The receiver has a writable directory, but no space for the frames that it was offered last.
    is_full: bool = False
    # This counts the copies that are out of the inventory until a read verifies them.
    quarantined_record_count: int = 0
    # This maps the id of each earlier registry to its part of `used_bytes`, until `cluster purge` has freed that part.
    earlier_registry_bytes: dict[str, int] = {}


class ReceiverStatus(msgspec.Struct, kw_only=True):
    name: str
    host: str
    port: int
    failure_domain: str
    state: ReceiverState
    is_up: bool
    health: ReceiverHealth | None
    write_bytes_per_second: float
    # During a drain, this counts the receiver's records that lack two copies on receivers that stay.
    remaining_record_count: int
    # This counts the remaining records that are unreported frames, and have no readable copy.
    unreadable_frame_count: int = 0
    has_unexamined_disk: bool = False  # A disk that has been absent since a reset may hold earlier records.


class ArchiveStatus(msgspec.Struct, kw_only=True):
    directory: str
    keeps_only_hits: bool
    releases_frames: bool
    slot_count: int
    backlog_frame_count: int  # This counts the frames that could be archived now.
    unarchived_run_count: int = 0  # This counts the runs that have frames, and whose `is_archived` is false.
    # This counts the jobs that are still leased, and can create files, although their run is deleted.
    deleted_run_job_count: int = 0
    # This time has passed since a job last succeeded or an archiver found no work, or since the start of the oldest
    # stalled job if that is earlier.
    stalled_seconds: float
    # This is the marker conflict if there is one, or else the latest error of a job that still fails.
    error: str | None
    is_release_due: bool  # A receiver is so full that an archiver with `--release` removes frames.
    is_freeing_space: bool = False  # Releases keep up with ingest, so the receivers do not fill.
    # This text says why there is nothing to release, although the receivers are filling.
    release_obstacle: str | None = None
    unconfirmed_mount: str | None = None  # This text says why the archive may be in an empty mount point.


class ClusterStatus(msgspec.Struct, kw_only=True):
    health: Health = Health.OK
    summary: str = ""
    findings: list[Finding] = []  # The findings are ordered like `RunStatus.findings`, and include those of the runs.
    registry_id: str
    coordinator: str
    epoch: int
    registry_nodes: dict[str, bool]  # This maps each node name to whether its etcd member answers.
    relayed_client_count: int = 0  # This counts the clients that reach the active coordinator only through a standby.
    silent_standbys: list[str] = []
    # This maps a node name to what is wrong with the database of its etcd member.
    corrupt_registry_nodes: dict[str, str] = {}
    # These nodes have not answered since a recent outage of the registry, but may be up.
    unconfirmed_nodes: list[str] = []
    etcd_size_bytes: int
    receivers: list[ReceiverStatus]
    worker_count: int
    run_count: int
    # The list holds the runs that are not drained or that have a problem, and the newest few. Each has at most 10 gaps.
    runs: list[RunStatus]
    free_frame_bytes: int  # This many bytes of frames still fit, at two copies each.
    # This counts the failure domains that accept frames, or that would if they had space.
    writable_domain_count: int = 0
    # This is the ingest rate less the release rate. It is None until it is measured.
    fill_bytes_per_second: float | None = None
    seconds_until_full: float | None
    under_replicated_record_count: int
    lost_record_count: int
    # This counts the frames that are not released, and of which only the archive has a reachable copy.
    archive_only_frame_count: int = 0
    repair_bytes: int  # Repair needs about this much space.
    repair_shortfall_bytes: int = 0  # Repair and drains lack about this much space, besides the space for new frames.
    repair_eta_seconds: float | None
    problems: list[str]  # Each problem needs an operator, and says what to do. A healthy cluster has none.
    uncounted_record_count: int = 0  # This counts the records that are too new to be in the counts of copies.
    are_copies_counted: bool = True  # This is False while the counts of copies may lack a loss, or are over 5 s old.
    archive: ArchiveStatus | None = None


def has_known_hit(hit_frame_count: int, counters: dict[str, int]) -> bool:
    """Return whether a run's results mark a hit, and its counter `hits` does not contradict that.

    A processor may put frames in `hit_frames` only to have them kept, as `peakfinder` did in 0.4.1.
    """
    return hit_frame_count > 0 and counters.get("hits") != 0
