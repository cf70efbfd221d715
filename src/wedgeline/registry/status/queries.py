"""The reads of one run."""

from collections.abc import Iterator

import numpy as np
from pyroaring import BitMap

from wedgeline.protocol import control, limits
from wedgeline.protocol.gaps import mark_pending_gaps
from wedgeline.protocol.records import RecordSet
from wedgeline.protocol.status import RunListName, RunStatus, WedgeEvent, WedgeState
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.report_barrier import (
    find_unconfirmed_frames,
    request_frame_reports,
    request_reports,
)
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import FrameSet, list_gaps
from wedgeline.registry.model.run import Run
from wedgeline.registry.paging import take_page
from wedgeline.registry.parking import INVENTORY_TOPIC, NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.runs.archived_records import locate_archived_frames, locate_archived_objects
from wedgeline.registry.runs.group_tally import is_tally_current
from wedgeline.registry.schema import WedgeRecord
from wedgeline.registry.state import State
from wedgeline.registry.status.run_status import RunReporter

MAX_PAGE_SIZE = 100_000
LIST_PAGE_CONTAINER_COUNT = 128  # The bitmaps of one `ListPage` have this many containers, of up to 8 KiB each.
TALLY_TIMEOUT = 3.0  # A status waits this long for the tally of its groups, and then says that it lags.
COPY_COUNT_TIMEOUT = 2.0  # The status of a finished run waits this long for its copies to be counted after a loss.
MAP_PAGE_SIZE = 2 << 20


def describe_results(state: State, run: Run, wedges: list[WedgeRecord]) -> Iterator[control.AcceptedResult]:
    has_final_loss = bool(state.locations.lost) and state.locations.is_loss_final
    return (
        control.AcceptedResult(
            wedge.wedge_index,
            result.cursor,
            result.worker_id,
            result.pointer,
            result.counters,
            result.hit_frames,
            run.encode_excluded_frames(wedge.wedge_index),
            is_lost := has_final_loss and state.locations.is_object_lost(result.pointer),
            result.is_complete,
            result.groups.frames if result.groups else None,
            result.payload,
            result.groups.crystal_counts if result.groups else None,
            result.unclassified_frames,
            is_quarantined=is_lost and state.locations.is_object_quarantined(result.pointer),
        )
        for wedge in wedges
        if (result := wedge.result)
    )


class RunQueries:
    def __init__(self, state: State, sessions: Sessions, reporter: RunReporter, sealer: Sealer) -> None:
        self._state = state
        self._sessions = sessions
        self._reporter = reporter
        self._sealer = sealer

    def get_frame_table(self, call: PendingCall, request: control.GetFrameTable) -> control.Reply | Topic:
        limits.validate_range("frame_count", request.frame_count, 0, MAX_PAGE_SIZE)
        frame_set = self._state.get_sender_run(request.run_id, request.frame_set_id).frame_set
        stop = min(request.first_frame + request.frame_count, limits.MAX_FRAME_COUNT)
        numbers = bitmaps.create_range(request.first_frame, stop)
        is_current = False
        absent_frames = numbers - frame_set.saved
        if request.awaits_reports and not request.is_for_repeats:
            self._sealer.await_discarded_repeats(call, frame_set, numbers)
        if request.awaits_reports and frame_set.active_sessions and absent_frames:
            if request_frame_reports(call, frame_set, absent_frames):
                return Topic(TopicKind.REPORT, frame_set.frame_set_id)
            is_current = not request_reports(call, frame_set, frame_set.active_sessions.values())
            is_current = is_current and not self._sealer.find_unrestored_repeats(frame_set)
        next_frame, saved = None, frame_set.saved
        if is_current or not (request.awaits_reports and frame_set.active_sessions):
            next_frame = saved.next_set_bit(stop) if saved and stop <= saved.max() else limits.MAX_FRAME_COUNT
        return control.FrameTable(
            (frame_set.get_pinned_rows if request.is_for_repeats else frame_set.get_rows)(numbers).tobytes(),
            frame_set.record.stripe_size,
            is_current,
            locate_archived_frames(self._state, frame_set, numbers),
            self._encode_final_losses(call, frame_set, numbers),
            next_frame,
        )

    def _encode_final_losses(self, call: PendingCall, frame_set: FrameSet, numbers: BitMap) -> bytes | None:
        locations = self._state.locations
        if not locations.lost or not locations.is_loss_final:
            return None
        frames = locations.find_lost_frames(frame_set.frame_set_id) & numbers
        frames -= self._state.copies.get_frame_copies(frame_set.frame_set_id).find_archived_frames()
        return (
            bitmaps.serialize_bitmap(frames) if frames and not request_frame_reports(call, frame_set, frames) else None
        )

    def get_run_status(self, call: PendingCall, request: control.GetRunStatus) -> control.Reply | Topic:
        limits.validate_range("gap_limit", request.gap_limit, 0, MAX_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        if not run.is_drained and self._state.clock.monotonic < call.deadline:
            return Topic(TopicKind.DRAINED, run.run_id)
        is_counting = any(not (is_tally_current(each) or each.tally_problem) for each in (run, *run.stages))
        if is_counting and self._state.clock.monotonic < call.deadline + TALLY_TIMEOUT:
            return Topic(TopicKind.PACKED_PART)
        [status] = self.describe_current_runs(call, [run], request.gap_limit)
        return control.RunStatusReply(status)

    def describe_current_runs(self, call: PendingCall, runs: list[Run], gap_limit: int) -> list[RunStatus]:
        """Park `call` until the status of each of `runs` shows everything that had happened when it arrived."""
        if any(map(self._reporter.awaits_copy_count, runs)):
            raise NotReadyError(INVENTORY_TOPIC)
        if self._state.clock.monotonic < call.arrival_time + COPY_COUNT_TIMEOUT and any(
            run.frame_set.is_finished and self._reporter.is_assessment_overdue(run) for run in runs
        ):
            raise NotReadyError(INVENTORY_TOPIC)
        unconfirmed_frames = [find_unconfirmed_frames(self._state, call, run.frame_set) for run in runs]
        if gap_limit and any(map(self._state.lost_results.is_awaited, runs)):
            raise NotReadyError(Topic(TopicKind.PACKED_PART))
        statuses = self._reporter.describe_runs(runs, gap_limit)
        for frames, status in zip(unconfirmed_frames, statuses, strict=True):
            mark_pending_gaps(frames, status.gaps, status.lost_frames)
        return statuses

    def get_list_page(self, call: PendingCall, request: control.GetListPage) -> control.Reply | Topic:
        run, list_name, lost_results = self._state.get_run(request.run_id), request.list_name, self._state.lost_results
        lists_wedges, unconfirmed_frames = list_name is RunListName.LOST_RESULT_WEDGES, BitMap()
        if lists_wedges and lost_results.is_search_advancing(run):
            return Topic(TopicKind.PACKED_PART)
        if list_name in (RunListName.GAPS, RunListName.LOST_FRAMES):
            unconfirmed_frames = find_unconfirmed_frames(self._state, call, run.frame_set)
        classes, first = (
            self._reporter.classify_frames(run, list_name),
            min(request.first_number, limits.MAX_FRAME_COUNT),
        )
        stop = bitmaps.find_container_stop([each.frames for each in classes], first, LIST_PAGE_CONTAINER_COUNT)[0]
        numbers = bitmaps.create_range(first, stop)
        pages = [(each, each.frames & numbers) for each in classes]
        return control.ListPage(
            [(each.reason, each.is_pending, bitmaps.serialize_bitmap(frames)) for each, frames in pages if frames],
            stop if any(each.frames and each.frames.max() >= stop for each in classes) else None,
            bitmaps.serialize_bitmap(unconfirmed_frames & bitmaps.compute_union(frames for _, frames in pages)),
            lists_wedges and lost_results.is_searching(run),
        )

    def get_gaps(self, call: PendingCall, request: control.GetGaps) -> control.Reply:
        limits.validate_range("limit", request.limit, 0, MAX_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        first_frame = min(request.first_frame, limits.MAX_FRAME_COUNT)
        if request.is_excluded:
            return control.GapList(list_gaps(run.classify_exclusions(), first_frame, request.limit))
        unconfirmed_frames = find_unconfirmed_frames(self._state, call, run.frame_set)
        gap_classes = self._reporter.classify_lost_frames(run) if request.is_lost else run.frame_set.classify_gaps()
        gaps = list_gaps(gap_classes, first_frame, request.limit)
        mark_pending_gaps(unconfirmed_frames, gaps)
        return control.GapList(gaps)

    def list_faults(self, call: PendingCall, request: control.ListFaults) -> control.Reply:
        limits.validate_range("limit", request.limit, 0, limits.MAX_FAULT_PAGE_SIZE)
        run = self._state.get_run(request.run_id)
        unconfirmed_frames = find_unconfirmed_frames(self._state, call, run.frame_set)
        faults = self._reporter.list_faults(run, min(request.first_frame, limits.MAX_FRAME_COUNT), request.limit)
        mark_pending_gaps(unconfirmed_frames, faults.missing_frames, faults.lost_frames)
        return faults

    def get_result(self, _: PendingCall, request: control.GetResult) -> control.Reply:
        run = self._state.get_run(request.run_id)
        wedge = run.get_wedge(request.wedge_index)
        return control.ResultList(list(describe_results(self._state, run, [wedge] if wedge else [])))

    def list_results(self, call: PendingCall, request: control.ListResults) -> control.Reply | Topic:
        """`is_drained` is set only on the page that holds the last result, or after it."""
        run = self._state.get_run(request.run_id)
        part_index, locations = run.find_cursor_part(request.after), self._state.locations
        if (
            part_index is not None
            and locations.may_abandon_parts
            and locations.is_object_lost(run.parts.entries[part_index].part.pointer)
        ):
            return control.ResultList([], lost_count=run.parts.entry_offsets[part_index + 1] - request.after)
        wedges = run.list_committed(request.after)
        if not wedges and not run.is_drained and self._state.clock.monotonic < call.deadline:
            return Topic(TopicKind.RESULT, run.run_id)
        results = take_page(describe_results(self._state, run, wedges))
        is_last_page = request.after + len(results) >= len(run.completed)
        return control.ResultList(results, run.is_drained and is_last_page)

    def get_archived_objects(self, _: PendingCall, request: control.GetArchivedObjects) -> control.Reply:
        run = self._state.get_run(request.run_id)
        return locate_archived_objects(self._state, run, self._state.locations.get_released_objects(run.run_id))

    def get_wedge_history(self, _: PendingCall, request: control.GetWedgeHistory) -> control.Reply:
        wedge = self._state.get_run(request.run_id).get_wedge(request.wedge_index)
        if wedge is None:
            return control.WedgeHistory([])
        return control.WedgeHistory([WedgeEvent(*event) for event in wedge.events], wedge.omitted_event_count)

    def get_wedge_map(self, call: PendingCall, request: control.GetWedgeMap) -> control.Reply:
        run = self._state.get_run(request.run_id)
        wedge_count = run.wedge_count
        first = min(request.first_index, wedge_count)
        indexes = bitmaps.create_range(first, min(first + MAP_PAGE_SIZE, wedge_count))
        unconfirmed_frames = find_unconfirmed_frames(self._state, call, run.frame_set)
        states = np.full(len(indexes), WedgeState.GAP, np.uint8)
        blocking_frames = run.frame_set.find_final_gaps() - run.find_nonblocking_frames() - unconfirmed_frames
        expected_frames = bitmaps.expand_blocks(indexes, run.info.wedge_size) - blocking_frames
        for wedges, wedge_state in (
            (bitmaps.find_full_blocks(expected_frames, run.info.wedge_size), WedgeState.FILLING),
            (run.ready, WedgeState.READY),
            (run.failing, WedgeState.FAILING),
            (run.leased, WedgeState.LEASED),
            (run.full if run.info.processor is None else run.completed, WedgeState.DONE),
            (run.skipped, WedgeState.DONE),
        ):
            states[bitmaps.convert_to_array(wedges & indexes) - first] = wedge_state
        is_last_page = first + len(indexes) == wedge_count
        return control.WedgeMap(states.tobytes(), is_last_page, bitmaps.serialize_bitmap(run.skipped & indexes))

    def get_required_records(self, _: PendingCall, request: control.GetRequiredRecords) -> control.Reply:
        run, locations = self._state.get_run(request.run_id), self._state.locations
        series_list = sorted(locations.list_series(run.info.frame_set_id) + locations.list_series(run.run_id))
        later_series = (each for each in series_list if request.after_series is None or each > request.after_series)
        return control.RequiredRecords(
            take_page(RecordSet.create(each, locations.required[each]) for each in later_series)
        )
