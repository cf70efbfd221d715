"""Fixes the frame count of a frame set.

Rules:
- Only the oldest run over a frame set may finish it: the run that created it, or its successor after a deletion.
- The frame count is fixed only while no session is active, so it excludes no acknowledged frame.
- It covers each quarantined frame that may have been acknowledged. That frame is a gap until it can be read.
- An open session is sealed only after a report that was built after the request, which names the highest frame in
  its sender's buffer. The frame count covers that frame, and the sender saves it in a new session.
- A finish never interrupts the sender of a partition, because each sender may request it when its own share is done.
  The request is stored, and takes effect when the last of them has closed. If the frame count has to be derived, it
  also waits for partitions whose sender has not started, or has stopped without closing.
- A recovery that knows no archive forgets a stored request, as it forgets later ones: one may hold higher frames.
- A derived frame count covers the expected frames, unless the caller states that the acquisition stopped early.
- A derived frame count is *uncertain* if a sender died while two failure domains may have lost its unreported frames,
  or if the caller states `may_lack_last_frames`. Nothing can show that such frames existed, so status says so until a
  caller confirms the count.
"""

from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.registry.frame_sets import partitions
from wedgeline.registry.frame_sets.report_barrier import request_reports
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.schema import PendingFinish, SessionRecord, SessionState
from wedgeline.registry.state import State


def list_open_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    return [record for record in frame_set.active_sessions.values() if record.state == SessionState.OPEN]


def awaits_partitions(frame_set: FrameSet, finish: PendingFinish) -> bool:
    if finish.frame_count is not None and len(frame_set.saved) == finish.frame_count:
        return False
    if any(record.partition.count > 1 for record in list_open_sessions(frame_set)):
        return True
    is_derived = finish.frame_count is None and not finish.stopped_early
    return is_derived and partitions.has_unclosed_partition(frame_set, finish.client_ids)


def get_sender_extent(frame_set: FrameSet, sessions: Iterable[SessionRecord]) -> int:
    progress = frame_set.report_progress
    return max(
        (progress[record.session_id].frame_extent for record in sessions if record.session_id in progress), default=0
    )


class Finisher:
    def __init__(self, state: State, sessions: Sessions, excluder: Excluder) -> None:
        self._excluder = excluder
        self._state = state
        self._sessions = sessions
        self._examined_versions: dict[int, int] = {}  # Of the frame sets that may have a stored request, by id.

    def finish_run(self, call: PendingCall, request: control.FinishRun) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set, record = run.frame_set, run.frame_set.record
        if record.frame_count is not None:
            self._validate_same_count(run, request, record.frame_count)
            if record.expects_partitions or record.is_frame_count_uncertain:
                record.expects_partitions &= not self._abandons_partitions(call, frame_set, request)
                record.is_frame_count_uncertain &= request.frame_count is None
                self._state.batches.put_record(record)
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
        elif self._sessions.awaits_adoption(frame_set):
            return Topic(TopicKind.SESSION, frame_set.frame_set_id)
        else:
            is_repeated = record.pending_finish is not None and record.pending_finish.frame_count is None
            is_abandoning = is_repeated or self._abandons_partitions(call, frame_set, request)
            self._fix_frame_count(frame_set, finish, reason, is_abandoning)
        return control.Done()

    @staticmethod
    def _abandons_partitions(call: PendingCall, frame_set: FrameSet, request: control.FinishRun) -> bool:
        """Whether `request` states that no further partition will be sent. A sender's frame count does not."""
        is_sender = any(record.client_id == call.client_id for record in frame_set.sessions.values())
        return request.stopped_early or (request.frame_count is not None and not is_sender)

    @staticmethod
    def _validate_same_count(run: Run, request: control.FinishRun, frame_count: int) -> None:
        if request.frame_count not in (None, frame_count):
            raise InvalidRequestError(
                f"frame_count is {request.frame_count}, but run {run.info.name} was finished with {frame_count} frames"
            )

    def _find_stored_frames(self, frame_set: FrameSet) -> BitMap:
        return frame_set.saved | self._state.locations.find_quarantined_frames(frame_set.frame_set_id)

    def _merge_requests(self, run: Run, client_id: str, request: control.FinishRun) -> PendingFinish:
        frame_set = run.frame_set
        earlier = frame_set.record.pending_finish or PendingFinish()
        if request.frame_count is not None:
            limits.validate_range("frame_count", request.frame_count, 0, limits.MAX_FRAME_COUNT)
            stored_frames = self._find_stored_frames(frame_set)
            if stored_frames and (number := stored_frames.max()) >= request.frame_count:
                raise InvalidRequestError(
                    f"frame_count is {request.frame_count}, but frame {number} of run {run.info.name} "
                    f"is {'saved' if number in frame_set.saved else 'quarantined'}; pass at least {number + 1}"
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
            self._state.head.recovery_epoch,
            earlier.may_lack_last_frames or request.may_lack_last_frames,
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
            self._sessions.active[record.session_id].is_sender_responsive = True
            self._sessions.start_sealing(self._sessions.active[record.session_id])
        return Topic(TopicKind.FINISH, frame_set.frame_set_id)

    def _fix_frame_count(
        self, frame_set: FrameSet, finish: PendingFinish, reason: str | None, abandons_partitions: bool
    ) -> None:
        record = frame_set.record
        stored_frames = self._find_stored_frames(frame_set)
        stored_extent = stored_frames.max() + 1 if stored_frames else 0
        if finish.frame_count is not None:
            # A sender may have stored higher frames since the request was validated.
            frame_count = max(finish.frame_count, stored_extent)
        else:
            expected_count = self._state.runs[min(frame_set.run_ids)].info.expected_frame_count
            frame_count = max(
                frame_set.extent,
                stored_extent,
                record.sender_extent,
                get_sender_extent(frame_set, frame_set.sessions.values()),
                0 if finish.stopped_early else expected_count or 0,
            )
            has_expected_count = expected_count is not None and frame_count >= expected_count
            may_lack_last_frames = finish.may_lack_last_frames or partitions.may_have_lost_last_frames(frame_set)
            record.is_frame_count_uncertain = may_lack_last_frames and not has_expected_count
        self._excluder.exclude_unsent_frames(frame_set, frame_count, finish)
        has_unclosed_partition = partitions.has_unclosed_partition(frame_set, finish.client_ids)
        record.expects_partitions = has_unclosed_partition and not abandons_partitions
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
            elif finish.recovery_epoch < self._state.head.recovery_epoch and self._state.copies.archive is None:
                frame_set.record.pending_finish = None
                self._state.batches.put_record(frame_set.record)
                self._state.batches.end_group()
            elif frame_set.active_sessions or self._sessions.awaits_adoption(frame_set):
                continue
            elif frame_set.version != version:
                self._examined_versions[frame_set_id] = frame_set.version
                if not awaits_partitions(frame_set, finish):
                    self._fix_frame_count(frame_set, finish, frame_set.record.finish_reason, finish.stopped_early)
