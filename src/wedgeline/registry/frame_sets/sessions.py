"""Sender sessions: opening them, their reports, and the start of sealing.

    OPEN ──final report──▶ ENDED
      └──disconnect, silence, finish or reopen──▶ SEALING ──sealing.py──▶ SEALED

An open or sealing session holds its partition, so each frame number has one writer. A session that receivers still hear
from is alive: neither a disconnect nor silence at the coordinator seals it.
"""

import math
from dataclasses import dataclass

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import FrameConflictError, InvalidRequestError, PartitionHeldError, SessionSealedError
from wedgeline.protocol import control, limits
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ID_COUNTER_BITS, Series, decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.partitions import get_partition_extent
from wedgeline.registry.frame_sets.report_barrier import record_report
from wedgeline.registry.model.frame_set import FrameSet, Rows, parse_rows, select_rows, sort_unique_rows
from wedgeline.registry.model.inventory import find_copies
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic, TopicKind
from wedgeline.registry.schema import SessionRecord, SessionState
from wedgeline.registry.state import State

SENDER_SILENCE_TIMEOUT = 10.0
HEARTBEAT_TIMEOUT = 1.5  # A disconnected sender is alive if a receiver has heard from it within this many seconds.
CUT_OFF_TIMEOUT = 3.0  # A sender that is alive, and has not reported for this many seconds, cannot reach the registry.
MAX_REPORT_FAILURE_SIZE = 2 << 20
# After this many reports over SENDER_SILENCE_TIMEOUT, a sender has reported each acknowledgment from before them.
CATCH_UP_REPORT_COUNT = 10
# How long a finish or a new session waits for their adoption, from a takeover or a receiver's first inventory after it.
FORGOTTEN_FRAMES_TIMEOUT = 60.0


@dataclass(eq=False, slots=True)
class ActiveSession:
    record: SessionRecord
    frame_set: FrameSet
    contact_time: float  # Of its last report, or of the start of sealing.
    disk_loss_time: float
    seal_position: Position  # A directive confirmed after it excludes a sealing session, and follows every disk loss.
    receiver_contact_time: float = -math.inf  # When a receiver last said that it hears from the sender.
    is_disconnected: bool = False  # Its client has had no connection for the grace period, and no report since.
    report_count: int = 0  # Since `disk_loss_time`.
    unreported_frames: BitMap | None = None  # From its sender's request for the next session.
    is_sender_responsive: bool = False  # It was sealed directly after a report, or at its sender's request.

    @property
    def series(self) -> Series:
        return Series(self.record.frame_set_id, self.record.session_id)


class Sessions:
    def __init__(self, state: State) -> None:
        self._state = state
        self.records: dict[int, SessionRecord] = {}
        self.active: dict[int, ActiveSession] = {}
        self.adoption_series: dict[Series, None] = {}  # Series that may have frames to adopt.
        self._forgotten_frames_deadline = 0.0

    def finish_restore(self) -> None:
        """Seal the sessions from before `registry recover`. Their senders would not repeat a forgotten report."""
        self.restart_adoption_timeout()
        for session_id, session in self.active.items():
            if session_id >> ID_COUNTER_BITS < self._state.head.recovery_epoch:
                self.start_sealing(session)

    def restart_adoption_timeout(self) -> None:
        self._forgotten_frames_deadline = self._state.clock.service + FORGOTTEN_FRAMES_TIMEOUT

    def awaits_forgotten_frames(self, frame_set: FrameSet) -> bool:
        """Whether frames that the registry has forgotten through `registry recover` may be about to be adopted."""
        state, frame_set_id = self._state, frame_set.frame_set_id
        if frame_set_id >> ID_COUNTER_BITS >= state.head.recovery_epoch:
            return False
        is_adopting = any(
            series.collection_id == frame_set_id
            for series in self.adoption_series
            if series.holds_frames and series.origin not in self.active
        )
        is_pending = is_adopting or not state.locations.has_all_inventories()
        return is_pending and state.clock.service < self._forgotten_frames_deadline

    def awaits_adoption(self, frame_set: FrameSet) -> bool:
        """As `awaits_forgotten_frames`, but also for quarantined frames and, without a timeout, for frames that only
        the archive or absent receivers hold. A frame count or an exclusion is permanent. A new session must not wait.

        Two absent failure domains can have both copies of a frame, and the only record of the archive that has it.
        """
        predates_recovery = frame_set.frame_set_id >> ID_COUNTER_BITS < self._state.head.recovery_epoch
        absent_domains = {receiver.info.failure_domain for receiver in self._state.locations.list_absent_receivers()}
        return (
            (predates_recovery and len(absent_domains) > 1)
            or self.awaits_forgotten_frames(frame_set)
            or self._has_quarantined_forgotten_frames(frame_set)
            or self._state.awaits_adoption(frame_set)
        )

    def _has_quarantined_forgotten_frames(self, frame_set: FrameSet) -> bool:
        """Whether a receiver is retrying the read of an unsaved frame of a session from before the recovery."""
        return any(
            not numbers <= frame_set.saved
            for receiver in self._state.locations.receivers.values()
            if receiver.is_retrying_reads
            for series, numbers in receiver.quarantined.items()
            if series.collection_id == frame_set.frame_set_id
            and series.holds_frames
            and series.origin >> ID_COUNTER_BITS < self._state.head.recovery_epoch
        )

    def add_session(self, record: SessionRecord) -> None:
        frame_set = self._state.frame_sets[record.frame_set_id]
        self.records[record.session_id] = frame_set.sessions[record.session_id] = record
        if record.state in (SessionState.OPEN, SessionState.SEALING):
            now = self._state.clock.service
            frame_set.active_sessions[record.session_id] = record
            self.active[record.session_id] = ActiveSession(record, frame_set, now, now, self._state.head.position)
        else:
            self._record_final_report(record)

    def _record_final_report(self, record: SessionRecord) -> None:
        if (record.state == SessionState.ENDED or record.has_final_report) and not record.has_unconfirmed_repeats:
            self._state.locations.mark_series_reported(Series(record.frame_set_id, record.session_id))

    def open_session(self, call: PendingCall, request: control.OpenSession) -> control.Reply | Topic:
        state = self._state
        run = state.get_run(request.run_id)
        frame_set = run.frame_set
        for record in frame_set.sessions.values():
            if record.request_key == request.request_key:
                return self._describe_session(frame_set, record)
        if request.previous_session_id in frame_set.active_sessions:
            previous_session = self.active[request.previous_session_id]
            if request.unreported_frames is not None:
                previous_session.unreported_frames = decode_bitmap(request.unreported_frames)
            previous_session.is_sender_responsive = True
            self.start_sealing(previous_session)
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
        if holders or is_finishing or self.awaits_forgotten_frames(frame_set):
            return Topic(TopicKind.SESSION, frame_set.frame_set_id)
        record = SessionRecord(
            frame_set.frame_set_id, state.allocate_id(), call.client_id, request.request_key, request.partition
        )
        previous = frame_set.sessions.get(request.previous_session_id or 0)
        if previous and previous.uncertain_extent is not None:  # The sender is alive, and reports what it has lost.
            previous.uncertain_extent = None
            state.batches.put_record(previous)
        self.add_session(record)
        state.batches.put_record(record)
        state.notify_frame_set_waiters(frame_set)
        return self._describe_session(frame_set, record)

    def _describe_session(self, frame_set: FrameSet, record: SessionRecord) -> control.SessionOpened:
        return control.SessionOpened(
            record.session_id,
            frame_set.record.frame_count,
            bitmaps.serialize_bitmap(frame_set.saved),
            frame_set.record.stripe_size,
        )

    def report_frames(self, call: PendingCall, request: control.ReportFrames) -> control.Reply | Topic:
        record = self.records.get(request.session_id)
        if record and record.state == SessionState.ENDED and request.is_final:
            return control.ReportReceipt(self._state.batches.position)
        if record is None or record.state != SessionState.OPEN:
            raise SessionSealedError(f"sender session {request.session_id} has ended; open a new one")
        session = self.active[request.session_id]
        reported_rows = self._omit_dropped_rows(call, session, parse_rows(request.table))
        if reported_rows is None:
            return INVENTORY_TOPIC
        rows = self._select_new_rows(session, reported_rows)
        failures = self._normalize_failures(request.failures)
        self._fix_stripe_size(session.frame_set, request.stripe_size)
        if len(rows) < len(reported_rows):
            repeats = bitmaps.convert_to_bitmap(np.setdiff1d(reported_rows["number"], rows["number"]))
            self._state.locations.record_rewrite(session.series, repeats, self._state.batches.position)
            self._state.retain_frames(session.frame_set, repeats)
        if len(rows) or failures:
            self._state.save_frames(session.frame_set, record.session_id, rows, failures)
        session.contact_time = self._state.clock.service
        session.is_disconnected = False
        session.report_count += len(rows) < MAX_REPORT_ROW_COUNT
        if request.is_final and request.needs_adoption:
            record.has_final_report = True
            self.start_sealing(session)
        elif request.is_final:
            self.end_session(session, SessionState.ENDED)
        elif (
            record.disk_loss_domains
            and session.report_count >= CATCH_UP_REPORT_COUNT
            and session.contact_time - session.disk_loss_time >= SENDER_SILENCE_TIMEOUT
        ):
            record.disk_loss_domains = []
            self._state.batches.put_record(record)
        return record_report(self._state, session.frame_set, request)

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
    def _normalize_failures(failures: list[control.FailedFrames]) -> list[control.FailedFrames]:
        normalized = []
        for failure in failures:
            if frames := decode_bitmap(failure.frames) & bitmaps.create_range(0, limits.MAX_FRAME_COUNT):
                normalized.append(control.FailedFrames(bitmaps.serialize_bitmap(frames), failure.reason))
        size = sum(len(failure.frames) + len(failure.reason.encode()) for failure in normalized)
        limits.validate_range("the size of the failures in a report", size, 0, MAX_REPORT_FAILURE_SIZE)
        return normalized

    def start_sealing(self, session: ActiveSession) -> None:
        if session.record.state == SessionState.OPEN:
            session.record.state = SessionState.SEALING
            session.contact_time = self._state.clock.service
            session.seal_position = self._state.batches.position
            self._state.batches.put_record(session.record)
            self._state.batches.end_group()

    def end_session(self, session: ActiveSession, final_state: SessionState) -> None:
        record, frame_set = session.record, session.frame_set
        record.state = final_state
        has_reported_all = final_state == SessionState.ENDED or record.has_final_report or session.is_sender_responsive
        if len(record.disk_loss_domains) >= 2 and not has_reported_all:
            record.uncertain_extent = get_partition_extent(frame_set, record.partition)
        del self.active[record.session_id], frame_set.active_sessions[record.session_id]
        self._record_final_report(record)
        self._state.batches.put_record(record)
        self._state.batches.end_group()
        self._state.notify_frame_set_waiters(frame_set)
        # The partition is free now, so frames of earlier sessions in it can be adopted.
        for receiver in self._state.locations.receivers.values():
            if frame_set.frame_set_id in receiver.collection_ids:
                self.adoption_series.update(
                    (series, None) for series in receiver.inventory if series.collection_id == frame_set.frame_set_id
                )

    def record_disk_loss(self, failure_domain: str) -> None:
        for session in self.active.values():
            session.disk_loss_time = self._state.clock.service
            session.report_count = 0
            # Repair may have copied a lost frame to a receiver after its last inventory, so each must answer again.
            session.seal_position = self._state.batches.position
            if failure_domain not in session.record.disk_loss_domains:
                session.record.disk_loss_domains.append(failure_domain)
                self._state.batches.put_record(session.record)
                self._state.batches.end_group()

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
            if now >= deadline:
                self.start_sealing(session)

    def record_disconnect(self, client_id: str) -> None:
        """Have `seal_silent_sessions` seal the sessions of a disconnected client once no receiver hears from them."""
        for session in self.active.values():
            if session.record.client_id == client_id:
                session.is_disconnected = True

    def restart_timers(self) -> None:
        for session in self.active.values():
            if session.record.state == SessionState.OPEN:
                session.contact_time = self._state.clock.service
                session.is_disconnected = False

    def forget_frame_set(self, frame_set: FrameSet) -> None:
        for session_id in frame_set.sessions:
            del self.records[session_id]
            self.active.pop(session_id, None)
            self._state.locations.reported_series.discard(Series(frame_set.frame_set_id, session_id))
