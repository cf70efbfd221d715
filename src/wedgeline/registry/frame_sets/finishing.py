"""Fixes the frame count of a frame set."""

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control, limits
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.state import State


class Finisher:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions

    def finish_run(self, _: PendingCall, request: control.FinishRun) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set, record = run.frame_set, run.frame_set.record
        if record.frame_count is not None:
            if request.frame_count not in (None, record.frame_count):
                raise InvalidRequestError(
                    f"frame_count is {request.frame_count}, but run {run.info.name} was finished with "
                    f"{record.frame_count} frames"
                )
            return control.Done()
        if request.frame_count is not None:
            limits.validate_range("frame_count", request.frame_count, 0, limits.MAX_FRAME_COUNT)
            if frame_set.saved and frame_set.saved.max() >= request.frame_count:
                raise InvalidRequestError(
                    f"frame_count is {request.frame_count}, but frame {frame_set.saved.max()} of run {run.info.name} "
                    f"is saved; pass at least {frame_set.saved.max() + 1}"
                )
        if frame_set.active_sessions:
            for session_id in frame_set.active_sessions:
                self._sessions.start_sealing(self._sessions.active[session_id])
            return Topic(TopicKind.FINISH, frame_set.frame_set_id)
        record.frame_count = frame_set.extent if request.frame_count is None else request.frame_count
        record.finish_reason = request.reason
        self._state.batches.put_record(record)
        if record.frame_count:
            self._state.release_wedges(frame_set, record.frame_count - 1, record.frame_count - 1)
        self._state.notify_frame_set_waiters(frame_set)
        return control.Done()
