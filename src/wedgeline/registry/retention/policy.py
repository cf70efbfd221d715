"""Which frames the archive needs, and in which order records leave the receivers.

Rules:
- Space is short while any receiver is more than `RELEASE_THRESHOLD` full. Nothing is released otherwise.
- A record is *released* only in the step that accepts a verification of its file, and only if `last_copy` permits it.
  It needs no result, so acquisition never waits for processing.
- Processed wedges go first, oldest first. Results and attachments follow, if they take a significant share of the
  space. Unprocessed wedges and those with gaps go last, because their workers then need the archive.
- If many small releases are due, as after a scan of short runs, they follow the larger ones of the same kind. While
  releases lag, they follow the larger ones of every kind. They would otherwise keep the slots from freeing space.
- A leased wedge is released only as a last resort, so that workers which hang cannot stop acquisition. An attempt
  that has yet to read it may fail, and the next one reads the archive.
- With `--keep hits`, a wedge waits for its results before it is archived. The release of an unprocessed wedge does
  not wait, and archives it whole.
"""

import contextlib
import math
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from functools import partial

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, RecordSet, Series
from wedgeline.protocol.status import DISCARDED_REASON
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets.report_barrier import request_frame_reports
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.replica_policy import count_records, index_objects
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.retention.last_copy import Evidence, LastCopyGuard
from wedgeline.registry.retention.plans import Plan, PlanIndex, WorkKind, get_size_class
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.runs.requests import RunRequests
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

RELEASE_THRESHOLD = 0.5  # The other half takes the copies of a lost receiver, and the frames of an archive outage.
LAG_THRESHOLD = 0.75  # Above this share of a receiver's space, releases are not keeping up.
LEASE_GRACE_SECONDS = 10.0  # A worker has normally fetched its wedge this long after the grant.
RECLAIM_SECONDS = 2.0  # The receivers have reported the space that a release frees this long after the release.


@dataclass(frozen=True)
class FilePlan:
    """What a wedge file must hold, besides the frames that are released already."""

    numbers: BitMap  # These are the frame numbers of the whole wedge.
    frames: BitMap
    non_hits: BitMap  # The file needs only the metadata of these frames.


class Retention:
    def __init__(
        self,
        state: State,
        guard: LastCopyGuard,
        discards: DiscardPolicy,
        run_requests: RunRequests,
        excluder: Excluder,
        scheduler: Scheduler,
        sealer: Sealer,
    ) -> None:
        self._state = state
        self._guard = guard
        self._discards = discards
        self._run_requests = run_requests
        self._excluder = excluder
        self._scheduler = scheduler
        self._sealer = sealer
        # At this time there last was a release to prefer to the release of unprocessed wedges.
        self._preferred_job_time = -math.inf

    # Changes that cancel discards

    def cancel_discards(self, frame_set: FrameSet | None = None) -> None:
        """Cancel the discards of `frame_set`, or those of every frame set if it is None."""
        for each in [frame_set] if frame_set else self._state.frame_sets.values():
            self._discards.cancel_discards(each)

    def restore_discards(self, frame_set: FrameSet, frames: BitMap) -> BitMap:
        """Cancel the discards among `frames`, whose metadata the archive has lost. Return those that are final."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        copies.discarded.update_numbers(self._state.batches, removed=frames - copies.released.numbers)
        return frames & copies.discarded.numbers

    def create_run(self, call: PendingCall, request: control.CreateRun) -> control.Reply:
        """A run over existing frames classifies the discarded ones again, and excludes those that no longer exist."""
        state = self._state
        source = None if request.source_run_id is None else state.runs.get(request.source_run_id)
        if source is None:
            return self._run_requests.create_run(call, request)
        if request.run_id not in state.runs:
            copies = state.copies.get_frame_copies(source.info.frame_set_id)
            # An exclusion is permanent, and a sender may have an unreported acknowledgment for a repeat or a gap.
            self._sealer.await_discarded_repeats(call, source.frame_set, copies.discarded.numbers)
            gaps = source.find_omitted_frames() - source.frame_set.saved
            if request_frame_reports(call, source.frame_set, gaps):
                raise NotReadyError(Topic(TopicKind.REPORT, source.info.frame_set_id))
            # The discards are cancelled first, so that the cancellation is durable whenever the run is.
            self._discards.cancel_discards(source.frame_set)
        reply = self._run_requests.create_run(call, request)
        # Also for a repeated request, because a takeover may have lost the writes that followed the run's record.
        self.exclude_discarded_frames(source.frame_set)
        # An import has these exclusions in place of discards.
        if frames := (source.parent or source).exclusions.by_reason.get(DISCARDED_REASON):
            self.exclude_discarded_frames(source.frame_set, frames - source.frame_set.saved)
        return reply

    def exclude_discarded_frames(self, frame_set: FrameSet, frames: BitMap | None = None) -> None:
        """Have each run process its remaining wedges without `frames`, by default those that no longer exist."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = copies.discarded.numbers & copies.released.numbers if frames is None else frames
        for run in self._state.list_runs(frame_set):
            completed_frames = bitmaps.expand_blocks(run.completed, run.info.wedge_size)
            with contextlib.suppress(InvalidRequestError):  # Past the size limit, reads name the discarded frames.
                self._excluder.add_exclusion(run, frames - completed_frames, DISCARDED_REASON)

    # Plans

    def plan_wedges(self, frame_set: FrameSet, archive: schema.ArchiveRecord) -> Plan:
        """The plan depends only on what `ChangeFeed` follows, and on `FileCopies.describe_archives`."""
        state, runs = self._state, self._state.list_runs(frame_set)
        owner, copies = state.runs[min(frame_set.run_ids)], state.copies.get_frame_copies(frame_set.frame_set_id)
        wedge_size = owner.info.file_wedge_size
        held_frames = frame_set.saved - copies.released.numbers
        archived_frames = copies.find_archived_frames(archive.archive_id)
        backlog = held_frames - archived_frames - copies.discarded.numbers
        filling_frames = BitMap()
        if frame_set.active_sessions:  # A wedge that is still filling would be written again for each frame.
            known_frames = frame_set.saved | frame_set.find_final_gaps() | owner.excluded
            covered_wedges = frame_set.find_covered_wedges(known_frames, wedge_size)
            filling_frames = held_frames - bitmaps.expand_blocks(covered_wedges, wedge_size)
        backlog -= filling_frames | state.locations.get_lost_frames(frame_set.frame_set_id)
        if archive.keeps_only_hits:
            undecided_wedges = bitmaps.find_overlapping_blocks(
                self._discards.find_undecided_frames(frame_set) & held_frames, wedge_size
            )
            backlog -= bitmaps.expand_blocks(undecided_wedges, wedge_size)
        unprocessed_wedges = bitmaps.find_overlapping_blocks(
            filling_frames | self._select_unprocessed(frame_set, held_frames), wedge_size
        )
        held_wedges = bitmaps.find_overlapping_blocks(held_frames, wedge_size)
        held_bytes = frame_set.saved_bytes * len(held_frames) // max(len(frame_set.saved), 1)
        return Plan(
            owner,
            bitmaps.find_overlapping_blocks(backlog, wedge_size),
            held_wedges - unprocessed_wedges,
            unprocessed_wedges,
            {run.run_id: byte_count for run in runs if (byte_count := self._estimate_object_bytes(run))},
            len(backlog),
            bool(archived_frames),
            get_size_class(held_bytes // max(len(held_wedges), 1)),
        )

    def iter_new_wedge_plans(self, plans: PlanIndex, archive: schema.ArchiveRecord) -> Iterator[Plan]:
        """Yield the plans with new wedges, except those whose jobs would have their discards refused now."""
        if archive.keeps_only_hits and not self._state.locations.has_all_inventories():
            return
        for plan in plans.iter_plans(WorkKind.NEW_WEDGES):
            if not archive.keeps_only_hits or not self._guard.find_obstacle(
                plan.run.frame_set, bitmaps.expand_blocks(plan.unarchived_wedges, plan.run.info.file_wedge_size)
            ):
                yield plan

    def _select_unprocessed(self, frame_set: FrameSet, frames: BitMap) -> BitMap:
        """Return the `frames` for which some run has no result, or a result that waits for the first hit."""
        unprocessed = bitmaps.compute_union(run.find_unprocessed_frames() for run in self._state.list_runs(frame_set))
        if (archive := self._state.copies.archive) and archive.keeps_only_hits:
            unprocessed |= self._discards.find_undecided_frames(frame_set)
        return frames & unprocessed

    def _estimate_object_bytes(self, run: Run) -> int:
        locations = self._state.locations
        stored_count = len(run.completed) - run.inline_result_count  # An inline result is never released.
        result_count = stored_count - count_records(locations.get_released_objects(run.run_id))
        attachment_bytes = 0
        releasable_pointers = self._list_releasable_attachments(run)
        for pointer in run.info.attachments.values():
            if locations.is_object_released(pointer):
                result_count += 1
            elif pointer in releasable_pointers:
                attachment_bytes += pointer.size
        return attachment_bytes + run.result_bytes * result_count // max(stored_count, 1)

    def _list_releasable_attachments(self, run: Run) -> list[ObjectPointer]:
        """Every wedge needs them, so they stay until no wedge can be processed without the archive anyway.

        The start message stays as long as a frame does, because the wedge files of another archive would need it.
        """
        released_frames = self._state.locations.get_released_frames(run.info.frame_set_id)
        if run.frame_set.is_closed and not run.leased and run.frame_set.saved <= released_frames:
            return list(run.info.attachments.values())
        return [each for name, each in run.info.attachments.items() if run.is_drained and name != START_ATTACHMENT]

    def plan_file(self, frame_set: FrameSet, numbers: BitMap) -> FilePlan:
        """`numbers` are those of one wedge file. May raise `PartMissError`."""
        copies, archive = self._state.copies.get_frame_copies(frame_set.frame_set_id), self._state.copies.archive
        frames = (numbers & frame_set.saved) - copies.released.numbers
        unarchived_frames = frames - copies.find_archived_frames(archive.archive_id if archive else None)
        non_hits = self._discards.find_non_hits(frame_set, unarchived_frames)
        return FilePlan(numbers, frames - non_hits, non_hits)

    # The order of releases

    def _find_fullest_receiver(self) -> tuple[float, int]:
        """Return the share of its space that the fullest receiver uses, and the size of that space in bytes."""
        sizes = [
            (health.used_bytes, health.used_bytes + max(health.free_bytes, 0))
            for receiver in self._state.locations.list_writable_receivers()
            if (health := receiver.health) and health.disk_ids and health.used_bytes > 0
        ]
        return max(((used_bytes / size, size) for used_bytes, size in sizes), default=(0.0, 0))

    @property
    def is_space_short(self) -> bool:
        return self._find_fullest_receiver()[0] > RELEASE_THRESHOLD

    @property
    def is_lagging(self) -> bool:
        return self._find_fullest_receiver()[0] > LAG_THRESHOLD

    @property
    def _needs_unprocessed_wedges(self) -> bool:
        return self.is_lagging or self._state.clock.service - self._preferred_job_time > RECLAIM_SECONDS

    def needs_object_release(self, plans: PlanIndex) -> bool:
        return plans.object_bytes > self._state.settings.object_threshold * self._find_fullest_receiver()[1]

    def iter_release_jobs(
        self, plans: PlanIndex, omitted_run_ids: Collection[int] = ()
    ) -> Iterator[tuple[int, int | None]]:
        """Yield the run id and the wedge index of each job that frees space, best first. None stands for a run job."""

        def iter_plans(class_groups: list[list[int]], kind: WorkKind) -> Iterator[Plan]:
            all_plans = (plan for size_classes in class_groups for plan in plans.iter_release_plans(kind, size_classes))
            return (plan for plan in all_plans if plan.run.run_id not in omitted_run_ids)

        if not self.is_space_short or not self._state.locations.has_all_inventories():
            return
        groups = plans.group_size_classes()
        for class_groups in [[group] for group in groups] if self.is_lagging else [groups]:
            yield from self._iter_class_jobs(partial(iter_plans, class_groups), self.needs_object_release(plans))

    def _iter_class_jobs(
        self, iter_plans: Callable[[WorkKind], Iterator[Plan]], releases_objects: bool
    ) -> Iterator[tuple[int, int | None]]:
        object_plans = iter_plans(WorkKind.OBJECTS) if releases_objects else ()
        for job in self._iter_preferred_jobs(iter_plans(WorkKind.PROCESSED_WEDGES), object_plans):
            self._preferred_job_time = self._state.clock.service
            yield job
        for plan in iter_plans(WorkKind.UNPROCESSED_WEDGES) if self._needs_unprocessed_wedges else ():
            wedge_indexes, frame_set = plan.unprocessed_wedges, plan.run.frame_set
            if frame_set.active_sessions and frame_set.saved and not self.is_lagging:
                wedge_indexes = wedge_indexes - BitMap([frame_set.saved.max() // plan.run.info.file_wedge_size])
            yield from self._iter_wedge_jobs(plan.run, wedge_indexes)
        for plan in iter_plans(WorkKind.UNPROCESSED_WEDGES) if self.is_lagging else ():
            yield from self._iter_wedge_jobs(plan.run, plan.unprocessed_wedges, LEASE_GRACE_SECONDS)

    def _iter_preferred_jobs(
        self, processed_plans: Iterable[Plan], object_plans: Iterable[Plan]
    ) -> Iterator[tuple[int, int | None]]:
        for plan in processed_plans:
            yield from self._iter_wedge_jobs(plan.run, plan.processed_wedges)
        for plan in object_plans:
            if not self._guard.find_obstacle(plan.run.frame_set, BitMap()):
                yield from ((run_id, None) for run_id in plan.object_bytes if run_id in self._state.runs)

    def _iter_wedge_jobs(
        self, run: Run, wedge_indexes: BitMap, grace_seconds: float = math.inf
    ) -> Iterator[tuple[int, int]]:
        """Omit the wedges whose job would release nothing now."""
        frame_set = run.frame_set
        if not wedge_indexes or self._guard.find_obstacle(frame_set, BitMap()):
            return
        for wedge_index in wedge_indexes:
            numbers = bitmaps.expand_blocks(BitMap([wedge_index]), run.info.file_wedge_size)
            frames = self._select_idle_frames(frame_set, numbers, grace_seconds)
            if frames and not self._guard.find_obstacle(frame_set, numbers):
                yield run.run_id, wedge_index

    def _select_idle_frames(self, frame_set: FrameSet, numbers: BitMap, grace_seconds: float) -> BitMap:
        """Return the frames among `numbers` that are not released, and whose copies nobody is counting on just now.

        A worker whose lease is younger than `grace_seconds` reads from the receivers. A copy that is not in the
        inventories yet would be taken for a repeat of the released frame.
        """
        locations = self._state.locations
        frames = (numbers & frame_set.saved) - locations.get_released_frames(frame_set.frame_set_id)
        for run in self._state.list_runs(frame_set):
            leases = self._scheduler.list_leases(run, bitmaps.find_overlapping_blocks(frames, run.info.wedge_size))
            oldest_start_time = self._state.clock.service - grace_seconds
            leased_wedges = BitMap(lease.wedge.wedge_index for lease in leases if lease.start_time > oldest_start_time)
            frames -= bitmaps.expand_blocks(leased_wedges, run.info.wedge_size)
        for series in locations.list_series(frame_set.frame_set_id):
            if series.holds_frames:
                frames -= locations.unsettled.get(series, BitMap())
        return frames

    def describe_obstacle(self, plans: PlanIndex) -> str | None:
        """Return why an archiver that may release has nothing to do although space is short, if that is so."""
        if not self.is_lagging or next(self.iter_release_jobs(plans), None):
            return None
        for kind in (WorkKind.PROCESSED_WEDGES, WorkKind.UNPROCESSED_WEDGES):
            for plan in plans.iter_plans(kind):
                frame_set = plan.run.frame_set
                obstacle = self._guard.find_obstacle(frame_set, bitmaps.create_range(0, frame_set.extent))
                return f"run {plan.run.info.name}: {obstacle or 'its remaining wedges are leased or just saved'}"
        return "every saved frame is released; check what else uses the receivers' disks"

    # Decisions

    def finish_wedge_job(
        self,
        frame_set: FrameSet,
        plan: FilePlan,
        verified_frames: BitMap,
        described_frames: BitMap,
        ends_in_release: bool,
    ) -> None:
        """Discard and release what the file permits. May raise `PartMissError`, before it does either."""
        state, copies = self._state, self._state.copies.get_frame_copies(frame_set.frame_set_id)
        for session_id in frame_set.sessions if plan.non_hits else ():
            if (series := Series(frame_set.frame_set_id, session_id)) not in state.locations.reported_series:
                state.retain_unreported_repeats(series, plan.non_hits)
        frames = (plan.frames | plan.non_hits) - copies.released.numbers
        evidence = Evidence(verified_frames, described_frames & plan.non_hits)
        removable_frames = self._guard.select_removable_records(frame_set, plan.numbers, frames, evidence)
        copies.discarded.update_numbers(state.batches, removable_frames - verified_frames, frames | verified_frames)
        state.locations.release_unreadable_repeats(frame_set.frame_set_id, verified_frames)
        if ends_in_release:
            if not self._needs_unprocessed_wedges:
                removable_frames -= self._select_unprocessed(frame_set, removable_frames)
            grace_seconds = LEASE_GRACE_SECONDS if self.is_lagging else math.inf
            self._release_frames(frame_set, self._select_idle_frames(frame_set, removable_frames, grace_seconds))

    def _release_frames(self, frame_set: FrameSet, frames: BitMap) -> None:
        """Release `frames`, and then store which discarded ones were required in a sealed session.

        No write of a sealed session is confirmed in two failure domains, unless a forced finish has ended its seal. A
        copy of such a frame in that series therefore predates the release, and is no repeat, whenever its receiver
        returns. A takeover between the two writes only leaves those copies as possible repeats.
        """
        state, locations = self._state, self._state.locations
        copies = state.copies.get_frame_copies(frame_set.frame_set_id)
        frames_by_series = {
            series: frames & copies.discarded.numbers & locations.required[series]
            for series in locations.list_series(frame_set.frame_set_id)
            if (record := frame_set.sessions.get(series.origin))
            and record.state == SessionState.SEALED
            and not record.is_abandoned
        }
        state.release_frames(frame_set, frames)
        for series, numbers in frames_by_series.items():
            copies.get_bitmap(series.origin).update_numbers(state.batches, numbers)
            bitmaps.add_numbers(locations.released_after_seal, series, numbers)

    def release_objects(self, run: Run, verified_objects: list[RecordSet]) -> None:
        """Release the results and attachments of `run` that were just read back from the archive."""
        locations = self._state.locations
        attachments = index_objects(self._list_releasable_attachments(run))
        for records in verified_objects:
            if (series := records.series) in locations.list_series(run.run_id):
                kept_numbers = locations.metadata.get(series, BitMap()) - attachments.get(series, BitMap())
                numbers, evidence = locations.required[series] - kept_numbers, Evidence(records.decode_numbers())
                removable = self._guard.select_removable_records(run.frame_set, BitMap(), numbers, evidence)
                self._state.release_objects(series, removable)
