"""Lets a call wait until the registry knows what the senders knew when that call arrived.

A frame is acknowledged by receivers alone, and reported later. The registry therefore cannot say that a frame in the
partition of an open session is not saved, unless that session has sent a report which was built after the question.

Each receipt carries the position of its batch, and the next report returns it. A receipt is released only when its
batch is confirmed, and a batch is confirmed only after the arrival of every call for which it was the open batch. A
report that returns the position of a call, or a later one, was thus built after that call arrived. This holds for
repeated reports and across takeovers, because positions only rise.
"""

from collections.abc import Iterable
from functools import cache, partial

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import ROW
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet, ReportProgress
from wedgeline.registry.parking import NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.schema import SessionRecord
from wedgeline.registry.state import State

RECENT_FRAME_COUNT = 1 << 16
STATUS_REPORT_TIMEOUT = 1.5  # Status does not wait for a session whose last whole report is older than this.


def is_whole_report(request: control.ReportFrames) -> bool:
    """A full report may have left frames unreported."""
    return len(request.table) < MAX_REPORT_ROW_COUNT * ROW.size


def record_report(
    state: State, frame_set: FrameSet, request: control.ReportFrames, retried_frames: BitMap
) -> control.ReportReceipt:
    """Call after `request` has been applied."""
    record = frame_set.sessions[request.session_id]
    progress = frame_set.report_progress.setdefault(request.session_id, ReportProgress())
    if request.receipt_position >= progress.position:
        progress.retried_frames = retried_frames
    if is_whole_report(request):
        progress.position = max(progress.position, request.receipt_position)
        progress.report_time = state.clock.service
    state.parked.notify_topic(TopicKind.REPORT, frame_set.frame_set_id)
    is_report_awaited = progress.position < frame_set.awaited_report_position
    failed_frames = _encode_recent_failures(frame_set, record.frame_extent)
    has_backlog = all(run.ready for run in state.list_runs(frame_set) if run.parent is None)
    return control.ReportReceipt(state.batches.position, is_report_awaited, failed_frames, has_backlog)


def _encode_recent_failures(frame_set: FrameSet, frame_extent: int) -> bytes | None:
    """Overloaded senders of several partitions must give up the same wedges, or hardly any wedge stays whole."""
    if len(frame_set.active_sessions) < 2 or not frame_set.failures:
        return None
    window = bitmaps.create_range(max(frame_extent - RECENT_FRAME_COUNT, 0), frame_extent + RECENT_FRAME_COUNT)
    frames = bitmaps.compute_union(numbers & window for numbers in frame_set.failures.values()) - frame_set.saved
    return bitmaps.serialize_bitmap(frames) if frames else None


def request_reports(call: PendingCall, frame_set: FrameSet, sessions: Iterable[SessionRecord]) -> list[SessionRecord]:
    """Return those of `sessions` that have sent no whole report built after `call`, and ask their senders for one."""
    late_sessions = [
        record
        for record in sessions
        if frame_set.report_progress.setdefault(record.session_id, ReportProgress()).position < call.position
    ]
    if late_sessions:
        frame_set.awaited_report_position = max(frame_set.awaited_report_position, call.position)
    return late_sessions


def request_frame_reports(call: PendingCall, frame_set: FrameSet, numbers: BitMap) -> list[SessionRecord]:
    """Return the sessions that may have had an acknowledgment for one of `numbers` before `call`, unreported."""
    if not numbers:
        return []
    find_indexes = cache(partial(bitmaps.find_occupied_indexes, numbers))
    sessions = (
        record
        for record in frame_set.active_sessions.values()
        if record.partition.index in find_indexes(record.partition.count, record.partition.block_size)
    )
    return request_reports(call, frame_set, sessions)


def find_unconfirmed_frames(state: State, call: PendingCall, frame_set: FrameSet) -> BitMap:
    """Return the failed or lost frames that a sender retries or may have saved since, or wait for its report.

    Status must answer while a sender is paused or cut off. It then lists such frames as pending.
    """
    if not frame_set.active_sessions and not frame_set.awaited_sessions:
        return BitMap()
    frames = frame_set.find_failed_frames() - frame_set.saved
    frames |= state.locations.find_lost_frames(frame_set.frame_set_id)
    late_sessions = request_frame_reports(call, frame_set, frames)
    is_responsive = False
    for record in late_sessions:
        progress = frame_set.report_progress[record.session_id]
        if progress.report_time is None:
            progress.report_time = state.clock.service
        is_responsive |= state.clock.service - progress.report_time < STATUS_REPORT_TIMEOUT
    if is_responsive:
        raise NotReadyError(Topic(TopicKind.REPORT, frame_set.frame_set_id))
    late_frames = bitmaps.select_partitions(frames, (record.partition for record in late_sessions))
    return late_frames | (frames & frame_set.find_retried_frames())
