"""The status of one run: counts, rates and the time left."""

import itertools
from collections.abc import Iterator, Sequence

from pyroaring import BitMap

from wedgeline.health.findings import StorageStatus
from wedgeline.health.run_rules import assess_run, has_unreadable_data
from wedgeline.health.stage_rules import add_stages
from wedgeline.protocol import control
from wedgeline.protocol.gaps import LATE_REASON
from wedgeline.protocol.groups import sort_groups
from wedgeline.protocol.records import Series
from wedgeline.protocol.status import (
    ARCHIVE_LOSS_REASON,
    CONVERTED_GAP_REASON,
    UNCONVERTED_GAP_REASON,
    FailingWedge,
    Finding,
    Gap,
    RunListName,
    RunStatus,
)
from wedgeline.registry import bitmaps
from wedgeline.registry.archive.generations import is_archived, is_exported
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import GapClass, list_gaps
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.model.run import Run
from wedgeline.registry.paging import PAGE_BYTES, take_page
from wedgeline.registry.runs.archived_records import find_unreachable_wedges
from wedgeline.registry.runs.code_identity import describe_code_difference
from wedgeline.registry.runs.exclusion import find_excludable_gaps
from wedgeline.registry.runs.group_tally import get_group_counts
from wedgeline.registry.runs.labels import get_label_version, get_labels
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import WedgeRecord
from wedgeline.registry.state import State
from wedgeline.registry.status.observer import Observer, WorkerPool

MAX_FAILING_WEDGE_COUNT = 100
MIN_LIST_BYTES = 4096  # The lists of one reply share `PAGE_BYTES`, but each may take this many bytes.
GAP_BYTES = 64  # An encoded `Gap` has at most this many bytes besides its reason.
LOST_REASON = "no reachable receiver holds a copy"


class RunReporter:
    def __init__(self, state: State, observer: Observer, scheduler: Scheduler, sessions: Sessions) -> None:
        self._sessions = sessions
        self._scheduler = scheduler
        self._state = state
        self._observer = observer

    def classify_lost_frames(self, run: Run) -> list[GapClass]:
        """A frame that no reachable receiver holds is not lost while readers get it from the archive."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        absent_frames = self._state.locations.find_lost_frames(run.info.frame_set_id)
        frames_by_reason = {
            LOST_REASON: absent_frames and absent_frames - copies.find_readable_frames(),
            ARCHIVE_LOSS_REASON: copies.find_lost_frames(),
        }
        return [GapClass(reason, False, frames) for reason, frames in frames_by_reason.items() if frames]

    def classify_frames(self, run: Run, list_name: RunListName) -> list[GapClass]:
        """Return the numbers of one list of the status. Those of `LOST_RESULT_WEDGES` are wedge indexes."""
        match list_name:
            case RunListName.GAPS:
                return run.frame_set.classify_gaps()
            case RunListName.LOST_FRAMES:
                return self.classify_lost_frames(run)
            case RunListName.EXCLUDED_FRAMES:
                return run.classify_exclusions()
            case RunListName.LATE_FRAMES:
                return [GapClass(LATE_REASON, False, run.find_late_frames())]
            case RunListName.LOST_RESULT_WEDGES:
                return [GapClass(LOST_REASON, False, self._state.lost_results.find_wedges(run)[1])]

    def awaits_copy_count(self, run: Run) -> bool:
        """Whether a status call should wait, because it would soon know if the finished `run` has lost records."""
        is_finished = run.frame_set.is_finished
        return is_finished and self._observer.is_counting_copies and not self._observer.are_copies_counted(run)

    def _list_series(self, run: Run) -> list[Series]:
        locations = self._state.locations
        return locations.list_series(run.info.frame_set_id) + locations.list_series(run.run_id)

    def is_assessment_overdue(self, run: Run) -> bool:
        """Assess the records of `run` within the budget, and return whether its counts of copies may still be wrong."""
        series_list = self._list_series(run)
        for series in series_list:
            self._state.locations.assess_series(series)
        return self._state.locations.is_assessment_overdue(series_list)

    def list_faults(self, run: Run, first_frame: int, limit: int) -> control.FaultList:
        final_classes, overdue_classes = self._observer.classify_missing_frames(run, run.find_nonblocking_frames())
        return control.FaultList(
            list_gaps(final_classes + overdue_classes, first_frame, limit),
            list_gaps(self.classify_lost_frames(run), first_frame, limit),
            list(self._iter_failing_wedges(run, -(-first_frame // run.info.wedge_size), limit)),
        )

    def _iter_failing_wedges(self, run: Run, first_index: int, limit: int) -> Iterator[FailingWedge]:
        now = self._state.clock.service
        return (
            FailingWedge(
                index,
                run.wedges[index].failure_count,
                run.wedges[index].failure_reason,
                max(run.waiting[index].retry_time - now, 0.0) if index in run.waiting else 0.0,
                has_processor_error(run.wedges[index]),
                sum(kind == "expired" for kind, *_ in run.wedges[index].events),
            )
            for index in itertools.islice(bitmaps.iter_from(run.failing, first_index), limit)
        )

    def describe_runs(self, runs: Sequence[Run], gap_limit: int) -> list[RunStatus]:
        """The figures that depend on other runs are computed once for all of `runs`."""
        defects = list(self._observer.defects)
        storage = self._observer.describe_storage(defects)
        all_runs = dict.fromkeys(member for run in runs for member in (run, *run.stages))
        processors = dict.fromkeys(run.info.processor for run in all_runs)
        pools = {processor: self._observer.measure_pool(processor) for processor in processors}
        list_bytes = max(PAGE_BYTES // (len(RunListName) * max(len(all_runs), 1)), MIN_LIST_BYTES)
        statuses = {
            run: self.describe_run(run, gap_limit, list_bytes, pools[run.info.processor], storage, defects)
            for run in all_runs
        }
        for run in runs:
            if run.stages:
                add_stages(statuses[run], [statuses[stage] for stage in run.stages])
        return [statuses[run] for run in runs]

    def describe_run(
        self,
        run: Run,
        gap_limit: int,
        list_bytes: int,
        pool: WorkerPool,
        storage: StorageStatus,
        defects: list[Finding],
    ) -> RunStatus:
        frame_set, info, locations = run.frame_set, run.info, self._state.locations
        now = self._state.clock.monotonic
        series_list = self._list_series(run)
        are_copies_counted = self._observer.are_copies_counted(run) and not self.is_assessment_overdue(run)

        def count_records(inventory: Inventory, holds_frames: bool) -> int:
            return sum(len(inventory.get(series, ())) for series in series_list if series.holds_frames == holds_frames)

        truncated_lists: set[RunListName] = set()

        def list_first_gaps(list_name: RunListName, classes: list[GapClass]) -> list[Gap]:
            gap_bytes = GAP_BYTES + max((len(each.reason.encode()) for each in classes), default=0)
            limit = min(gap_limit, max(list_bytes // gap_bytes, 1))
            gaps = list_gaps(classes, 0, limit + 1)
            if len(gaps) > limit:
                truncated_lists.add(list_name)
            return gaps[:limit]

        copies = self._state.copies.get_frame_copies(info.frame_set_id)
        gap_classes = frame_set.classify_gaps()
        wedge_count = run.wedge_count
        exclusions = run.classify_exclusions()
        nonblocking_frames = run.find_nonblocking_frames(exclusions)
        blocking_frames = frame_set.find_final_gaps() - nonblocking_frames
        lost_result_count, lost_result_wedges = self._state.lost_results.find_wedges(run)
        lost_classes = self.classify_lost_frames(run)
        lost_frames = bitmaps.compute_union(each.frames for each in lost_classes)
        frame_rate, completion_rate = frame_set.frame_rate.get_rate(now), run.completion_rate.get_rate(now)
        gateway_lost_frame_count = 0
        if run.acquisition_facts.source and info.on_gap == "exclude":
            stored_reasons = CONVERTED_GAP_REASON, UNCONVERTED_GAP_REASON
            losses = (each for each in gap_classes if not each.is_pending and each.reason not in stored_reasons)
            gateway_lost_frame_count = sum(len(each.frames) for each in losses)
        has_hung_reads = any(receiver.has_hung_reads for receiver in locations.receivers.values())
        owner, late_frames = run.get_owner(), run.find_late_frames()
        group_counts, are_groups_lagging = get_group_counts(run)
        status = RunStatus(
            name=info.name,
            processor=info.processor,
            fingerprint=run.record.fingerprint,
            code_difference=describe_code_difference(run.record),
            priority=run.record.priority,
            labels=get_labels(self._state, run),
            label_version=get_label_version(self._state, run),
            wedge_size=info.wedge_size,
            creation_time=run.record.creation_time,
            is_finished=frame_set.is_finished,
            is_drained=run.is_drained,
            is_complete=False,
            are_copies_counted=are_copies_counted,
            required_lost_frame_count=len(lost_frames - run.excluded),
            hung_record_count=sum(
                len(locations.find_hung_records(series) - (run.excluded if series.holds_frames else BitMap()))
                for series in (series_list if has_hung_reads else ())
            ),
            is_packed=run.is_packed,
            finish_reason=frame_set.record.finish_reason,
            frame_count=frame_set.frame_count,
            expected_frame_count=info.expected_frame_count,
            saved_frame_count=len(frame_set.saved),
            saved_bytes=frame_set.saved_bytes,
            missing_frame_count=sum(len(gap_class.frames) for gap_class in gap_classes),
            pending_frame_count=sum(len(gap_class.frames) for gap_class in gap_classes if gap_class.is_pending),
            gap_count=sum(gap_class.gap_count for gap_class in gap_classes),
            gaps=list_first_gaps(RunListName.GAPS, gap_classes),
            under_replicated_frame_count=count_records(locations.under_replicated, True)
            + locations.count_unreported_single_copies(info.frame_set_id),
            lost_frame_count=len(lost_frames),
            archived_frame_count=len(copies.find_archived_frames()),
            released_frame_count=len(copies.released.numbers),
            discarded_frame_count=len(copies.discarded.numbers),
            hit_frame_count=run.hit_frame_count,
            unmarked_wedge_count=len(run.completed) - run.marked_wedge_count,
            undeclared_wedge_count=run.inferred_result_count,
            unverified_result_count=len(run.completed) - run.complete_result_count,
            unreachable_wedge_count=len(find_unreachable_wedges(self._state, run) - run.awaiting_parent),
            unreadable_wedge_count=self._scheduler.count_unreadable_wedges(run),
            lost_frames=list_first_gaps(RunListName.LOST_FRAMES, lost_classes),
            under_replicated_object_count=count_records(locations.under_replicated, False),
            lost_object_count=count_records(locations.lost, False),
            watermark=run.watermark,
            wedge_count=wedge_count,
            completed_wedge_count=len(run.completed),
            completed_frame_count=run.count_completed_frames(),
            omitted_non_hit_count=run.count_omitted_non_hits(),
            backlog_wedge_count=run.backlog_wedge_count,
            leased_wedge_count=len(run.leased),
            failing_wedge_count=len(run.failing),
            failing_wedges=take_page(self._iter_failing_wedges(run, 0, MAX_FAILING_WEDGE_COUNT), list_bytes),
            sender_count=len(frame_set.list_open_sessions()),
            worker_count=pool.worker_count,
            lost_result_count=lost_result_count,
            lost_result_wedges=list(itertools.islice(lost_result_wedges, min(gap_limit, list_bytes // GAP_BYTES))),
            parent=run.parent.info.name if run.parent else None,
            owner=None if owner is run else owner.info.name,
            stages=[stage.info.name for stage in run.stages],
            awaiting_parent_wedge_count=len(run.awaiting_parent),
            is_paused=run.record.is_paused,
            is_finish_pending=frame_set.record.finish is not None and not frame_set.is_finished,
            pause_reason=run.record.pause_reason,
            has_unordered_frames=frame_set.record.has_unordered_frames or frame_set.record.is_order_unknown,
            series_dates=frame_set.record.series_dates,
            incomplete_frame_count=frame_set.record.incomplete_frame_count,
            gateway_lost_frame_count=gateway_lost_frame_count,
            skipped_frame_numbers=run.acquisition_facts.skipped_frame_numbers,
            # A reprocessed run inherits the metadata, but may have a corrected geometry.
            geometry_error=None if info.original_run else run.acquisition_facts.geometry_error,
            attachment_error=None if info.original_run else run.acquisition_facts.attachment_error,
            settings_error=None if info.original_run else run.acquisition_facts.settings_error,
            lost_series_ids=[] if info.original_run else run.acquisition_facts.lost_series_ids,
            unprocessed_reason=_find_unprocessed_reason(run),
            is_short_of_armed_count=_is_short_of_armed_count(run),
            non_hit_frame_count=len(run.exclusions.by_reason.get(control.NON_HIT_REASON, ())),
            has_selected_frames=run.has_selected_frames,
            excluded_frame_count=sum(len(exclusion.frames) for exclusion in exclusions),
            excluded_frames=list_first_gaps(RunListName.EXCLUDED_FRAMES, exclusions),
            blocking_frame_count=len(blocking_frames),
            late_frame_count=len(late_frames),
            late_frames=list_first_gaps(RunListName.LATE_FRAMES, [GapClass(LATE_REASON, False, late_frames)]),
            is_frame_count_uncertain=frame_set.is_frame_count_uncertain,
            is_frame_count_provisional=frame_set.record.provisional_frame_count is not None,
            untaken_frame_count=frame_set.count_untaken_frames(),
            excludable_frame_count=len(blocking_frames & find_excludable_gaps(frame_set)) if blocking_frames else 0,
            skipped_wedge_count=len(run.skipped),
            counters=dict(run.counters),
            group_by=info.group_by,
            groups=sort_groups(group_counts),
            added_metadata_keys=sorted(frame_set.chunks.keys),
            metadata_chunk_count=len(frame_set.chunks.entries),
            are_groups_lagging=are_groups_lagging,
            group_problem=run.tally_problem,
            ingest_frames_per_second=frame_rate,
            ingest_bytes_per_second=frame_set.byte_rate.get_rate(now),
            completed_wedges_per_second=completion_rate,
            backlog_wedges_per_second=run.full_rate.get_rate(now) - completion_rate,
            mean_wedge_seconds=run.mean_wedge_seconds,
            eta_seconds=estimate_remaining_seconds(run, frame_rate, completion_rate),
            is_exported=is_exported(self._state, run),
            is_archived=is_archived(self._state, run),
            unreadable_directory=copies.find_unreadable_directory(),
            lacks_archived_objects=copies.lacks_objects(run.run_id),
            uncounted_record_count=locations.count_unassessed_records(series_list),
        )
        if len(status.lost_result_wedges) < len(lost_result_wedges) or self._state.lost_results.is_searching(run):
            truncated_lists.add(RunListName.LOST_RESULT_WEDGES)
        status.truncated_lists = [name for name in RunListName if name in truncated_lists]
        status.is_complete = run.is_drained and not blocking_frames and not has_unreadable_data(status)
        self._observer.add_observations(run, status, pool, nonblocking_frames)
        status.findings += defects
        assess_run(status, storage)
        return status


def _find_unprocessed_reason(run: Run) -> str | None:
    """A further run over the frames is the remedy: a reprocessed one, or the one with a late start message."""
    is_unprocessed = run.info.processor is None and len(run.frame_set.run_ids) == 1
    return run.acquisition_facts.describe_missing_processor() if is_unprocessed and not run.info.original_run else None


def _is_short_of_armed_count(run: Run) -> bool:
    """Only a gateway finishes a run `until_next_sender`, and the finish of any other client clears that flag."""
    record = run.frame_set.record
    if not run.acquisition_facts.source or record.frame_count is None or record.finish is None:
        return False
    return record.finish.until_next_sender and record.frame_count < (run.info.expected_frame_count or 0)


def has_processor_error(wedge: WedgeRecord) -> bool:
    """Return whether a worker reported the last failure of `wedge`."""
    kinds = [kind for kind, *_ in wedge.events if kind in ("failed", "expired", "disconnected")]
    return not kinds or kinds[-1] == "failed"


def estimate_remaining_seconds(run: Run, frame_rate: float, completion_rate: float) -> float | None:
    """The time until the run is drained. Without an expected frame count, the time for the present backlog."""
    if run.is_drained:
        return 0.0
    if not completion_rate:
        return None
    future_frame_count = 0
    if not run.frame_set.is_finished and frame_rate:
        future_frame_count = max((run.info.expected_frame_count or 0) - run.frame_set.extent, 0)
    wedge_count = run.backlog_wedge_count + len(run.awaiting_parent)
    processing_seconds = (wedge_count + future_frame_count / run.info.wedge_size) / completion_rate
    return max(processing_seconds, future_frame_count / frame_rate if future_frame_count else 0.0)
