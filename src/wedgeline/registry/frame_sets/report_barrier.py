"""Lets a call wait until the registry knows what the senders knew when that call arrived.

A frame is acknowledged by receivers alone, and reported later. The registry therefore cannot say that a frame in the
partition of an open session is not saved, unless that session has sent a report which was built after the question.

Each receipt carries the position of its batch, and the next report returns it. A receipt is released only when its
batch is confirmed, and a batch is confirmed only after the arrival of every call for which it was the open batch. A
report that returns the position of a call, or a later one, was thus built after that call arrived. This holds for
repeated reports and across takeovers, because positions only rise.
"""

from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import ROW
from wedgeline.registry.frame_sets.frame_set import FrameSet, ReportProgress
from wedgeline.registry.parking import TopicKind
from wedgeline.registry.state import State


def record_report(state: State, frame_set: FrameSet, request: control.ReportFrames) -> control.ReportReceipt:
    """Call after `request` has been applied."""
    progress = frame_set.report_progress.setdefault(request.session_id, ReportProgress())
    progress.frame_extent = max(progress.frame_extent, min(request.frame_extent, MAX_FRAME_COUNT))
    progress.report_time = state.clock.service
    if len(request.table) < MAX_REPORT_ROW_COUNT * ROW.size:  # A full report may have left frames unreported.
        progress.position = max(progress.position, request.receipt_position)
    state.parked.notify_topic(TopicKind.REPORT, frame_set.frame_set_id)
    return control.ReportReceipt(state.batches.position, progress.position < frame_set.awaited_report_position)
