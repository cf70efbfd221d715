"""Which jobs are due, and in which order. Everything here follows from the stored state, so a takeover loses nothing.

The archive's order: run jobs, releases, new wedges, repairs, and the scrub. While releases
lag or several run jobs fail, those get only one slot ahead of the wedges: after an upgrade, every run
has one. Run jobs that have failed follow the others, and are last before the scrub if they do not precede the wedges.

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
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.limits import SCRUB_PAUSE_FACTOR
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.generations import has_current_files, is_archived
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.retention.policy import Retention, WedgePlan
from wedgeline.registry.state import State

PLANNING_INTERVAL = 0.1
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


class Planner:
    def __init__(self, state: State, retention: Retention) -> None:
        self._state = state
        self._retention = retention
        self.plans: dict[int, WedgePlan] = {}  # `plans` and `_repairs` are keyed by frame set id.
        self._repairs: dict[int, BitMap] = {}
        self._copy_wedges: dict[int, BitMap] = {}  # This maps a run id to the wedges that need a copy job.
        self._outdated_run_ids: set[int] = set()
        self.unarchived_run_ids: set[int] = set()
        # This maps a run id and an export id to the earliest start of the next run job.
        self._run_job_times: dict[tuple[int, int], float] = {}
        self._suspects: dict[JobKey, None] = {}
        # These run jobs have failed and have not committed since. They are ordered by the time of the failure.
        self._failed_run_keys: dict[JobKey, None] = {}
        scrub_time = state.clock.service + state.settings.scrub_interval
        self._scrubs = Scrub(self._advance_run_cursor, scrub_time), Scrub(self._advance_wedge_cursor, scrub_time)
        self._next_planning_time = 0.0
        # This maps an export id to the wedges that the present pass of that export does not try again.
        self.ended_wedges: dict[int, BitMap] = {}

    # The archive

    def update_plans(self, archive: schema.ArchiveRecord) -> None:
        state = self._state
        if state.clock.monotonic < self._next_planning_time:
            return
        self._next_planning_time = state.clock.monotonic + PLANNING_INTERVAL
        frame_set_ids = {
            key for key, plan in self.plans.items() if plan.is_volatile or plan.run.run_id not in state.runs
        }
        for run in filter(None, map(state.runs.get, state.changed_run_ids)):
            frame_set_ids.add(run.info.frame_set_id)
        state.changed_run_ids.clear()
        for frame_set_id in sorted(frame_set_ids | self._repairs.keys() - state.frame_sets.keys()):
            self.plans.pop(frame_set_id, None)
            self._repairs.pop(frame_set_id, None)
            if frame_set := state.frame_sets.get(frame_set_id):
                self._plan_frame_set(frame_set, archive)
        self._add_repeat_suspects()
        self._copy_wedges = {key: wedges for key, wedges in self._copy_wedges.items() if key in state.runs}
        self._outdated_run_ids &= state.runs.keys()
        self.unarchived_run_ids &= state.runs.keys()
        self._suspects = {key: None for key in self._suspects if key.run_id in state.runs}
        self._failed_run_keys = {key: None for key in self._failed_run_keys if key.run_id in state.runs}
        self._run_job_times = {key: time for key, time in self._run_job_times.items() if time > state.clock.service}

    def _plan_frame_set(self, frame_set: FrameSet, archive: schema.ArchiveRecord) -> None:
        state, plan = self._state, self._retention.plan_wedges(frame_set, archive)
        if plan.has_work:
            self.plans[frame_set.frame_set_id] = plan
        repairs = bitmaps.find_overlapping_blocks(
            self.find_absent_frames(self.get_owner(frame_set), archive), plan.run.info.file_wedge_size
        )
        bitmaps.add_numbers(self._repairs, frame_set.frame_set_id, repairs)
        for run in state.list_runs(frame_set):
            self._copy_wedges.pop(run.run_id, None)
            if not _has_same_files(run, self.get_owner(frame_set)) and self.list_sharing_runs(run)[0] is run:
                wedges = bitmaps.find_overlapping_blocks(
                    self.find_absent_frames(run, archive), run.info.file_wedge_size
                )
                bitmaps.add_numbers(self._copy_wedges, run.run_id, wedges)
            directory = state.copies.get_frame_copies(frame_set.frame_set_id).find_directory(
                run.info, archive.archive_id
            )
            self._outdated_run_ids.discard(run.run_id)
            is_current = directory and directory.generation and has_current_files(state, run, directory)
            if not is_current:
                self._outdated_run_ids.add(run.run_id)
            self.unarchived_run_ids.discard(run.run_id)
            if frame_set.saved and not is_archived(state, run):
                self.unarchived_run_ids.add(run.run_id)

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
        return frame_set.frame_set_id in self._repairs and numbers.intersect(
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
        self, archive: schema.ArchiveRecord, needs_release: bool, plans: dict[int, WedgePlan], run_jobs_fail: bool
    ) -> Iterator[JobKey]:
        state = self._state
        failed_keys = self._failed_run_keys
        run_keys = (key for key in self._iter_run_jobs() if key not in failed_keys)
        retry_keys = [
            key
            for key in failed_keys
            if key.run_id in state.runs and (key in self._suspects or self._is_run_job_due(key.run_id))
        ]
        is_limited = run_jobs_fail or (needs_release and self._retention.is_lagging)
        yield from itertools.islice(itertools.chain(run_keys, sorted(retry_keys)), 1 if is_limited else None)
        if needs_release:
            yield from itertools.starmap(JobKey, self._retention.iter_release_jobs(plans.values()))
        new_wedges = {key: plan.unarchived_wedges for key, plan in plans.items()}
        for frame_set_id, wedge_indexes in [*sorted(new_wedges.items()), *sorted(self._repairs.items())]:
            if frame_set := state.frame_sets.get(frame_set_id):
                owner = self.get_owner(frame_set)
                due_wedges = wedge_indexes - owner.drafting - owner.ready[: len(owner.drafting)]
                yield from (JobKey(owner.run_id, index) for index in due_wedges)
        yield from run_keys
        for run_id in sorted(self._copy_wedges.keys() & state.runs.keys()):
            yield from (JobKey(run_id, index) for index in self._copy_wedges[run_id])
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

    def _iter_run_jobs(self) -> Iterator[JobKey]:
        return (JobKey(run_id, None) for run_id in sorted(self._outdated_run_ids) if self._is_run_job_due(run_id))

    def _is_run_job_due(self, run_id: int) -> bool:
        if run_id not in self._outdated_run_ids or (run := self._state.runs.get(run_id)) is None:
            return False
        return (run_id, 0) not in self._run_job_times or (run.is_drained and not self._has_wedge_jobs(run))

    def _has_wedge_jobs(self, run: Run) -> bool:
        plan, run_ids = self.plans.get(run.info.frame_set_id), run.frame_set.run_ids
        has_suspects = any(key.run_id in run_ids and key.wedge_index is not None for key in self._suspects)
        has_copy_jobs = any(run_id in self._copy_wedges for run_id in run.frame_set.run_ids)
        has_repairs = run.info.frame_set_id in self._repairs
        return bool(plan and plan.unarchived_wedges) or has_repairs or has_suspects or has_copy_jobs

    def _advance_run_cursor(self, archive: schema.ArchiveRecord) -> JobKey | None:
        run_id = min(self._state.runs, key=lambda run_id: (run_id <= archive.scrubbed_run_id, run_id), default=0)
        archive.scrubbed_run_id = run_id
        return JobKey(run_id, None) if run_id else None

    def _advance_wedge_cursor(self, archive: schema.ArchiveRecord) -> JobKey | None:
        """A wedge with frames that are yet to be archived is skipped, because its job would archive them early."""
        state, (last_id, last_index) = self._state, archive.scrubbed_wedge
        later_ids = sorted(key for key, frame_set in state.frame_sets.items() if key >= last_id and frame_set.run_ids)
        for frame_set_id in later_ids:
            frame_set, copies = state.frame_sets[frame_set_id], state.copies.get_frame_copies(frame_set_id)
            owner, frames = self.get_owner(frame_set), copies.find_archived_frames(archive.archive_id)
            pending_frames = frame_set.saved - frames - copies.released.numbers - copies.discarded.numbers
            indexes = bitmaps.find_overlapping_blocks(frames, owner.info.file_wedge_size)
            indexes -= bitmaps.find_overlapping_blocks(pending_frames, owner.info.file_wedge_size)
            for index in indexes.iter_equal_or_larger(last_index + 1 if frame_set_id == last_id else 0):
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
        self._suspects.pop(key, None)
        self._failed_run_keys.pop(key, None)
        for scrub in self._scrubs:
            if key == scrub.key:
                pause = SCRUB_PAUSE_FACTOR * min(duration, scrub.job_seconds)  # One stalled job must not stop it.
                scrub.key, scrub.job_seconds, scrub.due_time = None, duration, max(scrub.due_time, now + pause)
        is_copy = key.wedge_index is not None and run is not self.get_owner(run.frame_set)
        if not is_copy and (plan := self.plans.get(frame_set_id)):
            plan.remove_job(run.run_id, key.wedge_index)
        if key.wedge_index is None:
            self._outdated_run_ids.discard(run.run_id)
        else:
            bitmaps.remove_numbers(self._copy_wedges, run.run_id, BitMap([key.wedge_index]))
            if not is_copy:
                bitmaps.remove_numbers(self._repairs, frame_set_id, BitMap([key.wedge_index]))
        if not self._has_wedge_jobs(run):
            self._next_planning_time = 0.0
