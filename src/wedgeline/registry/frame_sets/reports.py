"""Validates the reports of senders, and saves the frames and gaps that they name."""

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import (
    FrameConflictError,
    InvalidRequestError,
    SessionSealedError,
)
from wedgeline.protocol import control, limits
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.pauses import pause_before_duplicates
from wedgeline.registry.frame_sets.report_barrier import is_whole_report, record_report
from wedgeline.registry.frame_sets.sessions import SENDER_SILENCE_TIMEOUT, ActiveSession, Sessions, is_superseded
from wedgeline.registry.model.frame_set import (
    FrameSet,
    Rows,
    parse_rows,
    select_rows,
    sort_unique_rows,
)
from wedgeline.registry.model.inventory import find_copies
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic, get_sender_session_id
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState
from wedgeline.registry.state import State

MAX_REPORT_FAILURE_SIZE = 2 << 20
# After this many reports over SENDER_SILENCE_TIMEOUT, a sender has reported each acknowledgment from before them.
CATCH_UP_REPORT_COUNT = 10


def normalize_failures(failures: list[control.FailedFrames], partition: Partition) -> list[control.FailedFrames]:
    """A sender speaks only for its own `partition`. Another sender may still save the other frames."""
    normalized = []
    for failure in failures:
        frames = decode_bitmap(failure.frames) & bitmaps.create_range(0, limits.MAX_FRAME_COUNT)
        if frames := bitmaps.select_partition(frames, partition):
            normalized.append(control.FailedFrames(bitmaps.serialize_bitmap(frames), failure.reason))
    size = sum(len(failure.frames) + len(failure.reason.encode()) for failure in normalized)
    limits.validate_range("the size of the failures in a report", size, 0, MAX_REPORT_FAILURE_SIZE)
    return normalized


def _find_ambiguous_frame(rows: Rows) -> int:
    """Return the lowest frame number that has two different `rows`."""
    numbers, row_counts = np.unique(np.unique(rows)["number"], return_counts=True)
    return int(numbers[row_counts > 1][0])


class ReportHandler:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions

    def report_frames(self, call: PendingCall, request: control.ReportFrames) -> control.Reply | Topic:
        record = self._sessions.records.get(request.session_id)
        if record and record.state == SessionState.ENDED and request.is_final:
            return control.ReportReceipt(self._state.batches.position)
        if record is None or record.state != SessionState.OPEN:
            if record:
                self._record_late_report(record, request)
            return Failure.create(SessionSealedError(f"sender session {request.session_id} has ended; open a new one"))
        session = self._sessions.active[request.session_id]
        reported_rows = self._omit_dropped_rows(call, session, parse_rows(request.table))
        if reported_rows is None:
            return INVENTORY_TOPIC
        rows = self._select_new_rows(session, reported_rows)
        failures = normalize_failures(request.failures, record.partition)
        retried_frames = decode_bitmap(request.retried_frames) if request.retried_frames else BitMap()
        pause_before_duplicates(self._state, session.frame_set, rows)
        self._fix_stripe_size(session.frame_set, request.stripe_size)
        if len(rows) < len(reported_rows):
            repeats = bitmaps.convert_to_bitmap(np.setdiff1d(reported_rows["number"], rows["number"]))
            self._state.locations.record_rewrite(session.series, repeats, self._state.batches.position)
            numbers, row_counts = np.unique(reported_rows["number"], return_counts=True)
            self._state.retain_frames(session.frame_set, repeats | bitmaps.convert_to_bitmap(numbers[row_counts > 1]))
        if len(rows) or failures:
            self._state.save_frames(session.frame_set, record.session_id, rows, failures)
        session.contact_time = self._state.clock.service
        session.is_disconnected, session.restart_count = False, 0
        saved_extent = int(rows["number"][-1]) + 1 if len(rows) else 0
        self._sessions.raise_frame_extent(record, max(request.frame_extent, saved_extent))
        if request.is_final and not request.is_idle:
            record.may_have_successor = request.may_have_successor
            self._sessions.update_sender(record, SenderState.CLOSED)
        else:
            self._sessions.update_sender(record, SenderState.IDLE if request.is_final else SenderState.ACTIVE)
        # A repeated report has the position of the original, and shows nothing about the time since.
        if is_new := request.receipt_position > session.receipt_position and is_whole_report(request):
            session.report_count += 1
            session.receipt_position = request.receipt_position
        if request.is_final and request.needs_adoption:
            record.has_final_report = True
            self._sessions.start_sealing(session)
        elif request.is_final:
            self._sessions.end_session(session, SessionState.ENDED)
        elif (
            record.disk_loss_domains
            and is_new
            and session.report_count >= CATCH_UP_REPORT_COUNT
            and session.contact_time - session.disk_loss_time >= SENDER_SILENCE_TIMEOUT
        ):
            record.disk_loss_domains = []
            self._state.batches.put_record(record)
        return record_report(self._state, session.frame_set, request, retried_frames)

    def _record_late_report(self, record: SessionRecord, request: control.ReportFrames) -> None:
        """The sender of a sealed session may have been given up, but has returned, and requests its next session."""
        frame_set, sender_state = self._state.frame_sets[record.frame_set_id], record.sender_state
        is_latest = not is_superseded(frame_set, record.session_id, record.partition)
        if sender_state == SenderState.UNKNOWN and is_latest:
            sender_state = SenderState.IDLE if request.is_final else SenderState.ACTIVE
        self._sessions.update_sender(record, sender_state, request.frame_extent)

    def record_frame_extent(self, request: control.OpenSession | control.ReportFrames) -> None:
        """Store only the `frame_extent` of a `request` that may be refused."""
        if record := self._sessions.records.get(get_sender_session_id(request) or 0):
            self._sessions.raise_frame_extent(record, request.frame_extent)

    def _omit_dropped_rows(self, call: PendingCall, session: ActiveSession, rows: Rows) -> Rows | None:
        """Omit the released frames that the inventories do not confirm as repeats. Return None until they are current.

        The report of a released frame is usually that of a repeat, which makes the frame required again. But it can
        also be late, or sent again after a lost receipt. The release has then followed the write, and stands.
        As in sealing.py, only two readable copies confirm a repeat, unless the archive has lost the frame. If a copy of
        an omitted frame may exist, the session keeps its copies after its final report, and sealing restores a repeat.
        """
        locations, record = self._state.locations, session.record
        released_frames = locations.get_released_frames(record.frame_set_id)
        if not (released_frames and (frames := bitmaps.convert_to_bitmap(rows["number"]) & released_frames)):
            return rows
        for receiver in locations.receivers.values():
            if not receiver.is_up:  # If it restarts, it forgets the repeat, and no longer ignores the release's `Drop`.
                bitmaps.remove_numbers(receiver.released_copies, session.series, frames)
        if not locations.has_inventories_since(call.position) or locations.has_unresolved_drops(session.series, frames):
            return None
        receivers = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        once, twice = find_copies(session.series, frames, receivers)
        frames -= twice | (once & self._state.copies.get_frame_copies(record.frame_set_id).find_lost_frames())
        has_copy = any(receiver.select_stored(session.series, frames) for receiver in receivers)
        if frames and (has_copy or locations.list_absent_receivers()) and not record.has_unconfirmed_repeats:
            record.has_unconfirmed_repeats = True
            self._state.batches.put_record(record)
        return rows[np.isin(rows["number"], frames.to_array(), invert=True)]

    def _fix_stripe_size(self, frame_set: FrameSet, stripe_size: int | None) -> None:
        if stripe_size is not None and frame_set.record.stripe_size is None and not frame_set.saved:
            frame_set.record.stripe_size = stripe_size
            self._state.batches.put_record(frame_set.record)

    def _select_new_rows(self, session: ActiveSession, reported_rows: Rows) -> Rows:
        """Validate a report, and return its rows that this session has not saved yet, sorted."""
        if not len(reported_rows):
            return reported_rows
        frame_set, partition = session.frame_set, session.record.partition
        limits.validate_range("the row count of a report", len(reported_rows), 0, MAX_REPORT_ROW_COUNT)
        limits.validate_range("frame size", int(reported_rows["size"].max()), 0, limits.MAX_FRAME_SIZE)
        rows = sort_unique_rows(reported_rows)
        frame_limit = limits.MAX_FRAME_COUNT if frame_set.record.frame_count is None else frame_set.record.frame_count
        limits.validate_range("frame number", int(rows["number"][-1]), 0, frame_limit - 1)
        if partition.count > 1 and np.count_nonzero(
            rows["number"] // partition.block_size % partition.count != partition.index
        ):
            raise InvalidRequestError(f"the report has frames outside partition {partition.index}/{partition.count}")
        if len(rows) < len(reported_rows) and len(np.unique(reported_rows)) != len(rows):
            raise FrameConflictError(
                f"frame {_find_ambiguous_frame(reported_rows)} has two checksums "
                f"in the report of session {session.record.session_id}"
            )
        numbers = bitmaps.convert_to_bitmap(rows["number"])
        if saved_numbers := numbers & frame_set.saved:
            saved_rows = frame_set.get_pinned_rows(saved_numbers)
            is_conflict = (saved_rows != select_rows(rows, saved_numbers)) & (saved_rows["size"] > 0)
            if len(conflicts := saved_rows[is_conflict]):
                raise FrameConflictError(f"frame {conflicts['number'][0]} is already saved with different bytes")
        return select_rows(rows, numbers - self._state.locations.required.get(session.series, BitMap()))
