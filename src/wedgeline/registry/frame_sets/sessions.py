"""Sender sessions: opening them, their reports, and the start of sealing.

    OPEN ──final report──▶ ENDED
      └──disconnect, silence, finish or reopen──▶ SEALING ──sealing.py──▶ SEALED

An open or sealing session holds its partition, so each frame number has one writer. A session that receivers still hear
from is alive: neither a disconnect nor silence at the coordinator seals it.

A seal ends a session, but not its sender, which may have buffered frames. A sender that has reported is therefore
*awaited* after a seal, until it opens its next session, states that it is idle or closed, is replaced by another
sender, or has lost its connection. The kernel keeps the connection of a paused process, so silence alone never ends it.
The exit of a process closes its connection. A sender that is given up without such a close is only *presumed* dead.
So is one that exits while its request is parked, or during an outage of the registry, because it could not report the
frames that it has accepted since.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import (
    FrameConflictError,
    InvalidRequestError,
    PartitionHeldError,
    SessionSealedError,
    UnavailableError,
)
from wedgeline.protocol import control, limits
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series, decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.frame_sets.partitions import get_partition_extent, is_sender_closed
from wedgeline.registry.frame_sets.report_barrier import is_whole_report, record_report
from wedgeline.registry.model.frame_set import (
    FrameSet,
    Rows,
    parse_rows,
    select_rows,
    sort_unique_rows,
)
from wedgeline.registry.model.inventory import Receiver, find_copies
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic, TopicKind, get_sender_session_id
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState
from wedgeline.registry.state import State

SENDER_SILENCE_TIMEOUT = 10.0
HEARTBEAT_TIMEOUT = 1.5  # A disconnected sender is alive if a receiver has heard from it within this many seconds.
CUT_OFF_TIMEOUT = 3.0  # A sender that is alive, and has not reported for this many seconds, cannot reach the registry.
MAX_REPORT_FAILURE_SIZE = 2 << 20
# After this many reports over SENDER_SILENCE_TIMEOUT, a sender has reported each acknowledgment from before them.
CATCH_UP_REPORT_COUNT = 10
PEER_CLOSE_TIMEOUT = 30.0  # A sender that is given up later than this after a close has outlived that connection.
# Service time stops in an outage, so a close this near to its end may have happened during it.
OUTAGE_CLOSE_MARGIN = 0.5


class PeerClose(NamedTuple):
    time: float
    is_in_outage: bool  # Its senders may have been unable to report their last frames.


@dataclass(eq=False, slots=True)
class ActiveSession:
    record: SessionRecord
    frame_set: FrameSet
    contact_time: float  # Of its last report, or of the start of sealing.
    disk_loss_time: float
    seal_position: Position  # A directive confirmed after it excludes a sealing session, and follows every disk loss.
    receiver_contact_time: float = -math.inf  # When a receiver last said that it hears from the sender.
    is_disconnected: bool = False  # Its client has had no connection for the grace period, and no report since.
    restart_count: int = 0  # How often outages have restarted `contact_time` since its last report.
    report_count: int = 0  # Distinct whole reports that were built after the latest disk loss.
    receipt_position: Position = field(default_factory=Position)  # Of the last of them.
    unreported_frames: BitMap | None = None  # From its sender's request for the next session.
    unreported_rows: Rows | None = None  # Sorted rows of the first of those frames.
    is_sender_responsive: bool = False  # It was sealed directly after a report, or at its sender's request.

    @property
    def series(self) -> Series:
        return Series(self.record.frame_set_id, self.record.session_id)


class Sessions:
    def __init__(self, state: State) -> None:
        self._state = state
        self.records: dict[int, SessionRecord] = {}
        self.active: dict[int, ActiveSession] = {}
        self._adoption_series: dict[Series, None] = {}
        self._freed_frame_set_ids: set[int] = set()  # A session has ended, so earlier ones may adopt in its partition.
        self._unconfirmed_end_positions: dict[int, Position] = {}  # Of ended sessions with `has_unconfirmed_repeats`.
        self._connection_times: dict[int, float] = {}  # When each awaited sender was last connected, by session id.
        self._request_times: dict[int, float] = {}  # Of the senders that are active, by session id.
        self._restart_time = 0.0  # The service time at which the load ended.
        self._peer_closes: OrderedDict[str, PeerClose] = OrderedDict()  # By client id, oldest first.
        self._outage_end_time = -math.inf

    def finish_load(self) -> None:
        self._restart_time = self._state.clock.service

    def has_two_absent_domains(self, collection_id: int | None = None) -> bool:
        return self._state.locations.count_unlisted_domains(collection_id) > 1

    def list_absent_disk_receivers(self, session: ActiveSession) -> list[Receiver]:
        """Return the receivers that are up without a disk that may hold unreported frames of `session`.

        A disk that leaves is recorded in `disk_loss_domains` of each active session, until its sender has reported
        every earlier acknowledgment. A disk of any other domain therefore holds no such frame.
        """
        return [
            receiver
            for receiver in self._state.locations.list_absent_receivers(session.record.frame_set_id)
            if receiver.is_up and receiver.info.failure_domain in session.record.disk_loss_domains
        ]

    def add_session(self, record: SessionRecord) -> None:
        frame_set = self._state.frame_sets[record.frame_set_id]
        self.records[record.session_id] = frame_set.sessions[record.session_id] = record
        if record.state in (SessionState.OPEN, SessionState.SEALING):
            now = self._state.clock.service
            frame_set.active_sessions[record.session_id] = record
            self.active[record.session_id] = ActiveSession(record, frame_set, now, now, self._state.head.position)
        else:
            self._record_final_report(record)
        self._index_sender(record)

    def _index_sender(self, record: SessionRecord) -> None:
        awaited_sessions = self._state.frame_sets[record.frame_set_id].awaited_sessions
        if record.sender_state == SenderState.ACTIVE and record.state != SessionState.OPEN:
            awaited_sessions[record.session_id] = record
            self._connection_times.setdefault(record.session_id, self._state.clock.service)
        else:
            awaited_sessions.pop(record.session_id, None)
            self._connection_times.pop(record.session_id, None)

    def _update_sender(self, record: SessionRecord, sender_state: SenderState, frame_extent: int = 0) -> None:
        """A finish relies on both values, so they are stored before the reply that confirms them."""
        is_state_changed = sender_state != record.sender_state
        if sender_state == SenderState.ACTIVE:
            self._request_times[record.session_id] = self._state.clock.service
        else:
            self._request_times.pop(record.session_id, None)
        self._raise_frame_extent(record, frame_extent)
        if is_state_changed:
            record.sender_state = sender_state
            self._state.batches.put_record(record)
        if is_state_changed and record.state != SessionState.OPEN:
            self._index_sender(record)
            self._state.notify_frame_set_waiters(self._state.frame_sets[record.frame_set_id])

    def record_frame_extent(self, request: control.OpenSession | control.ReportFrames) -> None:
        """Store only the `frame_extent` of a `request` that may be refused."""
        if record := self.records.get(get_sender_session_id(request) or 0):
            self._raise_frame_extent(record, request.frame_extent)

    def _raise_frame_extent(self, record: SessionRecord, frame_extent: int) -> None:
        frame_extent = min(frame_extent, limits.MAX_FRAME_COUNT)
        if frame_extent > record.frame_extent:
            self._record_omitted_frames(record, frame_extent)
            record.frame_extent = frame_extent
            self._state.batches.put_record(record)

    def _record_omitted_frames(self, record: SessionRecord, frame_extent: int) -> None:
        """Mark the frame count as uncertain if a sender that the finish presumed dead or closed has frames past it."""
        frame_set = self._state.frame_sets[record.frame_set_id]
        is_aborted = record.sender_state == SenderState.CLOSED and frame_set.record.frame_count is not None
        if (is_aborted or record.session_id in frame_set.record.lost_session_ids) and frame_extent > frame_set.extent:
            frame_set.record.is_frame_count_uncertain = True
            self._state.batches.put_record(frame_set.record)
            self._state.notify_frame_set_waiters(frame_set)

    @staticmethod
    def _is_superseded(frame_set: FrameSet, session_id: int, partition: Partition) -> bool:
        later_sessions = (record for record in frame_set.sessions.values() if record.session_id > session_id)
        return any(record.partition.overlaps(partition) for record in later_sessions)

    def _seal_for_sender(self, session_id: int, request: control.OpenSession | control.CloseSender) -> None:
        if session := self.active.get(session_id):
            if request.unreported_frames is not None:
                rows = sort_unique_rows(parse_rows(request.unreported_table))
                session.unreported_frames, session.unreported_rows = decode_bitmap(request.unreported_frames), rows
            session.is_sender_responsive = True
            self.start_sealing(session)

    def _record_final_report(self, record: SessionRecord) -> None:
        if (record.state == SessionState.ENDED or record.has_final_report) and not record.has_unconfirmed_repeats:
            self._state.locations.mark_series_reported(Series(record.frame_set_id, record.session_id))
        if record.has_unconfirmed_repeats:
            self._unconfirmed_end_positions[record.session_id] = self._state.head.position

    def clear_resolved_repeats(self) -> None:
        """Clear `has_unconfirmed_repeats` once every receiver has shown that it has no released frame of a session."""
        locations = self._state.locations
        if not self._unconfirmed_end_positions or locations.count_unlisted_domains():
            return
        receivers = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        for session_id, end_position in list(self._unconfirmed_end_positions.items()):
            if record := self.records.get(session_id):
                series = Series(record.frame_set_id, session_id)
                frames = locations.get_released_frames(record.frame_set_id)
                if locations.has_unresolved_drops(series, frames) or any(
                    receiver.applied_position <= end_position or receiver.select_stored(series, frames)
                    for receiver in receivers
                ):
                    continue
                record.has_unconfirmed_repeats = False
                self._record_final_report(record)
                self._state.batches.put_record(record)
                self._state.batches.end_group()
            del self._unconfirmed_end_positions[session_id]

    def open_session(self, call: PendingCall, request: control.OpenSession) -> control.Reply | Topic:
        state = self._state
        run = state.get_sender_run(request.run_id, request.frame_set_id)
        frame_set = run.frame_set
        for record in frame_set.sessions.values():
            if record.request_key == request.request_key:
                return self._describe_session(frame_set, record)
        needs_session = not request.is_idle or not (
            frame_set.record.frame_count is not None
            or self._is_superseded(frame_set, request.previous_session_id or 0, request.partition)
        )
        if previous := frame_set.sessions.get(request.previous_session_id or 0):
            if previous.sender_state == SenderState.CLOSED:
                raise SessionSealedError(f"the sender of session {previous.session_id} has closed")
            self._seal_for_sender(previous.session_id, request)
            sender_state = SenderState.ACTIVE if needs_session else SenderState.IDLE
            self._update_sender(previous, sender_state, request.frame_extent)
        if not needs_session:
            return control.Done()
        holders = [
            record for record in frame_set.active_sessions.values() if record.partition.overlaps(request.partition)
        ]
        for holder in holders:
            is_alive = state.connection_counts[holder.client_id] or self.is_cut_off(self.active[holder.session_id])
            if holder.state == SessionState.OPEN and is_alive:
                raise PartitionHeldError(
                    f"another sender holds partition {holder.partition.index}/{holder.partition.count} of run "
                    f"{run.info.name}; close that sender, or choose a partition that does not overlap it"
                )
        is_finishing = Topic(TopicKind.FINISH, frame_set.frame_set_id) in state.parked.by_topic
        if holders or is_finishing:
            if request.is_idle:  # A parked request would become outdated when its sender gets a frame or closes.
                return Failure.create(UnavailableError(f"run {run.info.name} cannot open a sender session yet"))
            return Topic(TopicKind.SESSION, frame_set.frame_set_id)
        record = SessionRecord(
            frame_set.frame_set_id, state.allocate_id(), call.client_id, request.request_key, request.partition
        )
        record.may_end_when_idle = request.previous_session_id is not None and frame_set.record.frame_count is not None
        if previous and previous.uncertain_extent is not None:  # The sender is alive, and reports what it has lost.
            previous.uncertain_extent = None
            state.batches.put_record(previous)
        self.add_session(record)
        if request.previous_session_id is not None:
            self._update_sender(record, SenderState.ACTIVE, request.frame_extent)
        for other in list(frame_set.awaited_sessions.values()):
            if not other.partition.overlaps(record.partition):
                continue
            if other.client_id != call.client_id and self.is_silent(other):
                self._expire_sender(other)
            else:
                self._update_sender(other, SenderState.IDLE)
        state.batches.put_record(record)
        state.notify_frame_set_waiters(frame_set)
        return self._describe_session(frame_set, record)

    def seal_unused_session(self, client_id: str, request_key: str) -> None:
        """Free the partition of a cancelled request. Its client has discarded the reply, so the session has no frame.

        The session is deleted, unless it has replaced a sender that may have crashed. That sender is no longer awaited,
        so only the sealed session shows that the partition has lost its sender.
        """
        for session in list(self.active.values()):
            record = session.record
            is_cancelled = (record.client_id, record.request_key) == (client_id, request_key)
            if is_cancelled and record.sender_state == SenderState.UNKNOWN:
                if self._has_idle_predecessor(session):
                    self.start_sealing(session)
                else:
                    self._delete_session(session)

    @staticmethod
    def _has_idle_predecessor(session: ActiveSession) -> bool:
        partition, records = session.record.partition, session.frame_set.sessions.values()
        others = [other for other in records if other is not session.record and other.partition.overlaps(partition)]
        latest_records = {other.partition: other for other in others}.values()
        return any(other.sender_state == SenderState.IDLE and not is_sender_closed(other) for other in latest_records)

    def _delete_session(self, session: ActiveSession) -> None:
        session_id, frame_set = session.record.session_id, session.frame_set
        del self.active[session_id], frame_set.active_sessions[session_id]
        del self.records[session_id], frame_set.sessions[session_id]
        frame_set.report_progress.pop(session_id, None)
        self._state.batches.delete_key(session.record.key)
        self._state.notify_frame_set_waiters(frame_set)
        self._freed_frame_set_ids.add(frame_set.frame_set_id)

    def close_sender(self, request: control.CloseSender) -> FrameSet | None:
        """Return the sender's frame set, or None if the registry has none of its sessions."""
        frame_set = self._state.frame_sets.get(request.frame_set_id)
        if frame_set is None:
            return None
        records = [
            record
            for record in frame_set.sessions.values()
            if record.session_id == request.session_id or record.request_key == request.next_request_key
        ]
        failures = self._normalize_failures(request.failures, records[0].partition) if records else []
        for record in records:
            if record.sender_state != SenderState.CLOSED:
                self._record_possible_successor(record, request)
                self._seal_for_sender(record.session_id, request)
                if failures and not self._is_superseded(frame_set, record.session_id, record.partition):
                    self._state.save_frames(frame_set, record.session_id, parse_rows(b""), failures)
            self._update_sender(record, SenderState.CLOSED, request.frame_extent)
        return frame_set

    def _record_possible_successor(
        self, record: SessionRecord, request: control.CloseSender | control.ReportFrames
    ) -> None:
        """Call before the close of the sender of `record` is stored."""
        is_finish_pending = self._state.frame_sets[record.frame_set_id].record.pending_finish is not None
        if not is_sender_closed(record):
            record.is_failed_partition = request.has_caller_failed
            needs_retry = request.has_caller_failed and record.partition.count > 1
            record.may_have_successor = needs_retry or (is_finish_pending and not request.has_sent_all)

    def is_silent(self, record: SessionRecord) -> bool:
        """Whether the sender of `record` has made no request for `SENDER_SILENCE_TIMEOUT`."""
        request_time = self._request_times.get(record.session_id, self._restart_time)
        return self._state.clock.service - request_time >= SENDER_SILENCE_TIMEOUT

    def abandon_senders(self, frame_set: FrameSet) -> None:
        """On an operator's request, stop waiting for the senders and frames that sealing cannot account for."""
        for record in list(frame_set.awaited_sessions.values()):
            if self.is_silent(record):
                record.uncertain_extent = get_partition_extent(frame_set, record.partition)
                self._update_sender(record, SenderState.UNKNOWN)
        for session_id in frame_set.active_sessions:
            record = self.records[session_id]
            if record.state == SessionState.SEALING and not record.is_abandoned:
                record.is_abandoned = True
                self._state.batches.put_record(record)

    def _describe_session(self, frame_set: FrameSet, record: SessionRecord) -> control.SessionOpened:
        failed_frames = frame_set.find_failed_frames() - frame_set.saved
        return control.SessionOpened(
            record.session_id,
            frame_set.record.frame_count,
            bitmaps.serialize_bitmap(frame_set.saved),
            frame_set.record.stripe_size,
            bitmaps.serialize_bitmap(failed_frames) if failed_frames else None,
        )

    def report_frames(self, call: PendingCall, request: control.ReportFrames) -> control.Reply | Topic:
        record = self.records.get(request.session_id)
        if record and record.state == SessionState.ENDED and request.is_final:
            return control.ReportReceipt(self._state.batches.position)
        if record is None or record.state != SessionState.OPEN:
            if record:
                self._record_late_report(record, request)
            return Failure.create(SessionSealedError(f"sender session {request.session_id} has ended; open a new one"))
        session = self.active[request.session_id]
        reported_rows = self._omit_dropped_rows(call, session, parse_rows(request.table))
        if reported_rows is None:
            return INVENTORY_TOPIC
        rows = self._select_new_rows(session, reported_rows)
        failures = self._normalize_failures(request.failures, record.partition)
        retried_frames = decode_bitmap(request.retried_frames) if request.retried_frames else BitMap()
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
        if request.is_final:
            self._record_possible_successor(record, request)
            if request.has_caller_failed and record.may_end_when_idle:  # Only a close reports that failure.
                record.may_end_when_idle, record.may_have_successor = False, True
        self._update_sender(record, SenderState.IDLE if request.is_final else SenderState.ACTIVE, request.frame_extent)
        # A repeated report has the position of the original, and shows nothing about the time since.
        if is_new := request.receipt_position > session.receipt_position and is_whole_report(request):
            session.report_count += 1
            session.receipt_position = request.receipt_position
        if request.is_final and request.needs_adoption:
            record.has_final_report = True
            self.start_sealing(session)
        elif request.is_final:
            self.end_session(session, SessionState.ENDED)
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
        """The sender of a sealed session was presumed dead, but has returned, and requests its next session."""
        frame_set, sender_state = self._state.frame_sets[record.frame_set_id], record.sender_state
        is_latest = not self._is_superseded(frame_set, record.session_id, record.partition)
        if sender_state == SenderState.UNKNOWN and is_latest and not is_sender_closed(record):
            sender_state = SenderState.IDLE if request.is_final else SenderState.ACTIVE
        self._update_sender(record, sender_state, request.frame_extent)

    def _omit_dropped_rows(self, call: PendingCall, session: ActiveSession, rows: Rows) -> Rows | None:
        """Omit the released frames that the inventories do not confirm as repeats. Return None until they are current.

        The report of a released frame is usually that of a repeat, which makes the frame required again. But it can
        also be late, or sent again after a lost receipt. The release has then followed the write, and stands.
        As in sealing.py, only two readable copies confirm a repeat, unless the archive has lost the frame. If a copy of
        an omitted frame may exist, the session keeps its copies after its final report, and sealing restores a repeat.
        """
        locations, record = self._state.locations, session.record
        frames = bitmaps.convert_to_bitmap(rows["number"]) & locations.get_released_frames(record.frame_set_id)
        if not frames:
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
        if np.any(rows["number"] // partition.block_size % partition.count != partition.index):
            raise InvalidRequestError(f"the report has frames outside partition {partition.index}/{partition.count}")
        if len(rows) < len(reported_rows) and len(np.unique(reported_rows)) != len(rows):
            raise FrameConflictError("the report has one frame number with two checksums")
        numbers = bitmaps.convert_to_bitmap(rows["number"])
        if saved_numbers := numbers & frame_set.saved:
            saved_rows = frame_set.get_pinned_rows(saved_numbers)
            is_conflict = (saved_rows != select_rows(rows, saved_numbers)) & (saved_rows["size"] > 0)
            if len(conflicts := saved_rows[is_conflict]):
                raise FrameConflictError(f"frame {conflicts['number'][0]} is already saved with different bytes")
        return select_rows(rows, numbers - self._state.locations.required.get(session.series, BitMap()))

    @staticmethod
    def _normalize_failures(failures: list[control.FailedFrames], partition: Partition) -> list[control.FailedFrames]:
        """A sender speaks only for its own `partition`. Another sender may still save the other frames."""
        normalized = []
        for failure in failures:
            frames = decode_bitmap(failure.frames) & bitmaps.create_range(0, limits.MAX_FRAME_COUNT)
            if frames := bitmaps.select_partition(frames, partition):
                normalized.append(control.FailedFrames(bitmaps.serialize_bitmap(frames), failure.reason))
        size = sum(len(failure.frames) + len(failure.reason.encode()) for failure in normalized)
        limits.validate_range("the size of the failures in a report", size, 0, MAX_REPORT_FAILURE_SIZE)
        return normalized

    def start_sealing(self, session: ActiveSession) -> None:
        if session.record.state == SessionState.OPEN:
            session.record.state = SessionState.SEALING
            session.contact_time = self._state.clock.service
            session.seal_position = self._state.batches.position
            self._index_sender(session.record)
            self._state.batches.put_record(session.record)
            self._state.batches.end_group()

    def end_session(self, session: ActiveSession, final_state: SessionState, has_absent_domains: bool = False) -> None:
        """`has_absent_domains`: receivers that have not answered may hold every copy of an acknowledged frame."""
        record, frame_set = session.record, session.frame_set
        record.state = final_state
        has_reported_all = final_state == SessionState.ENDED or record.has_final_report or session.is_sender_responsive
        if has_absent_domains or (len(record.disk_loss_domains) >= 2 and not has_reported_all):
            record.uncertain_extent = get_partition_extent(frame_set, record.partition)
        if final_state == SessionState.SEALED and not record.has_final_report:
            locations = self._state.locations
            frames = locations.get_released_frames(record.frame_set_id)
            if any(receiver.select_repeats(session.series, frames) for receiver in locations.receivers.values()):
                record.has_unconfirmed_repeats = True
        del self.active[record.session_id], frame_set.active_sessions[record.session_id]
        self._record_final_report(record)
        self._state.batches.put_record(record)
        self._state.batches.end_group()
        self._state.notify_frame_set_waiters(frame_set)
        self._freed_frame_set_ids.add(frame_set.frame_set_id)

    @property
    def adoption_series(self) -> dict[Series, None]:
        """The series that may have frames to adopt. One scan of the inventories serves all sessions that have ended."""
        frame_set_ids, self._freed_frame_set_ids = self._freed_frame_set_ids, set()
        for receiver in self._state.locations.receivers.values() if frame_set_ids else ():
            if not frame_set_ids.isdisjoint(receiver.collection_ids):
                self._adoption_series.update(
                    (series, None) for series in receiver.inventory if series.collection_id in frame_set_ids
                )
        return self._adoption_series

    @adoption_series.setter
    def adoption_series(self, series: dict[Series, None]) -> None:
        self._adoption_series = series

    def record_disk_loss(self, failure_domain: str) -> None:
        for session in self.active.values():
            session.disk_loss_time = self._state.clock.service
            session.report_count = 0
            session.receipt_position = self._state.batches.position
            # Repair may have copied a lost frame to a receiver after its last inventory, so each must answer again.
            session.seal_position = self._state.batches.position
            if failure_domain not in session.record.disk_loss_domains:
                session.record.disk_loss_domains.append(failure_domain)
                self._state.batches.put_record(session.record)
                self._state.batches.end_group()

    def list_frame_sets_with_senders(self) -> list[FrameSet]:
        """Return the frame sets with an active session, or with an awaited sender, which may only be paused."""
        session_ids = [*self.active, *self._connection_times]
        frame_set_ids = dict.fromkeys(self.records[session_id].frame_set_id for session_id in session_ids)
        return [self._state.frame_sets[frame_set_id] for frame_set_id in frame_set_ids]

    def list_open_session_ids(self) -> list[int]:
        return [session_id for session_id, session in self.active.items() if session.record.state == SessionState.OPEN]

    def record_receiver_contact(self, session_ids: list[int]) -> None:
        for session_id in session_ids:
            if session := self.active.get(session_id):
                session.receiver_contact_time = self._state.clock.service

    def is_cut_off(self, session: ActiveSession) -> bool:
        """Return whether receivers hear from the sender of an open session, but the coordinator does not."""
        now = self._state.clock.service
        is_heard = session.record.state == SessionState.OPEN and now - session.receiver_contact_time < HEARTBEAT_TIMEOUT
        return is_heard and now - session.contact_time >= CUT_OFF_TIMEOUT

    def seal_silent_sessions(self) -> None:
        now = self._state.clock.service
        for session in self.active.values():
            is_connected = self._state.connection_counts[session.record.client_id] > 0
            is_awaited = Topic(TopicKind.SESSION, session.record.frame_set_id) in self._state.parked.by_topic
            if session.is_disconnected and not is_connected:
                deadline = session.receiver_contact_time + HEARTBEAT_TIMEOUT
            elif is_awaited and not is_connected:
                # A new coordinator sees no disconnect of a dead sender, and each takeover restarts its timeout.
                deadline = max(
                    session.contact_time + CUT_OFF_TIMEOUT, session.receiver_contact_time + HEARTBEAT_TIMEOUT
                )
            else:
                deadline = max(session.contact_time, session.receiver_contact_time) + SENDER_SILENCE_TIMEOUT
            if now >= deadline and session.record.state == SessionState.OPEN:
                if not is_connected or session.record.sender_state == SenderState.UNKNOWN:
                    self._expire_sender(session.record)
                self.start_sealing(session)
        for session_id, connection_time in list(self._connection_times.items()):
            if self._state.connection_counts[self.records[session_id].client_id]:
                self._connection_times[session_id] = now
            elif now - connection_time >= SENDER_SILENCE_TIMEOUT:
                self._expire_sender(self.records[session_id])
                self._state.batches.end_group()
        while self._peer_closes and now - next(iter(self._peer_closes.values())).time >= PEER_CLOSE_TIMEOUT:
            self._peer_closes.popitem(last=False)

    def _expire_sender(self, record: SessionRecord) -> None:
        close = self._peer_closes.get(record.client_id)
        record.is_presumed_dead = close is None or close.is_in_outage
        self._state.batches.put_record(record)
        self._update_sender(record, SenderState.UNKNOWN)

    def record_peer_close(self, client_id: str) -> None:
        """Call when the host of `client_id` has closed its last connection."""
        now = self._state.clock.service
        self._peer_closes[client_id] = PeerClose(now, now - self._outage_end_time <= OUTAGE_CLOSE_MARGIN)

    def record_outage(self) -> None:
        """Call during a stall of etcd, and at the end of a stall of the coordinator."""
        self._outage_end_time = self._state.clock.service

    def has_client_exited(self, client_id: str) -> bool:
        """Whether `client_id` has closed its last connection and not returned. False after `PEER_CLOSE_TIMEOUT`."""
        close = self._peer_closes.get(client_id)
        return close is not None and self._state.clock.service - close.time >= SENDER_SILENCE_TIMEOUT

    def record_connection(self, client_id: str) -> None:
        self._peer_closes.pop(client_id, None)

    def record_disconnect(self, client_id: str) -> None:
        """Have `seal_silent_sessions` seal the sessions of a disconnected client once no receiver hears from them."""
        for session in self.active.values():
            if session.record.client_id == client_id:
                session.is_disconnected = True

    def restart_timers(self) -> None:
        for session in self.active.values():
            if session.record.state == SessionState.OPEN and session.restart_count < MAX_RESTART_COUNT:
                session.restart_count += 1
                session.contact_time = self._state.clock.service
                session.is_disconnected = False

    def forget_frame_set(self, frame_set: FrameSet) -> None:
        for session_id in frame_set.sessions:
            del self.records[session_id]
            self.active.pop(session_id, None)
            self._connection_times.pop(session_id, None)
            self._request_times.pop(session_id, None)
            self._state.locations.reported_series.discard(Series(frame_set.frame_set_id, session_id))
