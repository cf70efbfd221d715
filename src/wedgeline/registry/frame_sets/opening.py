"""Opens sender sessions, and records the close of a sender that has no open session to report in.

A new session waits until each overlapping one has ended. It replaces the awaited senders that it overlaps, and it opens
a run again whose count is only provisional.
"""

from wedgeline.errors import (
    PartitionHeldError,
    SessionSealedError,
    UnavailableError,
)
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.reports import normalize_failures
from wedgeline.registry.frame_sets.sessions import Sessions, is_superseded
from wedgeline.registry.model.frame_set import (
    FrameSet,
    parse_rows,
    sort_unique_rows,
)
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState
from wedgeline.registry.state import State


class SessionOpener:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions

    def open_session(self, call: PendingCall, request: control.OpenSession) -> control.Reply | Topic:
        state = self._state
        run = state.get_sender_run(request.run_id, request.frame_set_id)
        frame_set = run.frame_set
        for record in frame_set.sessions.values():
            if record.request_key == request.request_key:
                return self._describe_session(frame_set, record)
        needs_session = not request.is_idle or not (
            frame_set.is_finished or is_superseded(frame_set, request.previous_session_id or 0, request.partition)
        )
        if previous := frame_set.sessions.get(request.previous_session_id or 0):
            if previous.is_sender_closed:
                raise SessionSealedError(f"the sender of session {previous.session_id} has closed")
            self._seal_for_sender(previous.session_id, request)
            sender_state = SenderState.ACTIVE if needs_session else SenderState.IDLE
            self._sessions.update_sender(previous, sender_state, request.frame_extent)
        if not needs_session:
            return control.Done()
        holders = [
            record for record in frame_set.active_sessions.values() if record.partition.overlaps(request.partition)
        ]
        for holder in holders:
            is_alive = state.connection_counts[holder.client_id] or self._sessions.is_cut_off(
                self._sessions.active[holder.session_id]
            )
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
        if frame_set.record.provisional_frame_count is not None:
            state.withdraw_frame_count(frame_set)
            if frame_set.record.finish and frame_set.record.finish.until_next_sender:
                frame_set.record.finish = frame_set.record.finish_reason = None
            state.batches.put_record(frame_set.record)
        self._sessions.add_session(record)
        if request.previous_session_id is not None:
            self._sessions.update_sender(record, SenderState.ACTIVE, request.frame_extent)
        for other in list(frame_set.awaited_sessions.values()):
            if other.partition.overlaps(record.partition):
                self._sessions.update_sender(other, SenderState.UNKNOWN)
        state.batches.put_record(record)
        state.notify_frame_set_waiters(frame_set)
        return self._describe_session(frame_set, record)

    def _describe_session(self, frame_set: FrameSet, record: SessionRecord) -> control.SessionOpened:
        failed_frames = frame_set.find_failed_frames() - frame_set.saved
        return control.SessionOpened(
            record.session_id,
            frame_set.record.frame_count,
            bitmaps.serialize_bitmap(frame_set.saved),
            frame_set.record.stripe_size,
            bitmaps.serialize_bitmap(failed_frames) if failed_frames else None,
        )

    def close_sender(self, _: PendingCall, request: control.CloseSender) -> control.Reply:
        frame_set = self._state.frame_sets.get(request.frame_set_id)
        if frame_set is None:
            return control.Done()
        records = [
            record
            for record in frame_set.sessions.values()
            if record.session_id == request.session_id or record.request_key == request.next_request_key
        ]
        failures = normalize_failures(request.failures, records[0].partition) if records else []
        for record in records:
            if not record.is_sender_closed:
                record.may_have_successor = request.may_have_successor
                self._seal_for_sender(record.session_id, request)
                if failures and not is_superseded(frame_set, record.session_id, record.partition):
                    self._state.save_frames(frame_set, record.session_id, parse_rows(b""), failures)
            self._sessions.update_sender(record, SenderState.CLOSED, request.frame_extent)
        return control.Done()

    def _seal_for_sender(self, session_id: int, request: control.OpenSession | control.CloseSender) -> None:
        if session := self._sessions.active.get(session_id):
            if request.unreported_frames is not None:
                rows = sort_unique_rows(parse_rows(request.unreported_table))
                session.unreported_frames, session.unreported_rows = decode_bitmap(request.unreported_frames), rows
            self._sessions.start_sealing(session)

    def delete_unused_session(self, client_id: str, request_key: str) -> None:
        """Free the partition of a cancelled request. Its client has discarded the reply, and so has sent no frame."""
        for session in list(self._sessions.active.values()):
            record = session.record
            is_cancelled = (record.client_id, record.request_key) == (client_id, request_key)
            if is_cancelled and record.sender_state == SenderState.UNKNOWN:
                self._sessions.delete_session(session)
