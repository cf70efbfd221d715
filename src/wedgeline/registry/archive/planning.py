"""Which jobs are due, and in which order. Everything here follows from the stored state, so a takeover loses nothing.

The archive's order puts what frees space before derived files: releases, the run jobs of frame sets without new wedges,
new wedges, repairs, the other run jobs, and the scrub. While several run jobs fail, only one precedes the wedges: after
an upgrade, every run has one. Run jobs that have failed follow the others, and are last before the scrub if they do not
precede the wedges.

- A frame set is planned again only when it has changed (`changes`), and the next job is taken from an index (`plans`).
  After a takeover or a change of the archive, all frame sets are planned in bounded steps, newest first.
- Once a frame set has a wedge in the archive, its run jobs precede its new wedges, so a long backlog has a master file.
  One of them at a time precedes even the releases, for about one part in `RUN_JOB_PAUSE_FACTOR` of one slot's time.
  An archiver that never catches up would otherwise release frames without writing their manifest and attachments.
- A wedge waits while its worker writes a draft. So does the next wedge of each such worker. A longer backlog is
  archived at once, and workers then read it from the archive. Releases wait for neither.
- A *repair* is a wedge that a run's directory lacks, although another directory of this archive has it, or
  although it was released and no archive has it.
- A *suspect* is a job that is due once: a file with frames that the registry has not recorded, one whose released
  frames have an unreadable repeat, or the scrub's next.
- One scrub checks each run's other files, which also lists its wedge files. Another reads each archived wedge. Each has
  its own timer, and runs only on an idle slot, for about one part in `SCRUB_PAUSE_FACTOR` of one slot's time.
"""

import itertools
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap, BitMap64

from wedgeline.protocol import control
from wedgeline.protocol.limits import SCRUB_PAUSE_FACTOR
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.generations import has_current_files, is_archived
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.retention.plans import Plan, PlanIndex, WorkKind
from wedgeline.registry.retention.policy import Retention
from wedgeline.registry.state import State

PLANNING_INTERVAL = 0.1
PASS_INTERVAL = 0.04
PASS_STEP_SIZE = 40  # A pass over all frame sets plans this many in each `PASS_INTERVAL`.
# While a run changes, the pause between its run jobs is at least this long, and at least `RUN_JOB_PAUSE_FACTOR` times
# the duration of the last job.
RUN_JOB_INTERVAL = 10.0
RUN_JOB_PAUSE_FACTOR = 10


class JobKey(NamedTuple):
    run_id: int  # For a wedge of the archive, this is the id of the oldest run over its frames.
    wedge_index: int | None  # The index is None for a run job.
    export_id: int = 0  # The id of the export's directory, or 0 for the archive.


@dataclass
class Scrub:
    advance_cursor: Callable[[schema.ArchiveRecord], JobKey | None]
    due_time: float
    key: JobKey | None = None  # This is the key of the scrub's pending job, if it has one.
    job_seconds: float = 0.0  # The scrub's last job took this long.


def _has_same_files(first: Run, second: Run) -> bool:
    names = first.info.file_run_name, first.info.file_wedge_size
    return names == (second.info.file_run_name, second.info.file_wedge_size)


def _iter_wedge_jobs(owner: Run, wedge_indexes: BitMap) -> Iterator[JobKey]:
    due_wedges = wedge_indexes - owner.drafting - owner.ready[: len(owner.drafting)]
    return (JobKey(owner.run_id, index) for index in due_wedges)


class Planner:
    def __init__(self, state: State, retention: Retention) -> None:
        self._state = state
        self._retention = retention
        self.plans = PlanIndex()
        self._subscription = state.changes.create_subscription()
        self._archives = state.copies.describe_archives()  # The plans were made for these archives.
        self._archived_frame_set_ids = BitMap64()  # The present archive has a frame of each of these.
        # This maps a run id and an export id to the earliest start of the next run job.
        self._run_job_times: dict[tuple[int, int], float] = {}
        self._early_run_job_time = 0.0  # From this time on, a run job may precede the releases.
        self._suspects: dict[JobKey, None] = {}
        # These run jobs have failed and have not committed since. They are ordered by the time of the failure.
        self._failed_run_keys: dict[JobKey, None] = {}
        scrub_time = state.clock.service + state.settings.scrub_interval
        self._scrubs = Scrub(self._advance_run_cursor, scrub_time), Scrub(self._advance_wedge_cursor, scrub_time)
        self._next_planning_time = self._next_pass_time = 0.0
        # This maps an export id to the wedges that the present pass of that export does not try again.
        self.ended_wedges: dict[int, BitMap] = {}

    # The archive

    @property
    def unplanned_count(self) -> int:
        """The number of frame sets that the present pass has yet to plan."""
        return len(self._subscription.unvisited_ids)

    def update_plans(self) -> None:
        state, archive = self._state, self._state.copies.archive
        if (archives := state.copies.describe_archives()) != self._archives:
            self._archives, self.plans, self._archived_frame_set_ids = archives, PlanIndex(), BitMap64()
            self._subscription.request_full_pass()
            self._next_planning_time = self._next_pass_time = 0.0
        now = state.clock.monotonic
        is_pass_due = now >= self._next_pass_time
        if now < self._next_planning_time and not (is_pass_due and self.unplanned_count):
            return
        self._next_planning_time = now + PLANNING_INTERVAL
        for frame_set_id in self._subscription.take_changes(PASS_STEP_SIZE * is_pass_due if archive else None):
            self.plans.remove_plan(frame_set_id)
            self._archived_frame_set_ids.discard(frame_set_id)
            if archive and (frame_set := state.frame_sets.get(frame_set_id)):
                self.plans.add_plan(plan := self.create_plan(frame_set, archive))
                if plan.has_archived_frames:
                    self._archived_frame_set_ids.add(frame_set_id)
        if archive:
            self._add_repeat_suspects()
        if is_pass_due:
            self._next_pass_time = now + PASS_INTERVAL
            self._suspects = {key: None for key in self._suspects if key.run_id in state.runs}
            self._failed_run_keys = {key: None for key in self._failed_run_keys if key.run_id in state.runs}
            self._run_job_times = {key: time for key, time in self._run_job_times.items() if time > state.clock.service}

    def create_plan(self, frame_set: FrameSet, archive: schema.ArchiveRecord) -> Plan:
        state, plan = self._state, self._retention.plan_wedges(frame_set, archive)
        copies = state.copies.get_frame_copies(frame_set.frame_set_id)
        plan.repair_wedges = bitmaps.find_overlapping_blocks(
            self.find_absent_frames(plan.run, archive), plan.run.info.file_wedge_size
        )
        for run in sorted(state.list_runs(frame_set), key=lambda run: run.run_id):
            if not _has_same_files(run, plan.run) and self.list_sharing_runs(run)[0] is run:
                wedges = bitmaps.find_overlapping_blocks(
                    self.find_absent_frames(run, archive), run.info.file_wedge_size
                )
                bitmaps.add_numbers(plan.copy_wedges, run.run_id, wedges)
            directory = copies.find_directory(run.info, archive.archive_id)
            if not (directory and directory.generation and has_current_files(state, run, directory)):
                plan.outdated_run_ids.append(run.run_id)
            plan.unarchived_run_count += bool(frame_set.saved) and not is_archived(state, run)
        return plan

    def get_owner(self, frame_set: FrameSet) -> Run:
        return self._state.runs[min(frame_set.run_ids)]

    def list_sharing_runs(self, run: Run) -> list[Run]:
        """Return the runs whose directories get the same wedge files as that of `run`, oldest first.

        Those are all runs over the frames, unless one was reprocessed by version 0.1.0.
        """
        runs = (other for other in self._state.list_runs(run.frame_set) if _has_same_files(run, other))
        return sorted(runs, key=lambda other: other.run_id)

    def find_stored_frames(self, frame_set: FrameSet, archive: schema.ArchiveRecord) -> BitMap:
        """Return the frames that each directory of `archive` needs: those that it has, or has lost after a release."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = copies.released.numbers - copies.find_frames_elsewhere(archive.archive_id)
        return (frames | copies.find_archived_frames(archive.archive_id)) - copies.discarded.numbers

    def find_absent_frames(self, owner: Run, archive: schema.ArchiveRecord) -> BitMap:
        """Return the frames and stubs that a directory with the wedge files of `owner` lacks.

        What was released into an earlier archive stays there. A first run job links files in bulk.
        """
        copies = self._state.copies.get_frame_copies(owner.info.frame_set_id)
        frames, stored_frames = BitMap(), self.find_stored_frames(owner.frame_set, archive)
        for run in self.list_sharing_runs(owner):
            directory = copies.find_directory(run.info, archive.archive_id)
            if directory and directory.generation:
                frames |= stored_frames - copies.get_frames(directory)
                frames |= copies.find_absent_stubs(directory)
        return frames

    def needs_repair(self, frame_set: FrameSet, archive: schema.ArchiveRecord, numbers: BitMap) -> bool:
        plan = self.plans.plans.get(frame_set.frame_set_id)
        return bool(plan and plan.repair_wedges) and numbers.intersect(
            self.find_absent_frames(self.get_owner(frame_set), archive)
        )

    def add_suspects(self, run: Run, frames: BitMap) -> None:
        owner = self.list_sharing_runs(run)[0]
        for wedge_index in bitmaps.find_overlapping_blocks(frames, owner.info.file_wedge_size):
            self._suspects[JobKey(owner.run_id, wedge_index)] = None

    def _add_repeat_suspects(self) -> None:
        state = self._state
        for receiver in state.locations.receivers.values():
            for series, frames in state.locations.iter_unreadable_repeats(receiver):
                archived_frames = state.copies.get_frame_copies(series.collection_id).find_archived_frames()
                if (frame_set := state.frame_sets[series.collection_id]).run_ids:
                    self.add_suspects(self.get_owner(frame_set), frames & archived_frames)

    def iter_archive_jobs(
        self, archive: schema.ArchiveRecord, needs_release: bool, run_jobs_fail: bool, omitted_run_ids: Collection[int]
    ) -> Iterator[JobKey]:
        """A key may be yielded twice. The jobs of `omitted_run_ids` are omitted only up to the last release."""
        state, plans, failed_keys = self._state, self.plans, self._failed_run_keys
        if needs_release:
            if state.clock.service >= self._early_run_job_time:
                run_keys = self._iter_run_jobs(plans.iter_plans(WorkKind.RUN_FILES_WITH_ARCHIVED_FRAMES))
                yield from itertools.islice((key for key in run_keys if key.run_id not in omitted_run_ids), 1)
            yield from itertools.starmap(JobKey, self._retention.iter_release_jobs(plans, omitted_run_ids))
        retry_keys = [
            key
            for key in failed_keys
            if key.run_id in state.runs and (key in self._suspects or self._is_run_job_due(key.run_id))
        ]
        run_keys = self._iter_run_jobs(plans.iter_plans(WorkKind.RUN_FILES_WITHOUT_NEW_WEDGES))
        yield from itertools.islice(itertools.chain(run_keys, sorted(retry_keys)), 1 if run_jobs_fail else None)
        for plan in self._retention.iter_new_wedge_plans(plans, archive):
            if plan.has_archived_frames and not run_jobs_fail:
                yield from self._iter_run_jobs([plan])
            yield from _iter_wedge_jobs(plan.run, plan.unarchived_wedges)
        for plan in plans.iter_plans(WorkKind.REPAIRS):
            yield from _iter_wedge_jobs(plan.run, plan.repair_wedges)
        yield from self._iter_run_jobs(plans.iter_plans(WorkKind.RUN_FILES))
        for plan in plans.iter_plans(WorkKind.COPIES):
            for run_id, wedge_indexes in plan.copy_wedges.items():
                yield from (JobKey(run_id, index) for index in wedge_indexes if run_id in state.runs)
        yield from (key for key in self._suspects if key.run_id in state.runs and key not in failed_keys)
        yield from retry_keys
        for scrub in self._scrubs:
            if state.clock.service >= scrub.due_time:
                previous = replace(archive)
                scrub.key = scrub.advance_cursor(archive)
                scrub.due_time = state.clock.service + state.settings.scrub_interval
                if scrub.key:
                    self._suspects[scrub.key] = None
                if archive != previous:
                    state.batches.put_record(archive)

    def _iter_run_jobs(self, plans: Iterable[Plan]) -> Iterator[JobKey]:
        """Omit the jobs that have failed."""
        keys = (JobKey(run_id, None) for plan in plans for run_id in plan.outdated_run_ids)
        return (key for key in keys if key not in self._failed_run_keys and self._is_run_job_due(key.run_id))

    def _is_run_job_due(self, run_id: int) -> bool:
        run = self._state.runs.get(run_id)
        plan = self.plans.plans.get(run.info.frame_set_id) if run else None
        if run is None or plan is None or run_id not in plan.outdated_run_ids:
            return False
        is_paused = self._run_job_times.get((run_id, 0), 0.0) > self._state.clock.service
        return not is_paused or (run.is_drained and not self._has_wedge_jobs(run))

    def _has_wedge_jobs(self, run: Run) -> bool:
        plan, run_ids = self.plans.plans.get(run.info.frame_set_id), run.frame_set.run_ids
        if plan and (plan.unarchived_wedges or plan.repair_wedges or plan.copy_wedges):
            return True
        return any(key.run_id in run_ids and key.wedge_index is not None for key in self._suspects)

    def _advance_run_cursor(self, archive: schema.ArchiveRecord) -> JobKey | None:
        runs = itertools.chain(self._state.iter_runs(archive.scrubbed_run_id), self._state.iter_runs(0))
        archive.scrubbed_run_id = next((run.run_id for run in runs), 0)
        return JobKey(archive.scrubbed_run_id, None) if archive.scrubbed_run_id else None

    def _advance_wedge_cursor(self, archive: schema.ArchiveRecord) -> JobKey | None:
        """A wedge with frames that are yet to be archived is skipped, because its job would archive them early."""
        state, (last_id, last_index) = self._state, archive.scrubbed_wedge
        later_ids = bitmaps.iter_from(self._archived_frame_set_ids, last_id)
        for frame_set_id in filter(state.frame_sets.__contains__, later_ids):
            frame_set, copies = state.frame_sets[frame_set_id], state.copies.get_frame_copies(frame_set_id)
            owner, frames = self.get_owner(frame_set), copies.find_archived_frames(archive.archive_id)
            pending_frames = frame_set.saved - frames - copies.released.numbers - copies.discarded.numbers
            indexes = bitmaps.find_overlapping_blocks(frames, owner.info.file_wedge_size)
            indexes -= bitmaps.find_overlapping_blocks(pending_frames, owner.info.file_wedge_size)
            for index in bitmaps.iter_from(indexes, last_index + 1 if frame_set_id == last_id else 0):
                archive.scrubbed_wedge = frame_set_id, index
                return JobKey(owner.run_id, index)
        archive.scrubbed_wedge = 0, 0
        return self._advance_wedge_cursor(archive) if last_id else None

    # Exports

    def iter_export_jobs(self, run: Run, settings: control.ExportSettings) -> Iterator[JobKey]:
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        directory = copies.directories[settings.directory_id]
        exported_frames, wedge_size = copies.get_frames(directory), directory.wedge_size
        is_following = settings.follows and not frame_set.is_finished
        is_outdated = exported_frames and not has_current_files(self._state, run, directory)
        is_paused = self._run_job_times.get((run.run_id, settings.directory_id), 0.0) > self._state.clock.service
        if settings.is_final or (is_following and is_outdated and not is_paused):
            yield JobKey(run.run_id, None, settings.directory_id)
        if settings.is_final:
            return
        frames = frame_set.saved - exported_frames
        if not settings.follows:
            frames &= bitmaps.create_range(0, settings.frame_count)
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, wedge_size)
        wedge_indexes -= self.ended_wedges.get(settings.directory_id, BitMap())
        if is_following or not settings.allows_incomplete:
            wedge_indexes &= frame_set.find_covered_wedges(frame_set.saved | run.find_omitted_frames(), wedge_size)
        if is_following:  # The receivers of lost frames may return, and a discarded frame leaves nothing to wait for.
            lost_frames = self._state.locations.find_lost_frames(frame_set.frame_set_id)
            wedge_indexes -= bitmaps.find_overlapping_blocks(lost_frames, wedge_size)
            wedge_indexes &= bitmaps.find_overlapping_blocks(frames - copies.discarded.numbers, wedge_size)
        for wedge_index in bitmaps.select_partition(wedge_indexes, settings.partition):
            yield JobKey(run.run_id, wedge_index, settings.directory_id)

    # Jobs that have ended

    def record_failure(self, key: JobKey) -> None:
        if key.wedge_index is None and not key.export_id:
            self._failed_run_keys.pop(key, None)
            self._failed_run_keys[key] = None

    def finish_job(self, key: JobKey, run: Run, duration: float) -> None:
        """A plan costs time in proportion to the run, so it is made again at once only when it has run out."""
        now, frame_set_id = self._state.clock.service, run.info.frame_set_id
        if key.wedge_index is None:
            pause = max(RUN_JOB_INTERVAL, RUN_JOB_PAUSE_FACTOR * duration)
            self._run_job_times[run.run_id, key.export_id] = now + pause
        if key.export_id:
            return
        if key.wedge_index is None:
            self._early_run_job_time = now + RUN_JOB_PAUSE_FACTOR * duration
        self._suspects.pop(key, None)
        self._failed_run_keys.pop(key, None)
        for scrub in self._scrubs:
            if key == scrub.key:
                pause = SCRUB_PAUSE_FACTOR * min(duration, scrub.job_seconds)  # One stalled job must not stop it.
                scrub.key, scrub.job_seconds, scrub.due_time = None, duration, max(scrub.due_time, now + pause)
        if plan := self.plans.remove_plan(frame_set_id):
            plan.remove_job(run.run_id, key.wedge_index)
            self.plans.add_plan(plan)
        self._subscription.changed_ids.add(frame_set_id)
        if not self._has_wedge_jobs(run):
            self._next_planning_time = 0.0
