"""Grants jobs to archivers, oldest run first.

A *wedge job* brings one wedge file up to date and verifies it. A *run job* writes a run's other files.

Rules:
- An archiver holds at most one lease. A commit with any other token is refused, so a release never rests on a
  verification from before a pause.
- Leases are not persisted. After a takeover the job is granted again, and finds its file up to date.
- Space is needed while any receiver is more than `RELEASE_THRESHOLD` full. A wedge job that is granted then to an
  archiver with `may_release` ends in a release, so a file that was archived earlier is verified again first.
- Nothing is released while the archive takes no writes: `STOPPED_WEDGE_COUNT` new wedges have failed since the last
  write. One wedge that always fails does not stop the releases, which would soon stop ingest.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import decode_bitmap
from wedgeline.protocol.status import DISCARDED_REASON, ArchiveStatus
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.exports.recording import ExportRecorder
from wedgeline.registry.exports.retention import Retention, WedgePlan
from wedgeline.registry.packed_parts import PartMissError
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.catalog import Catalog
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.runs.run import Run
from wedgeline.registry.runs.scheduler import compute_backoff
from wedgeline.registry.state import State

RELEASE_THRESHOLD = 0.5  # The other half takes the copies of a lost receiver, and the frames of an archive outage.
LAG_THRESHOLD = 0.75  # Above this share of a receiver's space, releases are not keeping up.
STOPPED_WEDGE_COUNT = 2
PLANNING_INTERVAL = 0.1
RUN_JOB_INTERVAL = 10.0  # While a run changes, and at least `RUN_JOB_PAUSE_FACTOR` times what its last job took.
RUN_JOB_PAUSE_FACTOR = 10
MAX_BACKOFF = 8.0
FAILURE_RETENTION_SECONDS = 10.0  # How long past its backoff a job that was not tried again counts as failing.


class JobKey(NamedTuple):
    run_id: int
    wedge_index: int | None  # None for a run job.


class JobFailure(NamedTuple):
    failure_count: int
    retry_time: float
    error: str | None  # None if the job succeeded, but had to skip lost records.


@dataclass
class ArchiveLease:
    key: JobKey
    token: int
    start_time: float
    frames: BitMap = field(default_factory=BitMap)  # Of the wedge, saved and not released at the grant.
    non_hits: BitMap = field(default_factory=BitMap)
    has_new_frames: bool = False
    ends_in_release: bool = False
    run_version: list[int] | None = None  # For a run job. None once a wedge file has changed since the grant.


@dataclass
class Archiver:
    may_release: bool
    deadline: float
    lease: ArchiveLease | None = None


class ArchiveScheduler:
    def __init__(self, state: State, recorder: ExportRecorder, catalog: Catalog, excluder: Excluder) -> None:
        self._state = state
        self._recorder = recorder
        self._catalog = catalog
        self._excluder = excluder
        self._retention = Retention(state)
        self._archivers: dict[str, Archiver] = {}  # By client id.
        self._plans: dict[int, WedgePlan] = {}  # By frame set id.
        self._outdated_run_ids: set[int] = set()
        self._run_job_times: dict[int, float] = {}  # The earliest start of the next one, by run id.
        self._failures: dict[JobKey, JobFailure] = {}
        self._unwritten_keys: set[JobKey] = set()  # Jobs with new frames that first failed after the last write.
        self._next_planning_time = 0.0
        self._progress_time = state.clock.service

    # Settings

    def open_archive(self, _: PendingCall, request: control.OpenArchive) -> control.Reply:
        state, archive = self._state, self._state.copies.archive
        is_same_directory = archive is not None and archive.directory.path == request.directory.path
        if archive is None or not is_same_directory or archive.keeps_only_hits != request.keeps_only_hits:
            self._require_no_archiver()
            archive_id = archive.archive_id if archive and is_same_directory else state.allocate_id()
            for frame_set in state.frame_sets.values():
                self._retention.cancel_discards(frame_set)
            archive = schema.ArchiveRecord(archive_id, request.directory, request.keeps_only_hits)
            state.changed_run_ids.update(state.runs)
            self._failures.clear()
        archive.releases_frames = request.may_release or any(other.may_release for other in self._archivers.values())
        state.copies.archive = archive
        state.batches.put_record(archive)
        if not self._archivers:
            self._progress_time = state.clock.service
        return control.ArchiveSettings(archive.archive_id, archive.keeps_only_hits, request.may_release)

    def forget_archive(self, _: PendingCall, request: control.ForgetArchive) -> control.Reply:
        if archive := self._state.copies.archive:
            if archive.directory.path != request.directory.path:
                raise InvalidRequestError(f"the archive is {archive.directory.format_path()}; name that directory")
            self._require_no_archiver()
            self._state.batches.delete_key(archive.key)
            self._state.copies.archive = None
        return control.Done()

    def _require_no_archiver(self) -> None:
        self.expire_archivers()
        if self._archivers and (archive := self._state.copies.archive):
            raise PreconditionError(
                f"archivers are running with the directory {archive.directory.format_path()} and "
                f"--keep {'hits' if archive.keeps_only_hits else 'all'}; stop them first"
            )

    def create_run(self, call: PendingCall, request: control.CreateRun) -> control.Reply:
        """A run over existing frames judges the discarded ones again, and excludes those that no longer exist."""
        state = self._state
        source = None if request.source_run_id is None else state.runs.get(request.source_run_id)
        if source is None or request.run_id in state.runs:
            return self._catalog.create_run(call, request)
        self._retention.cancel_discards(source.frame_set)  # First, so that it is durable whenever the run is.
        state.changed_run_ids.add(source.run_id)
        for lease in self._list_leases():
            if lease.key.run_id in source.frame_set.run_ids:
                lease.non_hits.clear()
        reply = self._catalog.create_run(call, request)
        discarded_frames = state.copies.get_frame_copies(source.info.frame_set_id).discarded.numbers
        if run := state.runs.get(request.run_id):
            with contextlib.suppress(InvalidRequestError):  # Past the size limit, reads name the discarded frames.
                self._excluder.add_exclusion(run, discarded_frames, DISCARDED_REASON)
        return reply

    # Grants

    def claim_job(self, call: PendingCall, request: control.ClaimArchiveJob) -> control.Reply | Topic:
        archive, settings, clock = self._state.copies.archive, request.settings, self._state.clock
        if not archive or (archive.archive_id, archive.keeps_only_hits) != (
            settings.archive_id,
            settings.keeps_only_hits,
        ):
            raise PreconditionError("another `wedgeline archive` command has changed the directory or --keep")
        archiver = Archiver(settings.may_release, clock.service + ARCHIVE_LEASE_DURATION)
        self._archivers[call.client_id] = archiver
        self._update_plans(archive)
        needs_release = settings.may_release and self._compute_fullest_share() > RELEASE_THRESHOLD
        leased_keys = {lease.key for lease in self._list_leases()}
        for key in self._iter_jobs(needs_release and not self._has_stopped()):
            if key in leased_keys or (key in self._failures and self._failures[key].retry_time > clock.service):
                continue
            run, lease = self._state.runs[key.run_id], ArchiveLease(key, self._state.allocate_id(), clock.service)
            job: control.RunJob | control.WedgeJob
            try:
                if key.wedge_index is None:
                    job = self._prepare_run_job(archive, run, lease)
                else:
                    lease.ends_in_release = needs_release
                    job = self._prepare_wedge_job(archive, run, key.wedge_index, lease)
            except PartMissError:
                break  # The results of this run are packed, and are being read.
            archiver.lease = lease
            return job
        if not leased_keys and not self._get_error():
            self._progress_time = clock.service
        return (
            Topic(TopicKind.ARCHIVE, int(settings.may_release)) if clock.monotonic < call.deadline else control.Done()
        )

    def _update_plans(self, archive: schema.ArchiveRecord) -> None:
        state = self._state
        if state.clock.monotonic < self._next_planning_time:
            return
        self._next_planning_time = state.clock.monotonic + PLANNING_INTERVAL
        frame_set_ids = {state.runs[run_id].info.frame_set_id for run_id in state.changed_run_ids & state.runs.keys()}
        state.changed_run_ids.clear()
        for frame_set_id, plan in list(self._plans.items()):
            if plan.is_volatile or plan.run.run_id not in state.runs or frame_set_id in frame_set_ids:
                del self._plans[frame_set_id]
                frame_set_ids.add(frame_set_id)
        for frame_set in filter(None, map(state.frame_sets.get, sorted(frame_set_ids))):
            plan = self._retention.plan_wedges(frame_set, archive)
            if plan.is_volatile or plan.releasable_wedges:
                self._plans[frame_set.frame_set_id] = plan
            self._outdated_run_ids.update(frame_set.run_ids)
        for run_id in list(self._outdated_run_ids):
            run, record = state.runs.get(run_id), state.copies.archived_runs.get(run_id)
            if run is None or (record and record.version == self._get_run_version(archive, run)):
                self._outdated_run_ids.remove(run_id)
        self._run_job_times = {key: time for key, time in self._run_job_times.items() if time > state.clock.service}

    def _get_run_version(self, archive: schema.ArchiveRecord, run: Run) -> list[int]:
        """Return a value that changes whenever the files of a run job would, except through a wedge file."""
        frame_set = run.frame_set
        discarded_frames = self._state.copies.get_frame_copies(frame_set.frame_set_id).discarded.numbers
        counts = map(len, (frame_set.saved, run.completed, run.excluded, discarded_frames))
        return [archive.archive_id, int(frame_set.is_closed), frame_set.extent, *counts]

    def _iter_jobs(self, needs_release: bool) -> Iterator[JobKey]:
        runs = self._state.runs
        for run in filter(None, map(runs.get, sorted(self._outdated_run_ids))):
            plan = self._plans.get(run.info.frame_set_id)
            if run.run_id not in self._run_job_times or (run.is_drained and not (plan and plan.unarchived_wedges)):
                yield JobKey(run.run_id, None)
        for _, plan in sorted(self._plans.items()):
            if plan.run.run_id in runs:
                indexes = plan.unarchived_wedges | plan.releasable_wedges if needs_release else plan.unarchived_wedges
                yield from (JobKey(plan.run.run_id, index) for index in indexes)

    def _prepare_wedge_job(
        self, archive: schema.ArchiveRecord, run: Run, wedge_index: int, lease: ArchiveLease
    ) -> control.WedgeJob:
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        numbers = run.get_wedge_numbers(wedge_index)
        lease.frames = (numbers & frame_set.saved) - copies.released.numbers
        new_frames = lease.frames - copies.discarded.numbers - copies.find_archived_frames(archive.archive_id)
        lease.has_new_frames = bool(new_frames)
        if archive.keeps_only_hits:
            with contextlib.suppress(UnavailableError):  # Without its results, the whole wedge is kept.
                lease.non_hits = self._retention.find_non_hits(frame_set, new_frames)
        needed_frames = lease.frames - copies.discarded.numbers - lease.non_hits
        return control.WedgeJob(
            lease.token, run.run_id, wedge_index, len(numbers), bitmaps.serialize_bitmap(needed_frames)
        )

    def _prepare_run_job(self, archive: schema.ArchiveRecord, run: Run, lease: ArchiveLease) -> control.RunJob:
        lease.run_version = self._get_run_version(archive, run)
        locations = [
            record.location
            for record in self._state.copies.get_frame_copies(run.info.frame_set_id).directories.values()
            if record.archive_id == archive.archive_id and record.run_id != run.run_id
        ]
        return control.RunJob(lease.token, run.run_id, locations)

    # Leases

    def _list_leases(self) -> list[ArchiveLease]:
        return [archiver.lease for archiver in self._archivers.values() if archiver.lease]

    def _get_lease(self, call: PendingCall, token: int) -> tuple[Archiver, ArchiveLease]:
        archiver = self._archivers.get(call.client_id)
        if archiver is None or archiver.lease is None or archiver.lease.token != token:
            raise StaleTokenError(f"token {token} of an archive job is stale: it has no open lease")
        archiver.deadline = self._state.clock.service + ARCHIVE_LEASE_DURATION
        return archiver, archiver.lease

    def renew_job(self, call: PendingCall, request: control.RenewArchiveJob) -> control.Reply:
        self._get_lease(call, request.token)
        return control.Done()

    def fail_job(self, call: PendingCall, request: control.FailArchiveJob) -> control.Reply:
        archiver, lease = self._get_lease(call, request.token)
        archiver.lease = None
        if lease.has_new_frames and lease.key not in self._failures:
            self._unwritten_keys.add(lease.key)
        self._record_failure(lease.key, request.error)
        return control.Done()

    def commit_job(self, call: PendingCall, request: control.CommitArchiveJob) -> control.Reply:
        state, verified_frames = self._state, decode_bitmap(request.frames)
        archiver, lease = self._get_lease(call, request.token)
        run, now = state.get_run(lease.key.run_id), state.clock.service
        assert state.copies.archive is not None  # It changes only while there is no archiver.
        archiver.lease = None
        if request.has_written_wedge:
            self._unwritten_keys.clear()
            self._invalidate_run_files(run.frame_set.run_ids)
        wedge_index = lease.key.wedge_index
        numbers = BitMap() if wedge_index is None else run.get_wedge_numbers(wedge_index)
        self._recorder.record_frames(
            run.run_id, request.directory, verified_frames & numbers, numbers, state.copies.archive.archive_id
        )
        if wedge_index is None:
            pause = max(RUN_JOB_INTERVAL, RUN_JOB_PAUSE_FACTOR * (now - lease.start_time))
            self._run_job_times[run.run_id] = now + pause
            if lease.run_version and request.is_complete:
                record = state.copies.archived_runs[run.run_id] = schema.ArchivedRunRecord(
                    run.run_id, lease.run_version
                )
                state.batches.put_record(record)
        else:
            self._finish_wedge_job(run, lease, verified_frames)
        if request.is_complete:
            self._failures.pop(lease.key, None)
        else:
            self._record_failure(lease.key, None)
        self._progress_time = now
        self._remove_from_plan(run, wedge_index)
        return control.Done()

    def _remove_from_plan(self, run: Run, wedge_index: int | None) -> None:
        """A plan costs time in proportion to the run, so it is made again at once only when it has run out."""
        plan = self._plans.get(run.info.frame_set_id)
        if wedge_index is None:
            self._outdated_run_ids.discard(run.run_id)
        elif plan and plan.run is run:
            if plan.unarchived_wedges == BitMap([wedge_index]):
                self._next_planning_time = 0.0
            plan.unarchived_wedges.discard(wedge_index)
            plan.releasable_wedges.discard(wedge_index)

    def _has_stopped(self) -> bool:
        self._unwritten_keys &= self._failures.keys()
        return len(self._unwritten_keys) >= STOPPED_WEDGE_COUNT

    def _finish_wedge_job(self, run: Run, lease: ArchiveLease, verified_frames: BitMap) -> None:
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        copies.discarded.update_numbers(self._state.batches, lease.non_hits - verified_frames, verified_frames)
        if lease.ends_in_release and not self._has_stopped():
            self._retention.release_frames(run.frame_set, lease.frames, verified_frames)

    def _invalidate_run_files(self, run_ids: list[int]) -> None:
        for run_id in run_ids:
            if record := self._state.copies.archived_runs.pop(run_id, None):
                self._state.batches.delete_key(record.key)
        for lease in self._list_leases():
            if lease.key.run_id in run_ids:
                lease.run_version = None

    def _record_failure(self, key: JobKey, error: str | None) -> None:
        failure_count = self._failures.pop(key).failure_count + 1 if key in self._failures else 1
        retry_time = self._state.clock.service + min(compute_backoff(failure_count), MAX_BACKOFF)
        self._failures[key] = JobFailure(failure_count, retry_time, error)

    def expire_archivers(self) -> None:
        state = self._state
        self._archivers = {
            client_id: archiver
            for client_id, archiver in self._archivers.items()
            if archiver.deadline > state.clock.service and client_id in state.connection_counts
        }
        leased_keys = {lease.key for lease in self._list_leases()}
        self._failures = {
            key: failure
            for key, failure in self._failures.items()
            if key.run_id in state.runs
            and (key in leased_keys or failure.retry_time + FAILURE_RETENTION_SECONDS > state.clock.service)
        }

    def restart_timers(self) -> None:
        for archiver in self._archivers.values():
            archiver.deadline = self._state.clock.service + ARCHIVE_LEASE_DURATION

    # Status

    def _compute_fullest_share(self) -> float:
        healths = [receiver.health for receiver in self._state.locations.list_writable_receivers()]
        return max(
            (
                health.used_bytes / (health.used_bytes + max(health.free_bytes, 0))
                for health in healths
                if health and health.disk_ids and health.used_bytes > 0
            ),
            default=0.0,
        )

    def _get_error(self) -> str | None:
        return next((failure.error for failure in reversed(self._failures.values()) if failure.error), None)

    def describe_archive(self) -> ArchiveStatus | None:
        archive = self._state.copies.archive
        if archive is None:
            return None
        self._update_plans(archive)
        return ArchiveStatus(
            directory=archive.directory.format_path(),
            keeps_only_hits=archive.keeps_only_hits,
            releases_frames=archive.releases_frames,
            slot_count=len(self._archivers),
            backlog_frame_count=sum(plan.backlog_frame_count for plan in self._plans.values()),
            stalled_seconds=self._state.clock.service - self._progress_time,
            error=self._get_error(),
            is_freeing_space=(
                any(archiver.may_release for archiver in self._archivers.values())
                and not self._get_error()
                and self._compute_fullest_share() <= LAG_THRESHOLD
            ),
        )
