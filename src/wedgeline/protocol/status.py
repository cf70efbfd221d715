"""What the registry reports about runs, wedges and nodes. Times are seconds; `*_time` fields are Unix times."""

import enum

import msgspec

from wedgeline.protocol.groups import GroupStatus
from wedgeline.protocol.placement import ReceiverState

ARCHIVE_LOSS_REASON = "released, and its archive file was later found damaged or absent"
DISCARDED_REASON = "discarded: no hit"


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
    detail: str  # The figures, the cause and the remedy. A command is between backticks.
    needs_action: bool = False  # A warning that does not end without a person.
    prevents_completion: bool = False
    run_name: str | None = None  # Set in the cluster's findings, for one that a run contributed.
    stage_name: str | None = None  # Set in a run's findings, for one that a stage contributed.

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
    last_frame: int  # Inclusive.
    reason: str
    is_pending: bool = False  # An open sender session may still save it, and has reported no failure.


class FailingWedge(msgspec.Struct, frozen=True):
    wedge_index: int
    failure_count: int
    reason: str
    retry_in_seconds: float
    is_processor_error: bool = True  # False if the last failure was a worker that disconnected or stopped renewing.
    expiry_count: int = 0  # The failures in its history that are expiries of a lease.


class WedgeState(enum.IntEnum):
    """One byte of a wedge map."""

    FILLING = 0
    READY = 1
    LEASED = 2
    DONE = 3
    FAILING = 4
    GAP = 5


class WedgeEvent(msgspec.Struct, frozen=True):
    kind: str  # granted, committed, released, failed, expired, disconnected or revoked.
    event_time: float
    token: int
    worker_id: str
    detail: str = ""


class RunStatus(msgspec.Struct, kw_only=True):
    name: str
    health: Health = Health.OK
    summary: str = ""
    findings: list[Finding] = []  # At least one, worst first. The first gives `health` and `summary`.
    processor: str | None  # None for a run that is only stored.
    fingerprint: str | None  # Pinned by the first accepted result.
    priority: int
    wedge_size: int
    creation_time: float
    is_finished: bool
    is_drained: bool  # Finished, no sender has frames to deliver, and every wedge of saved frames has its result.
    is_complete: bool  # Drained, with no gap that is not excluded, and every frame and result is known to be readable.
    is_packed: bool
    finish_reason: str | None
    frame_count: int | None  # None unless the run is finished. It is final unless `is_frame_count_uncertain`.
    expected_frame_count: int | None
    saved_frame_count: int
    saved_bytes: int
    missing_frame_count: int  # Frames in all gaps.
    pending_frame_count: int  # Frames in pending gaps.
    gap_count: int
    gaps: list[Gap]  # The first `gap_limit` of them.
    under_replicated_frame_count: int
    lost_frame_count: int
    lost_frames: list[Gap]  # Saved, but no reachable receiver holds a copy.
    under_replicated_object_count: int  # Results, attachments and packed records.
    lost_object_count: int
    watermark: int
    wedge_count: int
    completed_wedge_count: int
    completed_frame_count: int
    backlog_wedge_count: int  # Wedges whose frames are all saved and that have no result, leased ones included.
    leased_wedge_count: int
    failing_wedge_count: int
    failing_wedges: list[FailingWedge]  # At most 100.
    sender_count: int
    worker_count: int  # Slots that hold a lease, wait for one or back off, for this run's processor.
    counters: dict[str, int]
    ingest_frames_per_second: float
    ingest_bytes_per_second: float
    completed_wedges_per_second: float
    backlog_wedges_per_second: float  # The trend: positive when the backlog grows.
    mean_wedge_seconds: float | None
    needed_worker_count: int | None = None  # Slots for the present ingest rate of all runs with this processor.
    additional_worker_count: int = 0  # Slots to add, while the backlog grows or has no worker.
    busy_worker_count: int = 0  # Those of `worker_count` that hold a lease or back off, of any run.
    read_share: float | None = None  # Of the time of recent wedges, in which their processor waited for frames.
    backlog_trend: Trend = Trend.STEADY
    is_cost_measured: bool = False  # Enough wedges are done for their mean duration to be representative.
    is_at_capacity: bool = False  # Wedges queue, and the estimates cannot tell whether the workers suffice.
    oldest_lease: LeaseStatus | None = None
    idle_seconds: float = 0.0  # For which the backlog has had no lease.
    seconds_since_frame: float = 0.0  # This and the next count from a takeover at most, and are 0 once drained.
    seconds_since_result: float = 0.0
    newly_failing_wedge_count: int = 0  # Since the last result.
    recent_counters: dict[str, int] = {}  # Of the last 10 s that had results. Empty after a takeover, and once drained.
    recent_frame_count: int = 0  # Frames of those results.
    blocking_frames: list[Gap] = []  # The first few ranges of `blocking_frame_count`.
    overdue_frame_limit: int = 0  # A pending frame below this number has been overtaken for 3 s or more.
    overdue_frame_count: int = 0
    overdue_frames: list[Gap] = []  # The first few ranges.
    is_sender_blocked: bool = False  # A sender has had frames for 3 s, in which none was saved.
    is_sender_cut_off: bool = False  # Receivers hear from a sender, but the registry does not.
    is_losing_frames: bool = False  # Frames were given up in the last 10 s.
    is_partition_missing: bool = False  # Frames are overdue or missing whose sender has failed or has not started.
    lost_sender_count: int = 0  # Senders that ended without closing, and have no successor.
    silent_sender_count: int = 0  # Senders that are connected but have not reported for 10 s, as after SIGSTOP.
    has_partitions: bool = False  # Its latest senders each had a share of the frames.
    sealing_receivers: list[str] | None = None  # Set while an adoption is overdue: the receivers that are silent.
    unadopted_frame_count: int = 0  # Frames that this adoption waits for. They lack two readable copies.
    unadopted_frames: list[Gap] = []  # The first few ranges.
    are_copies_counted: bool = True  # False from a takeover until the counts of lost records are known.
    required_lost_frame_count: int = 0  # Lost frames that are not excluded.
    hung_record_count: int = 0  # Not lost or excluded, but every copy may be on a disk whose reads hang.
    is_recovering: bool = False  # The registry had an outage in the last 5 s, so the rates are not reliable.
    eta_seconds: float | None
    is_exported: bool  # Every saved frame is in a verified file, which a current master file lists.
    uncounted_record_count: int = 0  # Too new to be in the counts of copies; all records, just after a takeover.
    is_paused: bool = False
    is_finish_pending: bool = False  # `finish` was called, and takes effect when every sender has ended.
    pause_reason: str | None = None
    excluded_frame_count: int = 0
    non_hit_frame_count: int = 0  # The excluded frames that are not hits of the parent, or of the source run.
    excluded_frames: list[Gap] = []  # The first `gap_limit` ranges. It includes the optional gaps.
    blocking_frame_count: int = 0  # Frames in gaps that are neither pending nor excluded. Each blocks its wedge.
    late_frame_count: int = 0  # Excluded as gaps, and saved afterwards. Only a reprocessed run processes them.
    late_frames: list[Gap] = []  # The first `gap_limit` ranges.
    is_frame_count_uncertain: bool = False  # Nobody has declared `frame_count`, or a sender has contradicted it.
    is_frame_count_provisional: bool = False  # It is uncertain and not final: a further sender opens the run again.
    untaken_frame_count: int = 0  # Expected frames after the last one that a sender had. `stopped_early` removes them.
    excludable_frame_count: int = 0  # Those of `blocking_frame_count` that `exclude_gaps` would make optional.
    skipped_wedge_count: int = 0  # Wedges whose frames are all excluded. They get no result.
    lost_result_count: int = 0
    lost_result_wedges: list[int] = []  # The first `gap_limit` wedges whose accepted result has no reachable copy.
    is_archived: bool = False  # It and its stages are drained, and their archive files are current, results included.
    unreadable_directory: str | None = None  # Of an earlier archive. It holds the only copy of released frames.
    lacks_archived_objects: bool = False  # The archive has lost the only copy of a result or attachment.
    archived_frame_count: int = 0  # In a verified file of `wedgeline archive`.
    released_frame_count: int = 0  # No longer on the receivers. Each is archived or discarded.
    discarded_frame_count: int = 0  # Left out of the archive by `--keep hits`.
    omitted_non_hit_count: int = 0  # Discarded before their wedge was processed. They count in rates, but in no group.
    hit_frame_count: int = 0  # Marked by complete results.
    unverified_result_count: int = 0  # Results that are not known to account for every frame of their wedge.
    unmarked_wedge_count: int = 0  # Results that mark no frames or may be incomplete. They permit no discard.
    unreadable_wedge_count: int = 0  # Released wedges without a result, while no worker can read the archive.
    unreachable_wedge_count: int = 0  # Wedges that are not granted, because one of their frames is unreachable.
    group_by: str | None = None
    groups: dict[str, GroupStatus] = {}  # By name, over the accepted results. See groups.py.
    parent: str | None = None  # The name of the run of which this is a stage, while that run exists.
    owner: str | None = None  # The name of the oldest run over the same frames, if that is another. It finishes both.
    stages: list[str] = []  # The run names of its stages that exist.
    stage_statuses: list["RunStatus"] = []  # Their statuses. `findings`, `health` and `summary` cover them too.
    awaiting_parent_wedge_count: int = 0  # All frames are saved, but the parent has no result. Not in the backlog.


class ReceiverHealth(msgspec.Struct, frozen=True, kw_only=True):
    """What a receiver says about itself."""

    disk_ids: list[str]
    used_bytes: int
    free_bytes: int  # Available for frames: the result reserve is excluded.
    written_bytes: int  # This and the next three count from the start of the process.
    read_bytes: int
    repaired_bytes: int
    corrupt_record_count: int
    connection_count: int
    problem: str | None  # Why it refuses frames, or which directory has failed.
    disk_read_bytes: int = 0  # Read from disk to serve `read_bytes`.
    accepts_frames: bool = True
    is_full: bool = False  # It has a writable directory, but no space for the frames that it was offered last.
    quarantined_record_count: int = 0  # Copies that are out of the inventory until a read verifies them.
    # The part of `used_bytes` that belongs to each earlier registry, by its id, until `cluster purge` has freed it.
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
    remaining_record_count: int  # While draining: its records that lack two copies on receivers that stay.
    unreadable_frame_count: int = 0  # Those that are unreported frames, and have no readable copy.
    has_unexamined_disk: bool = False  # A disk that has been absent since a reset may hold earlier records.


class ArchiveStatus(msgspec.Struct, kw_only=True):
    directory: str
    keeps_only_hits: bool
    releases_frames: bool
    slot_count: int
    backlog_frame_count: int  # Frames that could be archived now.
    unarchived_run_count: int = 0  # Runs that have frames, and whose `is_archived` is false.
    deleted_run_job_count: int = 0  # Jobs that are still leased, and can create files, although their run is deleted.
    stalled_seconds: float  # Since a job last succeeded, or an archiver found no work.
    error: str | None  # The latest of a job that still fails.
    is_release_due: bool  # A receiver is so full that an archiver with `--release` removes frames.
    is_freeing_space: bool = False  # Releases keep up with ingest, so the receivers do not fill.
    release_obstacle: str | None = None  # Why there is nothing to release, although the receivers are filling.


class ClusterStatus(msgspec.Struct, kw_only=True):
    health: Health = Health.OK
    summary: str = ""
    findings: list[Finding] = []  # As in `RunStatus`, with those of the runs.
    registry_id: str
    coordinator: str
    epoch: int
    registry_nodes: dict[str, bool]  # Whether each node's etcd member answers.
    relayed_client_count: int = 0  # Clients that reach the active coordinator only through a standby.
    silent_standbys: list[str] = []
    corrupt_registry_nodes: dict[str, str] = {}  # What is wrong with the database of each such node's etcd member.
    unconfirmed_nodes: list[str] = []  # Not heard from since a recent outage of the registry; they may be up.
    etcd_size_bytes: int
    receivers: list[ReceiverStatus]
    worker_count: int
    run_count: int
    runs: list[RunStatus]  # Runs that are not drained or that have a problem, and the newest few. At most 10 gaps each.
    free_frame_bytes: int  # Frame bytes that still fit, at two copies each.
    writable_domain_count: int = 0  # Failure domains that accept frames, or that would if they had space.
    fill_bytes_per_second: float | None = None  # Ingest less releases. None until it is measured.
    seconds_until_full: float | None
    under_replicated_record_count: int
    lost_record_count: int
    repair_bytes: int  # Estimate of the space that repair needs.
    repair_shortfall_bytes: int = 0  # Estimate of the space that repair and drains lack, besides that for new frames.
    repair_eta_seconds: float | None
    problems: list[str]  # Each needs a person, and says what to do. Empty on a healthy cluster.
    uncounted_record_count: int = 0  # As in `RunStatus`.
    archive: ArchiveStatus | None = None
