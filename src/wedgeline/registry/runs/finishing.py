"""Ends the acquisition of a frame set.

Rules:
- Only the oldest run over a frame set may finish it: the run that created it, or its successor after a deletion.
- A finish takes effect only while no session is open, and each frame that may have been acknowledged is saved or
  listed by a receiver. Its count covers those frames, and every frame that a sender has reported in its buffer. No
  timeout ends the wait for the receivers. `force` does.
- A count is *declared* if it was given, if it is the expected count, or if the last writer of every frame number has
  closed or has stated its extent in answer to the request. Only a declared count is final. Before the first
  session, only `stopped_early` states that a run has no frames.
- Any other count is *provisional*. It releases the short last wedge, and fixes nothing: the next session opens the run
  again, and no frame is refused. It makes no difference why a sender has said nothing.
- The open session of a whole run is sealed after a report that was built after the request. That report states the
  extent, and the sender saves its buffered frames in a new session.
- A finish never interrupts the sender of a partition, because each sender may request it when its own share is done.
  The request is stored, and takes effect when no session is open. Without a count or `stopped_early` it also waits for
  partitions that have had no sender, and a partition whose sender may have a successor declares nothing.
- A stored request takes effect again whenever the last session ends, so closes can declare its count later. The close
  of another client's sender of the whole run does not, because that sender may be the first of several.
- A request with `until_next_sender` states only that no sender is active now. The session that opens the run again
  deletes it, unless it is merged with another kind of request.
- A derived count covers the expected frames, unless the caller states that the acquisition stopped early. A later
  request may correct such a count downwards, because no caller has given it.
"""

from collections.abc import Collection

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.registry.frame_sets.report_barrier import request_reports
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model import writers
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.schema import Finish, SessionRecord
from wedgeline.registry.state import State


class Finisher:
    def __init__(self, state: State, sessions: Sessions, sealer: Sealer) -> None:
        self._state = state
        self._sessions = sessions
        self._sealer = sealer
        self._waiting_frame_set_ids: set[int] = set()  # Their stored requests wait for a seal or for a sender.

    def finish_run(self, call: PendingCall, request: control.FinishRun) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set, record = run.frame_set, run.frame_set.record
        if call.topic and call.topic == self._await_abandonment(frame_set, request):
            self._sessions.abandon_senders(frame_set)
            return call.topic  # The request is stored. Storing it again would notify this call again.
        if record.frame_count is not None and not self._is_correction(frame_set, request):
            return self._repeat_finish(call, run, request)
        self._validate_request(run, request)
        finish = self._merge_requests(call, frame_set, request)
        if request.force:
            self._sessions.abandon_senders(frame_set)
        if self._awaits_partitions(frame_set, finish):
            self._state.withdraw_frame_count(frame_set)
            record.finish, record.finish_reason = finish, request.reason or record.finish_reason
            self._save_record(frame_set)
        elif not finish.is_count_given and request_reports(call, frame_set, self._list_reopening_sessions(frame_set)):
            return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        elif self._sealer.has_unlisted_frames(frame_set):
            topic = self._seal_sessions(call, frame_set)
            if request.force:
                self._sessions.abandon_senders(frame_set)
            return topic
        else:
            self._accept_close(frame_set, finish)
            record.finish_reason = request.reason or record.finish_reason
            progress = frame_set.report_progress.items()
            self._apply_finish(frame_set, finish, {key for key, each in progress if each.position >= call.position})
            self._save_record(frame_set)
        return self._await_abandonment(frame_set, request)

    def _repeat_finish(self, call: PendingCall, run: Run, request: control.FinishRun) -> control.Reply | Topic:
        """The count stays. A repeat can confirm it, and can give up gaps and senders."""
        frame_set, record = run.frame_set, run.frame_set.record
        self._validate_same_count(run, request, record.frame_count)
        record.finish = self._merge_requests(call, frame_set, request)
        record.finish_reason = request.reason or record.finish_reason
        record.is_frame_count_contradicted &= request.frame_count is None or request.may_lack_last_frames
        self._save_record(frame_set)
        if request.force:
            self._sessions.abandon_senders(frame_set)
        return self._await_abandonment(frame_set, request)

    def _save_record(self, frame_set: FrameSet) -> None:
        self._state.batches.put_record(frame_set.record)
        self._state.batches.end_group()
        self._state.notify_frame_set_waiters(frame_set)

    @staticmethod
    def _is_correction(frame_set: FrameSet, request: control.FinishRun) -> bool:
        """Return whether `request` withdraws expected frames that the declared count covers, and no sender has had."""
        if not frame_set.count_untaken_frames():
            return False
        return request.stopped_early if request.frame_count is None else request.frame_count < frame_set.extent

    def _validate_request(self, run: Run, request: control.FinishRun) -> None:
        frame_set, earlier = run.frame_set, run.frame_set.record.finish
        if run is not (owner := run.get_owner()) and not frame_set.is_finished:
            raise PreconditionError(
                f"run {run.info.name} reprocesses the frames of run {owner.info.name}, which is still open, and is "
                f"finished together with it; to end the acquisition, finish run {owner.info.name}"
            )
        if request.frame_count is not None:
            self._validate_frame_count(run, request.frame_count)
            if earlier and earlier.is_count_given:
                self._validate_same_count(run, request, earlier.frame_count)

    @staticmethod
    def _validate_same_count(run: Run, request: control.FinishRun, frame_count: int | None) -> None:
        if request.frame_count not in (None, frame_count):
            raise InvalidRequestError(
                f"frame_count is {request.frame_count}, but run {run.info.name} was finished with {frame_count} frames"
            )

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
        if buffered_frames := writers.find_buffered_frames(frame_set, frame_count):
            number = buffered_frames.max()
            raise InvalidRequestError(
                f"frame_count is {frame_count}, but a sender of run {run.info.name} has reported frame "
                f"{number} in its buffer; pass at least {number + 1}"
            )

    def _find_stored_frames(self, frame_set: FrameSet) -> BitMap:
        """Return the frames that are saved, and those with a copy on a receiver that may have been acknowledged."""
        unadopted_frames = self._sealer.find_unadopted_frames(frame_set) - frame_set.find_failed_frames()
        return frame_set.saved | unadopted_frames | self._find_quarantined_frames(frame_set)

    def _find_quarantined_frames(self, frame_set: FrameSet) -> BitMap:
        return self._state.locations.find_quarantined_frames(frame_set.frame_set_id)

    @staticmethod
    def _merge_requests(call: PendingCall, frame_set: FrameSet, request: control.FinishRun) -> Finish:
        """Only a given count ends the doubt that `may_lack_last_frames` has stated."""
        finish = replace(frame_set.record.finish or Finish(until_next_sender=True), writer_client_id=None)
        if not finish.is_count_given:
            has_doubt = request.may_lack_last_frames or (request.frame_count is None and finish.may_lack_last_frames)
            frame_count = finish.frame_count if request.frame_count is None else request.frame_count
            finish = replace(finish, frame_count=frame_count, may_lack_last_frames=has_doubt)
        # A sender that gives the count does not state that the other partitions will stay unsent.
        is_sender = any(record.client_id == call.client_id for record in frame_set.sessions.values())
        abandons_partitions = request.stopped_early or (request.frame_count is not None and not is_sender)
        return replace(
            finish,
            stopped_early=finish.stopped_early or request.stopped_early,
            abandons_partitions=finish.abandons_partitions or abandons_partitions,
            until_next_sender=finish.until_next_sender and request.until_next_sender,
        )

    def _list_reopening_sessions(self, frame_set: FrameSet) -> list[SessionRecord]:
        """Return the sealed sessions whose senders are about to answer the seal. Waiting for them is bounded."""
        return [record for record in frame_set.awaited_sessions.values() if not self._sessions.is_silent(record)]

    def _awaits_partitions(self, frame_set: FrameSet, finish: Finish) -> bool:
        if finish.is_count_given and len(frame_set.saved) == finish.frame_count:
            return False
        live_sessions = frame_set.list_open_sessions() + self._list_reopening_sessions(frame_set)
        if any(record.partition.count > 1 for record in live_sessions):
            return True
        has_expected_frames = len(frame_set.saved) == frame_set.extent == self._get_expected_count(frame_set)
        is_derived = finish.frame_count is None and not finish.stopped_early
        return is_derived and not has_expected_frames and writers.has_unstarted_partition(frame_set)

    def _get_expected_count(self, frame_set: FrameSet) -> int | None:
        return self._state.runs[min(frame_set.run_ids)].info.expected_frame_count

    def _seal_sessions(self, call: PendingCall, frame_set: FrameSet) -> Topic:
        open_sessions = frame_set.list_open_sessions()
        if request_reports(call, frame_set, open_sessions):
            return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        for record in open_sessions:
            self._sessions.start_sealing(self._sessions.active[record.session_id])
        return Topic(TopicKind.FINISH, frame_set.frame_set_id)

    @staticmethod
    def _await_abandonment(frame_set: FrameSet, request: control.FinishRun) -> control.Reply | Topic:
        """A forced finish returns when the frames that it has given up are gaps."""
        is_sealing = request.force and any(record.is_abandoned for record in frame_set.active_sessions.values())
        return Topic(TopicKind.SESSION, frame_set.frame_set_id) if is_sealing else control.Done()

    def _accept_close(self, frame_set: FrameSet, finish: Finish) -> None:
        """A request that follows the close of a sender of the whole run states that this sender has no successor.

        That does not hold if a partition has failed, because the request may come from the sender of another one.
        """
        records = frame_set.sessions.values()
        if finish.may_lack_last_frames or not all(each.has_sent_all for each in records if each.partition.count > 1):
            return
        if (record := next(reversed(records), None)) and record.is_sender_closed and record.may_have_successor:
            record.may_have_successor = False
            self._state.batches.put_record(record)

    def _apply_finish(self, frame_set: FrameSet, finish: Finish, answered_session_ids: Collection[int]) -> None:
        """`answered_session_ids` are the sessions with a report that was built after the request. The caller saves."""
        record, stored_frames = frame_set.record, self._find_stored_frames(frame_set)
        expected_count, last_writers = self._get_expected_count(frame_set), writers.list_last_writers(frame_set)
        stored_extent = stored_frames.max() + 1 if stored_frames else 0
        accepted_extent = max(stored_extent, frame_set.compute_accepted_extent())
        if finish.is_count_given:
            # Senders may have accepted higher frames since a stored request was validated.
            is_stored = record.finish is not None and record.finish.is_count_given
            frame_count = max(finish.frame_count or 0, accepted_extent if is_stored else stored_extent)
        else:
            lowest_count = 0 if finish.stopped_early else expected_count
            frame_count = max(accepted_extent, finish.frame_count or lowest_count or 0)
            if record.finish and record.finish.frame_count == finish.frame_count:
                # The provisional count may cover a frame whose only receiver has not reported since a takeover.
                frame_count = max(frame_count, record.provisional_frame_count or 0)
        is_declared = (
            finish.is_count_given
            or (frame_count == expected_count and finish.frame_count is None)
            or self._have_writers_declared(frame_set, finish, last_writers, answered_session_ids)
        )
        if not is_declared and finish.writer_client_id is None and not writers.is_partitioned(frame_set):
            finish = replace(finish, writer_client_id=last_writers[0].client_id if last_writers else "")
        if record.frame_count is not None or frame_count < (record.provisional_frame_count or 0):
            self._state.withdraw_frame_count(frame_set)
        if is_declared:
            record.frame_count, record.provisional_frame_count = frame_count, None
            record.unconfirmed_session_ids = [
                session_id
                for session_id, session in frame_set.sessions.items()
                if not session.is_sender_closed and session_id not in answered_session_ids
            ]
        else:
            record.provisional_frame_count = frame_count
        record.finish = finish

    @staticmethod
    def _have_writers_declared(
        frame_set: FrameSet, finish: Finish, last_writers: list[SessionRecord], answered_session_ids: Collection[int]
    ) -> bool:
        def has_declared(record: SessionRecord) -> bool:
            if record.partition.count > 1:
                return record.has_sent_all or (record.is_sender_closed and finish.stopped_early)
            if record.session_id in answered_session_ids:
                return True
            return record.has_sent_all and finish.writer_client_id in (None, record.client_id)

        if finish.may_lack_last_frames or not all(map(has_declared, last_writers)):
            return False
        return finish.stopped_early or (bool(last_writers) and not writers.has_outdated_close(frame_set))

    def apply_stored_finish(self, frame_set: FrameSet) -> None:
        """Call after a change to the sessions of `frame_set`, and after a takeover."""
        finish, record = frame_set.record.finish, frame_set.record
        self._waiting_frame_set_ids.discard(frame_set.frame_set_id)
        if finish is None or record.frame_count is not None:
            return
        if self._sealer.has_unlisted_frames(frame_set) or self._list_reopening_sessions(frame_set):
            self._waiting_frame_set_ids.add(frame_set.frame_set_id)
        elif not self._awaits_partitions(frame_set, finish):
            previous_record = replace(record)
            self._apply_finish(frame_set, finish, ())
            if record != previous_record:
                self._save_record(frame_set)

    def apply_waiting_finishes(self) -> None:
        """A seal can list its frames, and a sender can fall silent, without a change to any record."""
        self._waiting_frame_set_ids &= self._state.frame_sets.keys()
        for frame_set_id in sorted(self._waiting_frame_set_ids):
            self.apply_stored_finish(self._state.frame_sets[frame_set_id])
