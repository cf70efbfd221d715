"""Seals the sessions of senders that have stopped, and ends the wait for senders that have lost their connection.

A session that receivers still hear from is alive: neither a disconnect nor silence at the coordinator seals it. The
kernel keeps the connection of a paused process, so silence alone never ends the wait for a sender.

A wrong verdict costs only time. The sender opens another session, and no frame count depends on the verdict.
"""

from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.frame_sets.sessions import CUT_OFF_TIMEOUT, HEARTBEAT_TIMEOUT, SENDER_SILENCE_TIMEOUT, Sessions
from wedgeline.registry.parking import Topic, TopicKind
from wedgeline.registry.schema import SenderState, SessionState
from wedgeline.registry.state import State


class SenderMonitor:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions

    def seal_silent_sessions(self) -> None:
        now = self._state.clock.heard_time
        for session in self._sessions.active.values():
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
                if not is_connected:
                    self._sessions.update_sender(session.record, SenderState.UNKNOWN)
                self._sessions.start_sealing(session)
        for session_id, connection_time in list(self._sessions.connection_times.items()):
            if self._state.connection_counts[self._sessions.records[session_id].client_id]:
                self._sessions.connection_times[session_id] = self._state.clock.service
            elif now - connection_time >= SENDER_SILENCE_TIMEOUT:
                self._sessions.update_sender(self._sessions.records[session_id], SenderState.UNKNOWN)
                self._state.batches.end_group()

    def record_disconnect(self, client_id: str) -> None:
        """Have `seal_silent_sessions` seal the sessions of a disconnected client once no receiver hears from them."""
        for session in self._sessions.active.values():
            if session.record.client_id == client_id:
                session.is_disconnected = True

    def restart_timers(self) -> None:
        for session in self._sessions.active.values():
            if session.record.state == SessionState.OPEN and session.restart_count < MAX_RESTART_COUNT:
                session.restart_count += 1
                session.contact_time = self._state.clock.service
                session.is_disconnected = False
