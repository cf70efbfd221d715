"""Fixes the frame count of a frame set.

Rules:
- Only the oldest run over a frame set may finish it: the run that created it, or its successor after a deletion.
- The frame count is fixed only while no session is open, and each frame that may have been acknowledged is saved or
  listed by a receiver. It covers those frames. One that lacks two readable copies stays pending.
- An open session is sealed only after a report that was built after the request, which names the highest frame in
  its sender's buffer. The frame count covers that frame, and the sender saves it in a new session.
- A derived frame count needs such a report from each awaited sender, however long that sender is paused. A given
  count needs it from each that has fallen silent.
- No timeout ends a wait for frames that may exist. `force` does, and the count then covers those that are known.
- A finish never interrupts the sender of a partition, because each sender may request it when its own share is done.
  The request is stored, and takes effect when the last of them has closed. If the frame count has to be derived, it
  also waits for partitions whose sender has not started, has failed, or has stopped without closing. A stored frame
  count grows to cover the frames that senders have accepted since.
- A failed partition is not awaited if the saved frames are exactly the expected frames. A later sender of the whole
  run ends the wait, unless it fails or is lost too. Nor is the rest of a layout awaited that followed closed
  partitions, if the saved frames are exactly the expected frames.
- A derived frame count covers the expected frames, unless the caller states that the acquisition stopped early.
- A derived frame count is *uncertain* if a sender died while two failure domains may have lost its unreported frames,
  if only a timeout says that it died, or if the caller states `may_lack_last_frames`. Nothing can show that such
  frames existed, so status says so until a caller confirms the count. Any count becomes uncertain if a sender that
  was given up, replaced or not asked returns with higher frames. A given count is uncertain if the same request
  states `may_lack_last_frames`.
"""

from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets import partitions
from wedgeline.registry.frame_sets.report_barrier import request_reports
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.schema import PendingFinish, SessionRecord, SessionState
from wedgeline.registry.state import State


def list_open_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    return [record for record in frame_set.active_sessions.values() if record.state == SessionState.OPEN]


def awaits_partitions(frame_set: FrameSet, finish: PendingFinish, expected_count: int | None) -> bool:
    if finish.frame_count is not None and len(frame_set.saved) == finish.frame_count:
        return False
    live_sessions = [*list_open_sessions(frame_set), *frame_set.awaited_sessions.values()]
    if any(record.partition.count > 1 for record in live_sessions):
        return True
    is_derived = finish.frame_count is None and not finish.stopped_early
    has_expected_frames = len(frame_set.saved) == frame_set.extent == expected_count
    return is_derived and partitions.has_unclosed_partition(
        frame_set, awaits_retries=not has_expected_frames, known_extent=expected_count if has_expected_frames else None
    )


def get_sender_extent(sessions: Iterable[SessionRecord]) -> int:
    return max((record.frame_extent for record in sessions), default=0)


class Finisher:
    def __init__(self, state: State, sessions: Sessions, sealer: Sealer, excluder: Excluder) -> None:
        self._sealer = sealer
        self._excluder = excluder
        self._state = state
        self._sessions = sessions
        self._examined_versions: dict[int, int] = {}  # Of the frame sets that may have a stored request, by id.
        self._closed_session_ids: set[int] = set()  # They closed or ended after the finish, and may have unsent frames.

    def finish_run(self, call: PendingCall, request: control.FinishRun) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set, record = run.frame_set, run.frame_set.record
        if record.frame_count is not None:
            self._validate_same_count(run, request, record.frame_count)
            if record.expects_partitions or record.expects_retries or record.is_frame_count_uncertain:
                if self._abandons_partitions(call, frame_set, request):
                    record.expects_partitions = record.expects_retries = False
                record.is_frame_count_uncertain &= request.frame_count is None or request.may_lack_last_frames
                self._state.batches.put_record(record)
                self._state.notify_frame_set_waiters(frame_set)  # Exclusions and the master file depend on these.
            if request.force:
                self._sessions.abandon_senders(frame_set)
            # Further senders may have closed since the first finish.
            self._exclude_unsent_frames(frame_set, record.frame_count, request.stopped_early)
            return self._await_abandonment(frame_set, request)
        owner = self._state.runs[min(frame_set.run_ids)]
        if run is not owner:
            raise PreconditionError(
                f"run {run.info.name} reprocesses the frames of run {owner.info.name}, which is still open, and is "
                f"finished together with it; to end the acquisition, finish run {owner.info.name}"
            )
        finish = self._merge_requests(call, run, request)
        reason = request.reason or record.finish_reason
        if request.force:
            self._sessions.abandon_senders(frame_set)
        if awaits_partitions(frame_set, finish, owner.info.expected_frame_count):
            record.pending_finish = finish
            record.finish_reason = reason
            self._state.batches.put_record(record)
            self._examined_versions[frame_set.frame_set_id] = -1
        elif request_reports(call, frame_set, self._list_blocking_sessions(frame_set, finish)):
            return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        elif self._sealer.has_unlisted_frames(frame_set):
            topic = self._seal_sessions(call, frame_set)
            if request.force:
                self._sessions.abandon_senders(frame_set)
            return topic
        else:
            late_sessions = request_reports(call, frame_set, frame_set.awaited_sessions.values())
            self._fix_frame_count(frame_set, finish, reason, late_sessions)
        return self._await_abandonment(frame_set, request)

    def _list_blocking_sessions(self, frame_set: FrameSet, finish: PendingFinish) -> list[SessionRecord]:
        """Return the awaited sessions whose senders must report before `finish` takes effect."""
        records = frame_set.awaited_sessions.values()
        return [record for record in records if finish.frame_count is None or self._sessions.is_silent(record)]

    @staticmethod
    def _await_abandonment(frame_set: FrameSet, request: control.FinishRun) -> control.Reply | Topic:
        """A forced finish returns when the frames that it has given up are gaps."""
        is_sealing = request.force and any(record.is_abandoned for record in frame_set.active_sessions.values())
        return Topic(TopicKind.SESSION, frame_set.frame_set_id) if is_sealing else control.Done()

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
        """Return the frames that are saved, and those with a copy on a receiver that may have been acknowledged."""
        unadopted_frames = self._sealer.find_unadopted_frames(frame_set) - frame_set.find_failed_frames()
        return frame_set.saved | unadopted_frames | self._find_quarantined_frames(frame_set)

    def _find_quarantined_frames(self, frame_set: FrameSet) -> BitMap:
        return self._state.locations.find_quarantined_frames(frame_set.frame_set_id)

    def _validate_frame_count(self, run: Run, frame_count: int) -> None:
        frame_set = run.frame_set
        limits.validate_range("frame_count", frame_count, 0, limits.MAX_FRAME_COUNT)
        stored_frames = self._find_stored_frames(frame_set)
        if stored_frames and (number := stored_frames.max()) >= frame_count:
            condition = "quarantined" if number in self._find_quarantined_frames(frame_set) else "on a receiver"
            raise InvalidRequestError(
                f"frame_count is {frame_count}, but frame {number} of run {run.info.name} "
                f"is {'saved' if number in frame_set.saved else condition}; pass at least {number + 1}"
            )
        buffered_frames = partitions.find_buffered_frames(frame_set, frame_count)
        if buffered_frames:
            number = buffered_frames.max()
            raise InvalidRequestError(
                f"frame_count is {frame_count}, but a sender of run {run.info.name} has reported frame "
                f"{number} in its buffer; pass at least {number + 1}"
            )

    def _merge_requests(self, call: PendingCall, run: Run, request: control.FinishRun) -> PendingFinish:
        frame_set = run.frame_set
        earlier = frame_set.record.pending_finish or PendingFinish()
        if request.frame_count is not None:
            self._validate_frame_count(run, request.frame_count)
            if earlier.frame_count is not None:
                self._validate_same_count(run, request, earlier.frame_count)
        may_lack_last_frames = request.may_lack_last_frames
        if request.frame_count is None:  # Otherwise `request` overrides the value of `earlier`.
            may_lack_last_frames = earlier.may_lack_last_frames or (
                may_lack_last_frames and earlier.frame_count is None
            )
        return PendingFinish(
            earlier.frame_count if request.frame_count is None else request.frame_count,
            earlier.stopped_early or request.stopped_early,
            may_lack_last_frames=may_lack_last_frames,
            abandons_partitions=earlier.abandons_partitions or self._abandons_partitions(call, frame_set, request),
        )

    def _seal_sessions(self, call: PendingCall, frame_set: FrameSet) -> Topic:
        open_sessions = list_open_sessions(frame_set)
        if request_reports(call, frame_set, open_sessions):
            return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        for record in open_sessions:
            self._sessions.active[record.session_id].is_sender_responsive = True
            self._sessions.start_sealing(self._sessions.active[record.session_id])
        return Topic(TopicKind.FINISH, frame_set.frame_set_id)

    def _exclude_unsent_frames(self, frame_set: FrameSet, frame_count: int, stopped_early: bool) -> None:
        numbers = bitmaps.create_range(0, frame_count) - self._find_stored_frames(frame_set)
        self._excluder.exclude_unsent_frames(frame_set, numbers, stopped_early)

    def record_close(self, session_id: int) -> None:
        """Exclude what a finish would have excluded, had the sender of `session_id` closed before it."""
        record = self._sessions.records.get(session_id)
        if record and self._state.frame_sets[record.frame_set_id].record.frame_count is not None:
            self._schedule_exclusion(record)
            self._exclude_after_close(session_id)

    def _schedule_exclusion(self, record: SessionRecord) -> None:
        record.is_exclusion_pending, record.may_end_when_idle = True, False
        self._state.batches.put_record(record)
        self._closed_session_ids.add(record.session_id)

    def restore_session(self, record: SessionRecord) -> None:
        if record.is_exclusion_pending:
            self._closed_session_ids.add(record.session_id)

    def _exclude_after_close(self, session_id: int) -> None:
        if record := self._sessions.records.get(session_id):
            frame_set = self._state.frame_sets[record.frame_set_id]
            is_sealing = any(each.state == SessionState.SEALING for each in frame_set.active_sessions.values())
            has_inventories = self._state.locations.has_all_inventories()
            if is_sealing or not has_inventories:
                return
            numbers = bitmaps.create_range(0, frame_set.extent) - self._find_stored_frames(frame_set)
            self._excluder.exclude_unsent_frames(frame_set, bitmaps.select_partition(numbers, record.partition), False)
            record.is_exclusion_pending = False
            self._state.batches.put_record(record)
            self._state.batches.end_group()
        self._closed_session_ids.remove(session_id)

    def _fix_frame_count(
        self,
        frame_set: FrameSet,
        finish: PendingFinish,
        reason: str | None,
        late_sessions: Iterable[SessionRecord],
    ) -> None:
        """`late_sessions` are the awaited ones without a report that was built after the request."""
        record = frame_set.record
        stored_frames = self._find_stored_frames(frame_set)
        stored_extent = stored_frames.max() + 1 if stored_frames else 0
        accepted_extent = max(
            frame_set.extent, stored_extent, record.sender_extent, get_sender_extent(frame_set.sessions.values())
        )
        if finish.frame_count is not None:
            # Senders may have accepted higher frames since a stored request was validated.
            frame_count = max(finish.frame_count, accepted_extent if record.pending_finish else stored_extent)
            record.is_frame_count_uncertain = finish.may_lack_last_frames
        else:
            expected_count = self._state.runs[min(frame_set.run_ids)].info.expected_frame_count
            frame_count = max(accepted_extent, 0 if finish.stopped_early else expected_count or 0)
            has_expected_count = expected_count is not None and frame_count >= expected_count
            may_lack_last_frames = (
                finish.may_lack_last_frames
                or partitions.has_presumed_dead_sender(frame_set)
                or partitions.may_have_lost_last_frames(frame_set)
            )
            record.is_frame_count_uncertain = may_lack_last_frames and not has_expected_count
        self._exclude_unsent_frames(frame_set, frame_count, finish.stopped_early)
        has_unclosed_partition = partitions.has_unclosed_partition(frame_set)
        is_abandoned = finish.stopped_early or finish.abandons_partitions
        record.expects_partitions = has_unclosed_partition and not is_abandoned
        record.expects_retries = partitions.has_unclosed_partition(frame_set, awaits_retries=True) and not is_abandoned
        record.frame_count = frame_count
        record.lost_session_ids = partitions.list_unconfirmed_session_ids(frame_set)
        record.lost_session_ids += [session.session_id for session in late_sessions]
        record.finish_reason = reason
        record.pending_finish = None
        for session in frame_set.active_sessions.values():  # Their frames are pending until their seal ends.
            if partitions.is_sender_closed(session) and not session.may_have_successor:
                self._schedule_exclusion(session)
        self._state.batches.put_record(record)
        self._state.batches.end_group()
        if frame_count:
            self._state.discover_full_wedges(frame_set, frame_count - 1, frame_count - 1)
        self._state.notify_frame_set_waiters(frame_set)

    def restore_frame_set(self, frame_set: FrameSet) -> None:
        if frame_set.record.pending_finish:
            self._examined_versions[frame_set.frame_set_id] = -1

    def apply_pending_finishes(self) -> None:
        for session_id in sorted(self._closed_session_ids):
            self._exclude_after_close(session_id)
        for frame_set_id, version in list(self._examined_versions.items()):
            frame_set = self._state.frame_sets.get(frame_set_id)
            finish = frame_set.record.pending_finish if frame_set else None
            if frame_set is None or finish is None:
                del self._examined_versions[frame_set_id]
            elif self._sealer.has_unlisted_frames(frame_set) or self._list_blocking_sessions(frame_set, finish):
                continue
            elif frame_set.version != version:
                self._examined_versions[frame_set_id] = frame_set.version
                owner = self._state.runs[min(frame_set.run_ids)]
                if not awaits_partitions(frame_set, finish, owner.info.expected_frame_count):
                    reason, late_sessions = frame_set.record.finish_reason, frame_set.awaited_sessions.values()
                    self._fix_frame_count(frame_set, finish, reason, late_sessions)
