"""Grants jobs to the slots of archivers and exports, and records their outcomes.

A *wedge job* brings one wedge file up to date and verifies it. A *run job* does that for a run's other files.

Rules:
- A slot holds at most one lease. A commit with any other token is refused, so a release never rests on a
  verification from before a pause. So is a commit from an archive with another marker.
- A wedge of the archive has at most one valid lease. It is keyed by the oldest run over the frames, and is revoked
  when that run is deleted or an older one is adopted.
- A run whose results name other wedge files than those of the oldest run gets *copy jobs*, keyed by the oldest run
  with those names. They copy only what is already archived or discarded, and so decide no release and no discard.
- Leases are not persisted. After a takeover the job is granted again, and finds its file up to date.
- A job that is granted to an archiver with `may_release` while space is short ends in a release, so a file that was
  archived earlier is verified again first.
- A job that fails stops no other job's release, because each release rests on its own verification.
- Nothing is released while a slot reports a marker conflict: the first archiver may have started on an empty mount
  point. The conflict is persisted, and lasts for a lease duration after its last report, a takeover or an outage.
- The directory and `--keep` change only while no archiver runs. Slots are not persisted, so after a takeover a change
  waits for a lease duration, in which any running slot claims or renews. A change to `--keep hits` destroys frames, so
  it also waits for that long after the last request of any archiver, which may be starting or reconnecting.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.errors import PreconditionError, StaleTokenError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import decode_bitmap
from wedgeline.protocol.status import ArchiveStatus
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.destinations import Destinations
from wedgeline.registry.archive.jobs import Job, Jobs
from wedgeline.registry.archive.planning import JobKey, Planner
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic, TopicKind
from wedgeline.registry.retention.policy import Retention
from wedgeline.registry.state import State

FAILING_RUN_JOB_COUNT = 2  # A run goes last once this many of its jobs are failing.
INITIAL_BACKOFF = 0.25
MAX_BACKOFF = 8.0
RETRY_PAUSE_FACTOR = 10  # A job that found records lost, and added none, waits this many times as long as it took.
FAILURE_RETENTION_SECONDS = 10.0  # A job that was not tried again counts as failing for this long past its backoff.
CHANGED_SETTINGS_MESSAGE = "another `wedgeline archive` command has changed the directory or --keep"


class JobFailure(NamedTuple):
    failure_count: int
    retry_time: float
    # The error is None for a job of an export, and for a job that succeeded but had to skip lost records.
    error: str | None
    directory_error: str = ""  # The job succeeded, but could not update the directory of a further run.


@dataclass
class Slot:
    options: control.OpenArchive | None  # The options are None for a slot of an export.
    deadline: float
    job: Job | None = None
    # The slot may write into the directories of these runs until its next claim, even if its lease was revoked.
    run_ids: Sequence[int] = ()
    unconfirmed_mount: str = ""  # This is the text of `ClaimArchiveJob.unconfirmed_mount`.
    restart_count: int = 0  # Outages have postponed `deadline` this often since the slot's last request.


class StalledJob(NamedTuple):
    """A job of the archive whose lease has expired, and that has neither committed nor failed since."""

    start_time: float  # The first expired lease of the job started at this time.
    deadline: float  # The job stops counting as stalled at this time, unless it is leased again.


class MarkerConflict(NamedTuple):
    reason: str
    deadline: float


def _is_copy(first: control.OpenArchive, second: control.OpenArchive) -> bool:
    """A copy of an archive has its id. Unlike another mount point of it, it has another marker file."""
    if first.directory.path == second.directory.path:  # A host that lacks the marker writes nothing.
        return _has_other_marker_file(first, second)
    return first.marker_inode != second.marker_inode


def _has_other_marker_file(options: control.OpenArchive, other: schema.ArchiveRecord | control.OpenArchive) -> bool:
    """Return whether the archiver with `options` has another copy of the archive than `other`."""
    is_same_directory = "" != options.directory_identity == other.directory_identity
    return 0 != options.marker_inode != other.marker_inode != 0 and not is_same_directory


class ArchiveScheduler:
    def __init__(self, state: State, destinations: Destinations, retention: Retention) -> None:
        self._state = state
        self._destinations = destinations
        self._retention = retention
        self._planner = Planner(state, retention)
        self._jobs = Jobs(state, destinations, retention, self._planner)
        self._slots: dict[str, Slot] = {}  # The slots are keyed by client id.
        # The conflicts are keyed by client id. The key "" holds a conflict that was restored from the archive's record.
        self._marker_conflicts: dict[str, MarkerConflict] = {}
        self._failures: dict[JobKey, JobFailure] = {}
        self._stalled_jobs: dict[JobKey, StalledJob] = {}
        self._progress_time = state.clock.service
        # By this time, each slot that ran under the previous coordinator has claimed again or has lost its lease.
        self._takeover_deadline = state.clock.service + ARCHIVE_LEASE_DURATION
        # This maps `may_release` to the time at which the last request of such an archiver stops being evidence of it.
        self._contact_deadlines = dict.fromkeys((False, True), self._takeover_deadline)

    # Destinations

    def open_archive(self, _: PendingCall, request: control.OpenArchive) -> control.Reply | Topic:
        state, present = self._state, self._state.copies.archive
        archive = self._destinations.find_archive(request.directory, request.marker_id)
        is_change = present is None or archive is not present or present.keeps_only_hits != request.keeps_only_hits
        marker_id = (archive and archive.marker_id) or request.marker_id
        if request.marker_id != marker_id:
            request = replace(request, marker_inode=0)  # The inode is not that of this archive's marker.
        is_moved = archive is not None and _has_other_marker_file(request, archive)
        if is_change and request.is_repeat:
            raise PreconditionError(CHANGED_SETTINGS_MESSAGE)
        if is_change or any(_is_copy(request, options) for options in self._list_archivers()):
            self._require_no_archiver(UnavailableError if request.is_repeat else PreconditionError)
        if present is None:
            self._takeover_deadline = -math.inf
            self._contact_deadlines = dict.fromkeys((False, True), -math.inf)
        elif state.clock.service < self._get_change_time(request, present, is_change or is_moved):
            return INVENTORY_TOPIC
        if not marker_id:
            return control.MarkerRequest(bool(archive and state.copies.list_directories(archive.archive_id)))
        if is_change or (archive and not archive.marker_id):  # The results of format 2 justify no discard.
            self._retention.cancel_discards()
            self._failures.clear()
            self._marker_conflicts.clear()
        elif archive and request.directory_identity and not archive.directory_identity:
            self._retention.cancel_discards()  # No archiver since version 0.4.4 has run, so any can lack evidence.
        if not self._list_archivers():
            self._progress_time = state.clock.service
        releases_frames = any(options.may_release for options in (request, *self._list_archivers()))
        if archive and state.clock.service < self._takeover_deadline:
            releases_frames |= archive.releases_frames
        self._record_contact(request)
        archive = archive or schema.ArchiveRecord(state.allocate_id())
        archive = replace(
            archive,
            mount_point=request.mount_point if request.marker_id == marker_id else archive.mount_point,
            marker_inode=request.marker_inode if request.marker_id == marker_id else archive.marker_inode,
            directory_identity=request.directory_identity if request.marker_inode else archive.directory_identity,
            marker_id=marker_id,
            keeps_only_hits=request.keeps_only_hits,
            releases_frames=releases_frames,
        )
        self._destinations.register_archive(archive, request.directory, is_moved)
        options = replace(request, marker_id=marker_id, mount_point=archive.mount_point)
        return control.ArchiveSettings(options, len(state.copies.archives) > 1)

    def forget_archive(self, _: PendingCall, request: control.ForgetArchive) -> control.Reply | Topic:
        if (present := self._state.copies.archive) and present.has_path(request.directory):
            self._require_no_archiver()
            if self._state.clock.service < self._takeover_deadline:
                return INVENTORY_TOPIC
            self._retention.cancel_discards()
        self._destinations.forget_archive(request.directory)
        return control.Done()

    def _list_archivers(self) -> list[control.OpenArchive]:
        return [slot.options for slot in self._slots.values() if slot.options]

    def _get_change_time(self, request: control.OpenArchive, present: schema.ArchiveRecord, is_change: bool) -> float:
        """Return the time from which the absence of slots shows that no archiver contradicts `request`."""
        if request.keeps_only_hits and not present.keeps_only_hits:
            return max(self._contact_deadlines.values())
        return self._takeover_deadline if is_change else -math.inf

    def _record_contact(self, options: control.OpenArchive) -> None:
        self._contact_deadlines[options.may_release] = self._state.clock.service + ARCHIVE_LEASE_DURATION

    def _save_release_option(self) -> None:
        """Keep `releases_frames` equal to the options of the running archivers, or else of the last ones."""
        if (archive := self._state.copies.archive) and (archivers := self._list_archivers()):
            releases_frames = any(options.may_release for options in archivers)
            is_known = releases_frames or self._state.clock.service >= self._contact_deadlines[True]
            if is_known and archive.releases_frames != releases_frames:
                archive.releases_frames = releases_frames
                self._state.batches.put_record(archive)
                self._state.batches.end_group()

    def _require_no_archiver(self, error_type: type[WedgelineError] = PreconditionError) -> None:
        self.expire_slots()
        if self._list_archivers() and (archive := self._state.copies.archive):
            raise error_type(
                f"archivers are running with the directory {archive.paths[0].format_path()} and "
                f"--keep {'hits' if archive.keeps_only_hits else 'all'}; stop them first to change either, or to move "
                "to a copy of that directory"
            )

    def open_export(self, _: PendingCall, request: control.OpenExport) -> control.Reply:
        run = self._state.get_run(request.run_id)
        directory = self._destinations.open_export(run, request.directory, request.is_in_archive)
        if request.partition:  # Its frames count as absent, and so are due, until they are verified again.
            wedges = bitmaps.select_partition(
                bitmaps.find_overlapping_blocks(run.frame_set.saved, directory.wedge_size), request.partition
            )
            self._destinations.record_frames(directory, BitMap(), bitmaps.expand_blocks(wedges, directory.wedge_size))
            bitmaps.remove_numbers(self._planner.ended_wedges, directory.directory_id, wedges)
            self._failures = {
                key: each for key, each in self._failures.items() if key.export_id != directory.directory_id
            }
        return control.ExportOpened(directory.directory_id)

    # Grants

    def update_plans(self) -> None:
        self._planner.update_plans()

    def claim_job(self, call: PendingCall, request: control.ClaimArchiveJob) -> control.Reply | Topic:
        settings, clock = request.settings, self._state.clock
        slot = Slot(None, clock.service + ARCHIVE_LEASE_DURATION)
        if isinstance(settings, control.ArchiveSettings):
            archive, slot.options = self._get_archive(settings), settings.options
            slot.unconfirmed_mount = request.unconfirmed_mount
            self._record_contact(settings.options)
            self._marker_conflicts.pop(call.client_id, None)
            if request.marker_conflict:
                self._marker_conflicts[call.client_id] = MarkerConflict(request.marker_conflict, slot.deadline)
            self._save_marker_conflict()
            self._planner.update_plans()
            needs_release = settings.options.may_release and self._retention.is_space_short
            keys = self._iter_archive_jobs(archive, needs_release and not self._get_marker_conflict())
            topic = Topic(TopicKind.ARCHIVE, str(settings.options.may_release))
        else:
            keys, needs_release, topic = (
                self._iter_export_jobs(settings),
                False,
                Topic(TopicKind.ARCHIVE, str(settings)),
            )
        self._slots[call.client_id] = slot
        leased_keys, is_due = self._list_leased_keys(), False
        is_in_archive = isinstance(settings, control.ArchiveSettings) or settings.is_in_archive
        for key in keys:
            is_due = True
            if key not in leased_keys and not (
                key in self._failures and self._failures[key].retry_time > clock.service
            ):
                if key.wedge_index is None:
                    needs_release &= self._retention.needs_object_release(self._planner.plans)
                try:
                    slot.job = self._jobs.create_job(key, needs_release, is_in_archive)
                except PartMissError:
                    break  # The results of this run are packed, and are being read.
                message = slot.job.message
                slot.run_ids = message.run_ids if isinstance(message, control.WedgeJob) else [message.run_id]
                slot.job.is_last_attempt = not self._is_following(settings)
                if slot.job.has_new_frames and key not in self._failures and key.wedge_index is not None:
                    # A job that is granted again keeps the deadline, so archivers that crash delay a wedge only once.
                    self._state.runs[key.run_id].archiving.setdefault(key.wedge_index, slot.deadline)
                return message
        if isinstance(settings, control.ExportSettings) and not (is_due or self._is_following(settings)):
            return control.ExportEnded()
        if slot.options and not any(not key.export_id for key in leased_keys) and not self._get_error():
            self._progress_time = clock.service
        return topic if clock.monotonic < call.deadline else control.Done()

    def _get_archive(self, settings: control.ArchiveSettings) -> schema.ArchiveRecord:
        archive, options = self._state.copies.archive, settings.options
        if (
            archive is None
            or (archive.marker_id, archive.keeps_only_hits) != (options.marker_id, options.keeps_only_hits)
            or _has_other_marker_file(options, archive)  # The archive has moved while this archiver was paused.
        ):
            raise PreconditionError(CHANGED_SETTINGS_MESSAGE)
        return archive

    def _iter_archive_jobs(self, archive: schema.ArchiveRecord, needs_release: bool) -> Iterator[JobKey]:
        """A run whose jobs keep failing goes last. It is often the oldest, and would occupy every slot."""
        failure_counts = Counter(key.run_id for key, failure in self._failures.items() if failure.error)
        run_jobs_fail = sum(key.wedge_index is None for key, failure in self._failures.items() if failure.error) > 1
        if run_ids := {run_id for run_id, count in failure_counts.items() if count >= FAILING_RUN_JOB_COUNT}:
            keys = self._planner.iter_archive_jobs(archive, needs_release, run_jobs_fail, run_ids)
            yield from (key for key in keys if key.run_id not in run_ids)
        yield from self._planner.iter_archive_jobs(archive, needs_release, run_jobs_fail, ())

    def _iter_export_jobs(self, settings: control.ExportSettings) -> Iterator[JobKey]:
        run = self._state.get_run(settings.run_id)
        self._jobs.get_export(run, settings.directory_id)
        return self._planner.iter_export_jobs(run, settings)

    def _is_following(self, settings: control.ArchiveSettings | control.ExportSettings) -> bool:
        """Whether further frames can become due. That is always so for the archive."""
        if isinstance(settings, control.ArchiveSettings):
            return True
        return settings.follows and not self._state.runs[settings.run_id].frame_set.is_finished

    # Leases

    def await_jobs(self, call: PendingCall, request: control.AwaitArchiveJobs) -> control.Reply | Topic:
        job_count = sum(request.run_id in slot.run_ids for slot in self._slots.values() if slot.options)
        if job_count and self._state.clock.monotonic < call.deadline:
            return INVENTORY_TOPIC
        return control.ArchiveJobCount(job_count)

    def _list_leased_keys(self) -> set[JobKey]:
        return {slot.job.key for slot in self._slots.values() if slot.job}

    def _renew_lease(self, call: PendingCall, token: int) -> tuple[Slot, Job]:
        slot = self._slots.get(call.client_id)
        if slot is None or slot.job is None or slot.job.message.token != token:
            raise StaleTokenError(f"token {token} of an archive job is stale: it has no open lease")
        if self._has_other_owner(key := slot.job.key, slot.job.is_copy):
            self._end_job(slot, key)
            raise StaleTokenError(f"token {token} of an archive job is stale: its run no longer owns the wedge")
        slot.deadline, slot.restart_count = self._state.clock.service + ARCHIVE_LEASE_DURATION, 0
        if slot.options:
            self._record_contact(slot.options)
        return slot, slot.job

    def _has_other_owner(self, key: JobKey, is_copy: bool) -> bool:
        """Return whether `key` is a wedge of the archive whose jobs are now granted under another run id, or none."""
        if key.export_id or key.wedge_index is None:
            return False
        run = self._state.runs.get(key.run_id)
        if run and is_copy:
            return self._planner.list_sharing_runs(run)[0] is not run
        return run is None or self._planner.get_owner(run.frame_set) is not run

    def renew_job(self, call: PendingCall, request: control.RenewArchiveJob) -> control.Reply:
        if request.settings:  # The archiver runs, even if a takeover or a lost connection has ended its lease.
            self._get_archive(request.settings)
            slot = self._slots.setdefault(call.client_id, Slot(request.settings.options, 0.0))
            slot.deadline = self._state.clock.service + ARCHIVE_LEASE_DURATION
            self._record_contact(request.settings.options)
        _, job = self._renew_lease(call, request.token)
        if linked_frames := decode_bitmap(request.linked_frames):
            self._jobs.record_links(job, linked_frames)
        if request.replaces_file and isinstance(job.message, control.RunJob) and not job.key.export_id:
            self._jobs.invalidate_run_files(self._state.get_run(job.key.run_id))
        return control.Done()

    def fail_job(self, call: PendingCall, request: control.FailArchiveJob) -> control.Reply:
        slot, job = self._renew_lease(call, request.token)
        self._end_job(slot, job.key)
        self._planner.record_failure(job.key)
        self._record_failure(job.key, request.error if slot.options else None)
        return control.Done()

    def commit_job(self, call: PendingCall, request: control.CommitArchiveJob) -> control.Reply:
        slot, job = self._renew_lease(call, request.token)
        if request.marker_id != (slot.options.marker_id if slot.options else ""):
            raise StaleTokenError(f"the job with token {request.token} was done in a directory with another marker")
        ends_in_release = job.ends_in_release and not self._get_marker_conflict()
        is_resolved = self._jobs.commit_job(job, request, ends_in_release)
        self._end_job(slot, job.key)
        now = self._state.clock.service
        if is_resolved:
            self._failures.pop(job.key, None)
        else:
            pause_factor = 0 if request.has_written_wedge else RETRY_PAUSE_FACTOR
            self._record_failure(job.key, None, pause_factor * (now - job.start_time), request.directory_error)
        if slot.options:
            self._progress_time = now
        return control.Done()

    def _end_job(self, slot: Slot, key: JobKey) -> None:
        slot.job = None
        self._stalled_jobs.pop(key, None)
        if (run := self._state.runs.get(key.run_id)) and key.wedge_index is not None and not key.export_id:
            run.archiving.pop(key.wedge_index, None)

    def _get_marker_conflict(self) -> str:
        return archive.marker_conflict if (archive := self._state.copies.archive) else ""

    def _save_marker_conflict(self) -> None:
        reason = min((conflict.reason for conflict in self._marker_conflicts.values()), default="")
        if (archive := self._state.copies.archive) and archive.marker_conflict != reason:
            archive.marker_conflict = reason
            self._state.batches.put_record(archive)
            self._state.batches.end_group()

    def _record_failure(
        self, key: JobKey, error: str | None, minimum_delay: float = 0.0, directory_error: str = ""
    ) -> None:
        failure_count = self._failures.pop(key).failure_count + 1 if key in self._failures else 1
        delay = max(
            compute_backoff(failure_count, INITIAL_BACKOFF, MAX_BACKOFF),
            minimum_delay if key.wedge_index is not None else 0,
        )
        self._failures[key] = JobFailure(failure_count, self._state.clock.service + delay, error, directory_error)

    def expire_slots(self) -> None:
        state = self._state
        for slot in self._slots.values():
            if slot.options and (job := slot.job) and slot.deadline <= state.clock.service:
                start_time = self._stalled_jobs.get(job.key, job).start_time
                self._stalled_jobs[job.key] = StalledJob(start_time, state.clock.service + FAILURE_RETENTION_SECONDS)
        self._slots = {
            client_id: slot
            for client_id, slot in self._slots.items()
            if slot.deadline > state.clock.service and client_id in state.connection_counts
        }
        self._marker_conflicts = {
            client_id: conflict
            for client_id, conflict in self._marker_conflicts.items()
            if conflict.deadline > state.clock.service
        }
        self._save_marker_conflict()
        self._save_release_option()
        if all(slot.options for slot in self._slots.values()):
            self._planner.ended_wedges.clear()
        leased_keys = self._list_leased_keys()
        self._stalled_jobs = {
            key: job
            for key, job in self._stalled_jobs.items()
            if key in leased_keys or job.deadline > state.clock.service
        }
        self._failures = {
            key: failure
            for key, failure in self._failures.items()
            if key.run_id in state.runs
            and (key in leased_keys or failure.retry_time + FAILURE_RETENTION_SECONDS > state.clock.service)
        }

    def restart_timers(self) -> None:
        deadline = self._state.clock.service + ARCHIVE_LEASE_DURATION
        for slot in self._slots.values():
            if slot.restart_count < MAX_RESTART_COUNT:
                slot.deadline, slot.restart_count = deadline, slot.restart_count + 1
        if reason := self._get_marker_conflict():
            self._marker_conflicts[""] = MarkerConflict(reason, deadline)

    # Status

    def _get_error(self) -> str | None:
        if conflict := self._get_marker_conflict():
            return f"{conflict}. Nothing is released until that archiver sees the marker or is stopped"
        errors = (failure.error or failure.directory_error for failure in reversed(self._failures.values()))
        return next(filter(None, errors), None)

    def describe_archive(self) -> ArchiveStatus | None:
        archive = self._state.copies.archive
        if archive is None:
            return None
        self._planner.update_plans()
        progress_time = min([self._progress_time, *(job.start_time for job in self._stalled_jobs.values())])
        unconfirmed_mount = max((slot.unconfirmed_mount for slot in self._slots.values()), default="")
        may_have_frames = self._state.frame_sets or self._state.head.generation  # A reset is followed by an export.
        return ArchiveStatus(
            directory=archive.paths[0].format_path(),
            keeps_only_hits=archive.keeps_only_hits,
            releases_frames=archive.releases_frames,
            slot_count=len(self._list_archivers()),
            backlog_frame_count=self._planner.plans.backlog_frame_count,
            unarchived_run_count=self._planner.plans.unarchived_run_count + self._planner.unplanned_count,
            deleted_run_job_count=sum(key.run_id not in self._state.runs for key in self._list_leased_keys()),
            stalled_seconds=self._state.clock.service - progress_time,
            error=self._get_error(),
            is_release_due=self._retention.is_space_short,
            release_obstacle=self._retention.describe_obstacle(self._planner.plans),
            unconfirmed_mount=(may_have_frames and unconfirmed_mount) or None,
        )
