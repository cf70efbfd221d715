"""Fixes the frame count of a frame set.

Rules:
- Only the oldest run over a frame set may finish it: the run that created it, or its successor after a deletion.
- The frame count is fixed only while no session is active, so it excludes no acknowledged frame.
- An open session is sealed only after a report that was built after the request, which names the highest frame in
  its sender's buffer. The frame count covers that frame, and the sender saves it in a new session.
- A finish never interrupts the sender of a partition, because each sender may request it when its own share is done.
  The request is stored, and takes effect when the last of them has closed. If the frame count has to be derived, it
  also waits for partitions whose sender has not started, or has stopped without closing.
- A derived frame count covers the expected frames, unless the caller states that the acquisition stopped early.
"""

import math
from collections.abc import Iterable

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.placement import Partition
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import FrameSet
from wedgeline.registry.frame_sets.report_barrier import request_reports
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.run import Run
from wedgeline.registry.schema import PendingFinish, SessionRecord, SessionState
from wedgeline.registry.state import State


def list_open_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    return [record for record in frame_set.active_sessions.values() if record.state == SessionState.OPEN]


def has_unclosed_partition(frame_set: FrameSet, finish: PendingFinish) -> bool:
    """Whether the latest senders were partitioned, and some frame number has no sender among them that closed."""
    is_closed: dict[Partition, bool] = {}
    for record in frame_set.sessions.values():
        if record.partition.count == 1:
            is_closed.clear()
        else:
            # A sender whose session was sealed closes without a report. Its client's request shows that it is done.
            is_closed[record.partition] = record.state == SessionState.ENDED or record.client_id in finish.client_ids
    periods = [partition.count * partition.block_size for partition in is_closed]
    numbers = bitmaps.create_range(0, min(math.lcm(*periods), limits.MAX_FRAME_COUNT) if periods else 0)
    closed_shares = (bitmaps.select_partition(numbers, partition) for partition in is_closed if is_closed[partition])
    return bitmaps.compute_union(closed_shares) != numbers


def awaits_partitions(frame_set: FrameSet, finish: PendingFinish) -> bool:
    if finish.frame_count is not None and len(frame_set.saved) == finish.frame_count:
        return False
    if any(record.partition.count > 1 for record in list_open_sessions(frame_set)):
        return True
    return finish.frame_count is None and not finish.stopped_early and has_unclosed_partition(frame_set, finish)


def get_sender_extent(frame_set: FrameSet, sessions: Iterable[SessionRecord]) -> int:
    progress = frame_set.report_progress
    return max(
        (progress[record.session_id].frame_extent for record in sessions if record.session_id in progress), default=0
    )


class Finisher:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self._examined_versions: dict[int, int] = {}  # Of the frame sets that may have a stored request, by id.

    def finish_run(self, call: PendingCall, request: control.FinishRun) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set, record = run.frame_set, run.frame_set.record
        if record.frame_count is not None:
            self._validate_same_count(run, request, record.frame_count)
            return control.Done()
        owner = self._state.runs[min(frame_set.run_ids)]
        if run is not owner:
            raise PreconditionError(
                f"run {run.info.name} reprocesses the frames of run {owner.info.name}, which is still open, and is "
                f"finished together with it; to end the acquisition, finish run {owner.info.name}"
            )
        finish = self._merge_requests(run, call.client_id, request)
        reason = request.reason or record.finish_reason
        if awaits_partitions(frame_set, finish):
            record.pending_finish = finish
            record.finish_reason = reason
            self._state.batches.put_record(record)
            self._examined_versions[frame_set.frame_set_id] = -1
        elif frame_set.active_sessions:
            return self._seal_sessions(call, run, finish)
        elif self._sessions.awaits_forgotten_frames(frame_set):
            return Topic(TopicKind.SESSION, frame_set.frame_set_id)
        else:
            self._fix_frame_count(frame_set, finish, reason)
        return control.Done()

    @staticmethod
    def _validate_same_count(run: Run, request: control.FinishRun, frame_count: int) -> None:
        if request.frame_count not in (None, frame_count):
            raise InvalidRequestError(
                f"frame_count is {request.frame_count}, but run {run.info.name} was finished with {frame_count} frames"
            )

    def _merge_requests(self, run: Run, client_id: str, request: control.FinishRun) -> PendingFinish:
        frame_set = run.frame_set
        earlier = frame_set.record.pending_finish or PendingFinish()
        if request.frame_count is not None:
            limits.validate_range("frame_count", request.frame_count, 0, limits.MAX_FRAME_COUNT)
            if frame_set.saved and frame_set.saved.max() >= request.frame_count:
                raise InvalidRequestError(
                    f"frame_count is {request.frame_count}, but frame {frame_set.saved.max()} of run {run.info.name} "
                    f"is saved; pass at least {frame_set.saved.max() + 1}"
                )
            if earlier.frame_count is not None:
                self._validate_same_count(run, request, earlier.frame_count)
        is_sealed = any(
            record.client_id == client_id and record.state in (SessionState.SEALING, SessionState.SEALED)
            for record in frame_set.sessions.values()
        )
        return PendingFinish(
            earlier.frame_count if request.frame_count is None else request.frame_count,
            earlier.stopped_early or request.stopped_early,
            tuple(sorted({*earlier.client_ids, client_id})) if is_sealed else earlier.client_ids,
        )

    def _seal_sessions(self, call: PendingCall, run: Run, finish: PendingFinish) -> Topic:
        frame_set = run.frame_set
        open_sessions = list_open_sessions(frame_set)
        if request_reports(call, frame_set, open_sessions):
            return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        sender_extent = get_sender_extent(frame_set, open_sessions)
        is_cut_off = finish.frame_count is not None and finish.frame_count < sender_extent
        if is_cut_off and not any(sender_extent - 1 in frames for frames in frame_set.failures.values()):
            raise InvalidRequestError(
                f"frame_count is {finish.frame_count}, but a sender of run {run.info.name} has frame "
                f"{sender_extent - 1} in its buffer; pass at least {sender_extent}"
            )
        if sender_extent > frame_set.record.sender_extent:
            frame_set.record.sender_extent = sender_extent
            self._state.batches.put_record(frame_set.record)
        for record in open_sessions:
            self._sessions.start_sealing(self._sessions.active[record.session_id])
        return Topic(TopicKind.FINISH, frame_set.frame_set_id)

    def _fix_frame_count(self, frame_set: FrameSet, finish: PendingFinish, reason: str | None) -> None:
        record = frame_set.record
        if finish.frame_count is not None:
            # A sender may have saved higher frames since the request was stored.
            frame_count = max(finish.frame_count, frame_set.saved.max() + 1 if frame_set.saved else 0)
        else:
            expected_count = self._state.runs[min(frame_set.run_ids)].info.expected_frame_count
            frame_count = max(
                frame_set.extent,
                record.sender_extent,
                get_sender_extent(frame_set, frame_set.sessions.values()),
                0 if finish.stopped_early else expected_count or 0,
            )
        record.frame_count = frame_count
        record.finish_reason = reason
        record.pending_finish = None
        self._state.batches.put_record(record)
        self._state.batches.end_group()
        if frame_count:
            self._state.discover_full_wedges(frame_set, frame_count - 1, frame_count - 1)
        self._state.notify_frame_set_waiters(frame_set)

    def restore_frame_set(self, frame_set: FrameSet) -> None:
        if frame_set.record.pending_finish:
            self._examined_versions[frame_set.frame_set_id] = -1

    def apply_pending_finishes(self) -> None:
        for frame_set_id, version in list(self._examined_versions.items()):
            frame_set = self._state.frame_sets.get(frame_set_id)
            finish = frame_set.record.pending_finish if frame_set else None
            if frame_set is None or finish is None:
                del self._examined_versions[frame_set_id]
            elif frame_set.active_sessions or self._sessions.awaits_forgotten_frames(frame_set):
                continue
            elif frame_set.version != version:
                self._examined_versions[frame_set_id] = frame_set.version
                if not awaits_partitions(frame_set, finish):
                    self._fix_frame_count(frame_set, finish, frame_set.record.finish_reason)
