"""The sender sessions of all frame sets, their states, and what is known about their senders.

    OPEN ──final report──▶ ENDED
      └──disconnect, silence, finish or reopen──▶ SEALING ──sealing.py──▶ SEALED

An open or sealing session holds its partition, so each frame number has one writer. opening.py, reports.py and
liveness.py decide on the changes that this module makes.

A seal ends a session, but not its sender, which may have buffered frames. A sender that has reported is therefore
*awaited* after a seal, until it opens its next session, states that it is idle or closed, is replaced by another
sender, or has lost its connection. Its gaps are pending for that long. Nothing else depends on whether it is alive.
"""

import math
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol import limits
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series
from wedgeline.registry.model.frame_set import (
    FrameSet,
    Rows,
)
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.seal_evidence import SealEvidence, add_disk_loss
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState
from wedgeline.registry.state import State

SENDER_SILENCE_TIMEOUT = 10.0
HEARTBEAT_TIMEOUT = 1.5  # A disconnected sender is alive if a receiver has heard from it within this many seconds.
CUT_OFF_TIMEOUT = 3.0  # A sender that is alive, and has not reported for this many seconds, cannot reach the registry.


@dataclass(eq=False, slots=True)
class ActiveSession:
    record: SessionRecord
    frame_set: FrameSet
    contact_time: float  # This is the time of the session's last report, or of the start of sealing.
    disk_loss_time: float
    seal_position: Position  # A directive confirmed after it excludes a sealing session, and follows every disk loss.
    receiver_contact_time: float = -math.inf  # At this time, a receiver last said that it hears from the sender.
    is_disconnected: bool = False  # Its client has had no connection for the grace period, and no report since.
    restart_count: int = 0  # Outages have restarted `contact_time` this often since the last report.
    report_count: int = 0  # This counts the distinct whole reports that were built after the latest disk loss.
    # This is the receipt position of the last counted report, or the position of a later disk loss.
    receipt_position: Position = field(default_factory=Position)
    unreported_frames: BitMap | None = None  # The sender has named these frames in its request for the next session.
    unreported_rows: Rows | None = None  # These are the sorted rows of the first `unreported_frames`.

    @property
    def series(self) -> Series:
        return Series(self.record.frame_set_id, self.record.session_id)


def is_superseded(frame_set: FrameSet, session_id: int, partition: Partition) -> bool:
    """Return whether a session after `session_id` overlaps `partition`."""
    later_sessions = (record for record in frame_set.sessions.values() if record.session_id > session_id)
    return any(record.partition.overlaps(partition) for record in later_sessions)


class Sessions:
    def __init__(self, state: State) -> None:
        self._state = state
        self.records: dict[int, SessionRecord] = {}
        self.active: dict[int, ActiveSession] = {}
        self._adoption_series: dict[Series, None] = {}
        self._freed_frame_set_ids: set[int] = set()  # A session has ended, so earlier ones may adopt in its partition.
        # This maps the id of each ended session with `has_unconfirmed_repeats` to the position of the takeover that
        # started this epoch.
        self._unconfirmed_end_positions: dict[int, Position] = {}
        # This maps the session id of each awaited sender to the time at which it was last connected.
        self.connection_times: dict[int, float] = {}
        # This maps the session id of each active sender to the time of its last request.
        self._request_times: dict[int, float] = {}
        self._restart_time = 0.0  # The service time at which the load ended.

    def finish_load(self) -> None:
        self._restart_time = self._state.clock.service

    def has_two_absent_domains(self, collection_id: int | None = None) -> bool:
        return self._state.locations.count_unlisted_domains(collection_id) > 1

    def get_evidence(self, session: ActiveSession) -> SealEvidence:
        record = session.record
        return SealEvidence(self._state.locations, record.frame_set_id, session.seal_position, record.disk_loss_domains)

    def list_absent_disk_receivers(self, session: ActiveSession) -> list[Receiver]:
        return self.get_evidence(session).list_absent_disk_receivers()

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

    def add_granted_session(self, record: SessionRecord, is_revoked: bool) -> None:
        """Store the session of a grant that is being bound. It does not end the group of writes."""
        if is_revoked:
            record.state = SessionState.SEALING
        self.add_session(record)
        self.active[record.session_id].seal_position = self._state.batches.position
        self._state.batches.put_record(record)

    def _index_sender(self, record: SessionRecord) -> None:
        awaited_sessions = self._state.frame_sets[record.frame_set_id].awaited_sessions
        if record.sender_state == SenderState.ACTIVE and record.state != SessionState.OPEN:
            awaited_sessions[record.session_id] = record
            self.connection_times.setdefault(record.session_id, self._state.clock.service)
        else:
            awaited_sessions.pop(record.session_id, None)
            self.connection_times.pop(record.session_id, None)

    def update_sender(self, record: SessionRecord, sender_state: SenderState, frame_extent: int = 0) -> None:
        """A finish relies on both values, so they are stored before the reply that confirms them."""
        is_state_changed = sender_state != record.sender_state
        if sender_state == SenderState.ACTIVE:
            self._request_times[record.session_id] = self._state.clock.service
        else:
            self._request_times.pop(record.session_id, None)
        self.raise_frame_extent(record, frame_extent)
        if is_state_changed:
            record.sender_state = sender_state
            self._state.batches.put_record(record)
        if is_state_changed and record.state != SessionState.OPEN:
            self._index_sender(record)
            self._state.notify_frame_set_waiters(self._state.frame_sets[record.frame_set_id])

    def raise_frame_extent(self, record: SessionRecord, frame_extent: int) -> None:
        frame_extent = min(frame_extent, limits.MAX_FRAME_COUNT)
        if frame_extent > record.frame_extent:
            self._record_contradiction(record, frame_extent)
            record.frame_extent = frame_extent
            self._state.batches.put_record(record)
            if record.state != SessionState.OPEN:  # A provisional count covers it.
                self._state.changed_frame_set_ids.add(record.frame_set_id)

    def _record_contradiction(self, record: SessionRecord, frame_extent: int) -> None:
        """Make the declared count uncertain if `frame_extent` is past it, and whoever declared it did not know.

        That holds for a sender that had stated no extent, and for one that goes on after its abort. It also holds for
        the sender of a partition unless the count was given, because no close of a partition speaks for the whole run.
        """
        frame_set = self._state.frame_sets[record.frame_set_id]
        finish, frame_count = frame_set.record.finish, frame_set.record.frame_count
        if finish is None or frame_count is None or frame_extent <= frame_count:
            return
        is_unconfirmed = record.is_sender_closed or record.session_id in frame_set.record.unconfirmed_session_ids
        if is_unconfirmed or (record.partition.count > 1 and not finish.is_count_given):
            frame_set.record.is_frame_count_contradicted = True
            self._state.batches.put_record(frame_set.record)
            self._state.notify_frame_set_waiters(frame_set)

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

    def delete_session(self, session: ActiveSession) -> None:
        session_id, frame_set = session.record.session_id, session.frame_set
        del self.active[session_id], frame_set.active_sessions[session_id]
        del self.records[session_id], frame_set.sessions[session_id]
        frame_set.report_progress.pop(session_id, None)
        self._state.batches.delete_key(session.record.key)
        self._state.notify_frame_set_waiters(frame_set)
        self._freed_frame_set_ids.add(frame_set.frame_set_id)

    def is_silent(self, record: SessionRecord) -> bool:
        """Return whether the sender of `record` has made no request for `SENDER_SILENCE_TIMEOUT`."""
        request_time = self._request_times.get(record.session_id, self._restart_time)
        return self._state.clock.service - request_time >= SENDER_SILENCE_TIMEOUT

    def abandon_senders(self, frame_set: FrameSet) -> None:
        """On an operator's request, stop waiting for the senders and frames that sealing cannot account for.

        Each record ends a group, because one transaction cannot hold every partition. The caller repeats the request
        to a successor that has loaded only some.
        """
        for record in list(frame_set.awaited_sessions.values()):
            if self.is_silent(record):
                self.update_sender(record, SenderState.UNKNOWN)
                self._state.batches.end_group()
        for session_id in frame_set.active_sessions:
            record = self.records[session_id]
            if record.state == SessionState.SEALING and not record.is_abandoned:
                record.is_abandoned = True
                self._state.batches.put_record(record)
                self._state.batches.end_group()

    def start_sealing(self, session: ActiveSession) -> None:
        if session.record.state == SessionState.OPEN:
            session.record.state = SessionState.SEALING
            session.contact_time = self._state.clock.service
            session.seal_position = self._state.batches.position
            self._index_sender(session.record)
            self._state.batches.put_record(session.record)
            self._state.batches.end_group()

    def end_session(self, session: ActiveSession, final_state: SessionState) -> None:
        record, frame_set = session.record, session.frame_set
        record.state = final_state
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
        """The series that may have frames to adopt. They include each series of a frame set whose session has ended."""
        frame_set_ids, self._freed_frame_set_ids = self._freed_frame_set_ids, set()
        for receiver in self._state.locations.receivers.values() if frame_set_ids else ():
            for frame_set_id in sorted(frame_set_ids):
                self._adoption_series.update(dict.fromkeys(receiver.inventory.list_series(frame_set_id)))
        return self._adoption_series

    @adoption_series.setter
    def adoption_series(self, series: dict[Series, None]) -> None:
        self._adoption_series = series

    def record_disk_loss(self, failure_domain: str) -> None:
        self._state.grants.record_disk_loss(failure_domain)
        for session in self.active.values():
            session.disk_loss_time = self._state.clock.service
            session.report_count = 0
            session.receipt_position = self._state.batches.position
            # Repair may have copied a lost frame to a receiver after its last inventory, so each must answer again.
            session.seal_position = self._state.batches.position
            add_disk_loss(self._state.batches, session.record, failure_domain)

    def list_open_session_ids(self) -> list[int]:
        session_ids = [key for key, session in self.active.items() if session.record.state == SessionState.OPEN]
        return session_ids + self._state.grants.list_open_session_ids()

    def record_receiver_contact(self, session_ids: list[int]) -> None:
        for session_id in session_ids:
            if session := self.active.get(session_id):
                session.receiver_contact_time = self._state.clock.service

    def is_cut_off(self, session: ActiveSession) -> bool:
        """Return whether receivers hear from the sender of an open session, but the coordinator does not."""
        now = self._state.clock.service
        is_heard = session.record.state == SessionState.OPEN and now - session.receiver_contact_time < HEARTBEAT_TIMEOUT
        return is_heard and now - session.contact_time >= CUT_OFF_TIMEOUT

    def forget_frame_set(self, frame_set: FrameSet) -> None:
        for session_id in frame_set.sessions:
            del self.records[session_id]
            self.active.pop(session_id, None)
            self.connection_times.pop(session_id, None)
            self._request_times.pop(session_id, None)
            self._state.locations.reported_series.discard(Series(frame_set.frame_set_id, session_id))
