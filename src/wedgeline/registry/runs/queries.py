"""The reads of one run."""

import numpy as np

from wedgeline.protocol import control, limits
from wedgeline.protocol.status import WedgeEvent, WedgeState
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import list_gaps
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.run_status import RunReporter
from wedgeline.registry.schema import WedgeRecord
from wedgeline.registry.state import State

MAX_PAGE_SIZE = 100_000
MAX_MAP_WEDGE_COUNT = 16 << 20


def describe_results(wedges: list[WedgeRecord]) -> list[control.AcceptedResult]:
    return [
        control.AcceptedResult(
            wedge.wedge_index, result.cursor, result.worker_id, result.pointer, result.counters, result.hit_frames
        )
        for wedge in wedges
        if (result := wedge.result)
    ]


class RunQueries:
    def __init__(self, state: State, reporter: RunReporter) -> None:
        self._state = state
        self._reporter = reporter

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
        return control.RunStatusReply(self._reporter.describe_run(run, request.gap_limit))

    def get_gaps(self, _: PendingCall, request: control.GetGaps) -> control.Reply:
        limits.validate_range("limit", request.limit, 0, MAX_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        gap_classes = self._reporter.classify_lost_frames(run) if request.is_lost else run.frame_set.classify_gaps()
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
