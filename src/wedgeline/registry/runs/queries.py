"""The reads of one run."""

import itertools
import math

import numpy as np

from wedgeline.protocol import control, limits
from wedgeline.protocol.status import FailingWedge, RunStatus, WedgeEvent, WedgeState
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import GapClass, list_gaps
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.replicas.inventory import Inventory
from wedgeline.registry.runs.run import Run
from wedgeline.registry.schema import SessionState, WedgeRecord
from wedgeline.registry.state import State

MAX_PAGE_SIZE = 100_000
MAX_FAILING_WEDGE_COUNT = 100
MAX_MAP_WEDGE_COUNT = 16 << 20
LOST_REASON = "no reachable receiver holds a copy"


def describe_results(wedges: list[WedgeRecord]) -> list[control.AcceptedResult]:
    return [
        control.AcceptedResult(wedge.wedge_index, result.cursor, result.worker_id, result.pointer, result.counters)
        for wedge in wedges
        if (result := wedge.result)
    ]


class RunQueries:
    def __init__(self, state: State) -> None:
        self._state = state

    def get_frame_table(self, _: PendingCall, request: control.GetFrameTable) -> control.Reply:
        limits.validate_range("frame_count", request.frame_count, 0, MAX_PAGE_SIZE)
        stop = min(request.first_frame + request.frame_count, limits.MAX_FRAME_COUNT)
        rows = self._state.get_run(request.run_id).frame_set.get_rows(bitmaps.create_range(request.first_frame, stop))
        return control.FrameTable(rows.tobytes())

    def get_run_status(self, call: PendingCall, request: control.GetRunStatus) -> control.Reply | Topic:
        limits.validate_range("gap_limit", request.gap_limit, 0, MAX_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        if not run.is_drained and self._state.clock.monotonic < call.deadline:
            return Topic(TopicKind.DRAINED, run.run_id)
        return control.RunStatusReply(self.describe_run(run, request.gap_limit))

    def get_gaps(self, _: PendingCall, request: control.GetGaps) -> control.Reply:
        limits.validate_range("limit", request.limit, 0, MAX_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        gap_classes = self._classify_lost_frames(run) if request.is_lost else run.frame_set.classify_gaps()
        return control.GapList(list_gaps(gap_classes, min(request.first_frame, limits.MAX_FRAME_COUNT), request.limit))

    def get_result(self, _: PendingCall, request: control.GetResult) -> control.Reply:
        wedge = self._state.get_run(request.run_id).get_wedge(request.wedge_index)
        return control.ResultList(describe_results([wedge] if wedge else []))

    def list_results(self, call: PendingCall, request: control.ListResults) -> control.Reply | Topic:
        """`is_drained` is set only on the page that holds the last result, or after it."""
        run = self._state.get_run(request.run_id)
        wedges = run.list_committed(request.after)
        if not wedges and not run.is_drained and self._state.clock.monotonic < call.deadline:
            return Topic(TopicKind.RESULT, run.run_id)
        is_last_page = request.after + len(wedges) >= len(run.completed)
        return control.ResultList(describe_results(wedges), run.is_drained and is_last_page)

    def get_wedge_history(self, _: PendingCall, request: control.GetWedgeHistory) -> control.Reply:
        wedge = self._state.get_run(request.run_id).get_wedge(request.wedge_index)
        if wedge is None:
            return control.WedgeHistory([])
        return control.WedgeHistory([WedgeEvent(*event) for event in wedge.events], wedge.omitted_event_count)

    def get_wedge_map(self, _: PendingCall, request: control.GetWedgeMap) -> control.Reply:
        run = self._state.get_run(request.run_id)
        wedge_count = run.wedge_count
        limits.validate_range("the wedge count of a wedge map", wedge_count, 0, MAX_MAP_WEDGE_COUNT)
        states = np.full(wedge_count, WedgeState.GAP, np.uint8)
        expected_frames = bitmaps.create_range(0, wedge_count * run.info.wedge_size) - bitmaps.compute_union(
            gap_class.frames for gap_class in run.frame_set.classify_gaps() if not gap_class.is_pending
        )
        for wedges, wedge_state in (
            (bitmaps.find_full_blocks(expected_frames, run.info.wedge_size), WedgeState.FILLING),
            (run.ready, WedgeState.READY),
            (run.failing, WedgeState.FAILING),
            (run.leased, WedgeState.LEASED),
            (run.completed, WedgeState.DONE),
        ):
            states[bitmaps.convert_to_array(wedges)] = wedge_state
        return control.WedgeMap(states.tobytes())

    def get_required_records(self, _: PendingCall, request: control.GetRequiredRecords) -> control.Reply:
        run, locations = self._state.get_run(request.run_id), self._state.locations
        required = locations.list_required(run.info.frame_set_id) + locations.list_required(run.run_id)
        return control.RequiredRecords([records for records, _ in required])

    def _classify_lost_frames(self, run: Run) -> list[GapClass]:
        frames = self._state.locations.find_lost_frames(run.info.frame_set_id)
        return [GapClass.create(LOST_REASON, False, frames)] if frames else []

    def count_workers(self, processor: str | None) -> int:
        """Count worker ids, because a slot claims its next wedge while it commits the last. None: of all processors."""
        runs = self._state.runs.values() if processor is None else self._state.list_undrained_runs(processor)
        holder_ids = {lease.worker_id for run in runs for index in run.leased if (lease := run.wedges[index].lease)}
        return len(holder_ids.union(claim.worker_id for claim in self._state.parked.list_claims(processor)))

    def _list_failing_wedges(self, run: Run) -> list[FailingWedge]:
        now = self._state.clock.service
        return [
            FailingWedge(
                index,
                run.wedges[index].failure_count,
                run.wedges[index].failure_reason,
                max(run.waiting[index].retry_time - now, 0.0) if index in run.waiting else 0.0,
            )
            for index in itertools.islice(run.failing, MAX_FAILING_WEDGE_COUNT)
        ]

    def describe_run(self, run: Run, gap_limit: int) -> RunStatus:
        frame_set, info, locations = run.frame_set, run.info, self._state.locations
        now = self._state.clock.monotonic
        series_list = locations.list_series(info.frame_set_id) + locations.list_series(run.run_id)
        for series in series_list:
            locations.assess_series(series)

        def count_records(inventory: Inventory, holds_frames: bool) -> int:
            return sum(len(inventory.get(series, ())) for series in series_list if series.holds_frames == holds_frames)

        gap_classes = frame_set.classify_gaps()
        wedge_count = run.wedge_count
        completed_frame_count = len(run.completed) * info.wedge_size
        if wedge_count and wedge_count - 1 in run.completed:
            completed_frame_count -= wedge_count * info.wedge_size - frame_set.extent
        frame_rate, completion_rate = frame_set.frame_rate.get_rate(now), run.completion_rate.get_rate(now)
        wedge_rate = frame_rate / info.wedge_size
        return RunStatus(
            name=info.name,
            processor=info.processor,
            fingerprint=run.record.fingerprint,
            priority=run.record.priority,
            wedge_size=info.wedge_size,
            creation_time=run.record.creation_time,
            is_finished=frame_set.record.frame_count is not None,
            is_drained=run.is_drained,
            is_complete=run.is_drained and not gap_classes,
            is_packed=run.is_packed and frame_set.is_packed,
            finish_reason=frame_set.record.finish_reason,
            frame_count=frame_set.record.frame_count,
            expected_frame_count=info.expected_frame_count,
            saved_frame_count=len(frame_set.saved),
            saved_bytes=frame_set.saved_bytes,
            missing_frame_count=sum(len(gap_class.frames) for gap_class in gap_classes),
            pending_frame_count=sum(len(gap_class.frames) for gap_class in gap_classes if gap_class.is_pending),
            gap_count=sum(len(gap_class.firsts) for gap_class in gap_classes),
            gaps=list_gaps(gap_classes, 0, gap_limit),
            under_replicated_frame_count=count_records(locations.under_replicated, True),
            lost_frame_count=count_records(locations.lost, True),
            lost_frames=list_gaps(self._classify_lost_frames(run), 0, gap_limit),
            under_replicated_object_count=count_records(locations.under_replicated, False),
            lost_object_count=count_records(locations.lost, False),
            watermark=run.watermark,
            wedge_count=wedge_count,
            completed_wedge_count=len(run.completed),
            completed_frame_count=completed_frame_count,
            backlog_wedge_count=run.backlog_wedge_count,
            leased_wedge_count=len(run.leased),
            failing_wedge_count=len(run.failing),
            failing_wedges=self._list_failing_wedges(run),
            sender_count=sum(record.state == SessionState.OPEN for record in frame_set.active_sessions.values()),
            worker_count=self.count_workers(info.processor),
            counters=dict(run.counters),
            ingest_frames_per_second=frame_rate,
            ingest_bytes_per_second=frame_set.byte_rate.get_rate(now),
            completed_wedges_per_second=completion_rate,
            backlog_wedges_per_second=run.full_rate.get_rate(now) - completion_rate,
            mean_wedge_seconds=run.mean_wedge_seconds,
            needed_worker_count=(
                None if run.mean_wedge_seconds is None else math.ceil(wedge_rate * run.mean_wedge_seconds)
            ),
            eta_seconds=estimate_remaining_seconds(run, frame_rate, completion_rate),
            is_exported=frame_set.saved <= frame_set.exported,
            uncounted_record_count=sum(len(locations.unsettled.get(series, ())) for series in series_list),
        )


def estimate_remaining_seconds(run: Run, frame_rate: float, completion_rate: float) -> float | None:
    """The time until the run is drained. Without an expected frame count, the time for the present backlog."""
    if run.is_drained:
        return 0.0
    if not completion_rate:
        return None
    future_frame_count = 0
    if run.frame_set.record.frame_count is None and frame_rate:
        future_frame_count = max((run.info.expected_frame_count or 0) - run.frame_set.extent, 0)
    processing_seconds = (run.backlog_wedge_count + future_frame_count / run.info.wedge_size) / completion_rate
    return max(processing_seconds, future_frame_count / frame_rate if future_frame_count else 0.0)
