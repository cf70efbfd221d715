"""The rules for the end of a run, as its user sees them.

1. A derived frame count covers every frame that a sender had accepted and reported before.
2. While a connected sender holds a frame, that frame is no final gap, and its run is not drained.
3. A complete run has a declared count, and no lost frame or result. A loss that status has listed stays known, also
   after a takeover, unless a receiver has since listed a copy of it to a coordinator.
4. A count is declared only if it was given or expected, or if no sender has stopped without a word or a successor.
5. Only a declared count refuses a frame. It never changes, except that a request can withdraw expected frames.
6. A grant takes every frame that was saved before its claim, unless a request, a result or a discard excludes it.
7. In the end, each saved frame is in a result, is excluded for one of those reasons, or is listed as late.
"""

import math
import re
from collections import defaultdict

from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import ROW

FINISH_SEEDS = range(500_000_000, 600_000_000)  # These have the races of finishing_races.py.
OPERATOR_SEEDS = range(700_000_000, 800_000_000)  # These have a disorderly operator, as do those 10**9 higher.
# After one of these, the registry may rightly take a sender for dead.
CONNECTION_FAULT = re.compile("fault: .*(coordinator|partition|cut|connection|store|power|transaction)")


def _list_objects(record_sets):
    object_sets = (records for records in record_sets if not records.series.holds_frames)
    return {(*records.series, number) for records in object_sets for number in records.decode_numbers()}


class FinishLedger:
    def __init__(self, scheduler, history):
        self._scheduler, self._history = scheduler, history
        self._accepted_extents = defaultdict(int)  # By frame set id.
        self._sender_extents = {}  # Of the latest confirmed report, by sender.
        self._session_extents = defaultdict(dict)  # The durable extents are keyed by frame set id and session id.
        self._saved_extents = defaultdict(int)  # The extents of the durable frames are keyed by frame set id.
        self._requests = defaultdict(list)  # Each `FinishRun` that may have taken effect, by frame set id.
        self._silent_senders = {}  # By frame set id: the senders that had died without a close before any request.
        # By run id: each content without a copy, with the send time of the latest status call that has listed it.
        self._lost_results = defaultdict(dict)
        self._inventories = {}  # The latest delivered sequence and the listed objects, by stream key.
        self._listing_times = {}  # By address: the latest delivery of a message whose stream lists that object.

    def record_inventory(self, sync):
        """Call when a coordinator receives `sync`. No coordinator can know that a copy which it lists is corrupt."""
        sequence, addresses = self._inventories.get(sync.stream_key, (-1, set()))
        if sync.sequence > sequence:
            addresses = addresses - _list_objects(sync.removed) | _list_objects(sync.added)
            self._inventories[sync.stream_key] = sync.sequence, addresses
        self._listing_times.update(dict.fromkeys(addresses, self._scheduler.now))

    def record_report(self, sender, frame_extent, frame_count):
        """`frame_count` is that of the session, which is None if it was opened before the finish."""
        self._sender_extents[sender] = frame_extent
        if frame_count is None:
            frame_set_id = sender.run.frame_set_id
            self._accepted_extents[frame_set_id] = max(self._accepted_extents[frame_set_id], frame_extent)

    def record_request(self, run, request, senders):
        self._requests[run.frame_set_id].append(request)
        if request.may_lack_last_frames:  # A session can withdraw this count within the transaction that stores it.
            self._history.frame_sets[run.frame_set_id].stored_counts.add(request.frame_count or 0)
        if run.frame_set_id not in self._silent_senders:
            self._silent_senders[run.frame_set_id] = [
                sender
                for sender in senders
                if sender.run.frame_set_id == run.frame_set_id and sender.has_opened
                if not sender.is_alive and not sender.is_closing
            ]

    def record_frame_log(self, record):
        """An adopted frame can be past the extent that its sender has reported."""
        extents = [number + 1 for table in record.tables.values() for number, *_ in ROW.iter_unpack(table)]
        self._saved_extents[record.frame_set_id] = max([self._saved_extents[record.frame_set_id], *extents])

    def record_session(self, session, is_newly_sealed):
        """At a seal, a waiting request derives its count, which a session can withdraw within the same transaction."""
        extents = self._session_extents[session.frame_set_id]
        extents[session.session_id] = session.frame_extent
        extent = max(self._saved_extents[session.frame_set_id], *extents.values())
        if is_newly_sealed and any(request.frame_count is None for request in self._requests[session.frame_set_id]):
            self._history.frame_sets[session.frame_set_id].stored_counts.add(extent)

    def is_requested(self, run):
        return bool(self._requests[run.frame_set_id])

    def may_be_withdrawn(self, run, frame_count):
        """Return whether a request may have withdrawn expected frames from a count of `frame_count`."""
        return frame_count == self._history.frame_sets[run.frame_set_id].expected_count and any(
            request.stopped_early or request.frame_count is not None for request in self._requests[run.frame_set_id]
        )

    def _is_given(self, run, frame_count):
        requests = (request for request in self._requests[run.frame_set_id] if not request.may_lack_last_frames)
        return any(request.frame_count is not None and request.frame_count <= frame_count for request in requests)

    def check_declared_count(self, run, frame_count):
        """Call when status shows `frame_count` as final, and when it refuses a frame."""
        assert self.is_requested(run), f"finish: {run.name} has the count {frame_count} without a request"
        if self._is_given(run, frame_count) or frame_count == self._history.frame_sets[run.frame_set_id].expected_count:
            return
        has_doubt = all(request.may_lack_last_frames for request in self._requests[run.frame_set_id])
        assert not has_doubt, f"finish: the count {frame_count} is declared, although each request has doubted it"
        for sender in self._silent_senders[run.frame_set_id]:
            is_replaced = self._has_other_writer(sender)
            assert is_replaced, f"finish: the count {frame_count} is declared, although {sender.name} never closed"

    def get_known_state(self, run):
        buffered = {
            sender: {number for number in sender.list_buffered_frames() if number < extent}
            for sender, extent in self._sender_extents.items()
            if sender.is_alive and sender.run.frame_set_id == run.frame_set_id
        }
        lost_results = dict(self._lost_results[run.run_id])
        return buffered, lost_results, self._accepted_extents[run.frame_set_id], self._scheduler.now

    def check_status(self, run, known, status):
        self._check_buffered_frames(run, known, status)
        if status.is_finished and not self._is_given(run, status.frame_count):
            is_covered = status.frame_count >= known.accepted_extent
            assert is_covered, f"finish: the frame count {status.frame_count} omits frame {known.accepted_extent - 1}"
        if status.is_frame_count_provisional:
            omitted = sorted(number for number in known.acknowledged if number >= status.frame_count)
            assert not omitted, f"promise 1: the provisional count {status.frame_count} omits the frames {omitted}"
            assert status.is_frame_count_uncertain, f"finish: the provisional count of {run.name} is shown as certain"
            self._scheduler.coverage["check: provisional count"] += 1
        lost_contents = self._history.copies.list_lost_contents(run.run_id)
        lost_results = set()
        for index, pointer in self._history.runs[run.run_id].results.items():
            if (content := (*pointer.series, pointer.row)) not in lost_contents or not self._history.is_needed(content):
                continue
            listing_time = self._listing_times.get((*pointer.series, pointer.row[0]), -math.inf)
            if index in status.lost_result_wedges:
                lost_results.add(content)
                self._lost_results[run.run_id][content] = known.send_time
            elif content in known.lost_results and listing_time < known.lost_results[content]:
                lost_results.add(content)
            elif content in known.lost_results:
                self._scheduler.coverage["check: corrupt copy of a lost result listed"] += 1
        if status.is_complete:
            assert not status.is_frame_count_uncertain, f"complete: the count of {run.name} is uncertain"
            lost_frames = list(get_gap_frames(status.lost_frames) - get_gap_frames(status.excluded_frames))
            assert not lost_frames, f"complete: {run.name} has the lost frames {lost_frames}"
            is_archived = status.is_archived or self._history.released_objects
            assert is_archived or not lost_results, f"complete: the results {lost_results} of {run.name} have no copy"

    def _check_buffered_frames(self, run, known, status):
        for sender, numbers in known.buffered.items():
            gaps = (gap for gap in status.gaps if status.is_drained or not gap.is_pending)
            frames = numbers & set(get_gap_frames(gaps))
            frames -= self._history.frame_sets[run.frame_set_id].failed
            if frames and sender.is_alive and (frames := frames & sender.list_buffered_frames()):
                assert self._may_seem_dead(sender), f"drain: {sender.name} still holds the final gaps {sorted(frames)}"

    def _may_seem_dead(self, sender):
        """A sender whose partition another has taken is not awaited either."""
        return any(map(CONNECTION_FAULT.match, self._scheduler.coverage)) or self._has_other_writer(sender)

    @staticmethod
    def _has_other_writer(sender):
        others = (other for other in sender.world.senders if other is not sender)
        return any(
            other.run.frame_set_id == sender.run.frame_set_id and other.partition.overlaps(sender.partition)
            for other in others
        )

    def _find_rejected_frames(self, run):
        """Return the frames that `run` may go without although they are saved in time."""
        history, parent = self._history, self._history.stages.get_parent(run)
        frames = history.runs[run.run_id].named_frames | history.frame_sets[run.frame_set_id].discarded
        return frames | parent.named_frames | parent.non_hits if parent else frames

    def check_grant(self, run, omitted_frames, saved_frames):
        """`saved_frames` were known to be saved before the claim. A stage gets the frames of its parent's result."""
        if run.parent_run_id is None:
            frames = sorted(set(omitted_frames) & saved_frames - self._find_rejected_frames(run))
            assert not frames, f"grant: {run.name} goes without the saved frames {frames}"

    def check_late_frames(self, run, status, saved_frames):
        frames = saved_frames & set(get_gap_frames(status.excluded_frames)) - self._find_rejected_frames(run)
        unlisted = sorted(frames - set(get_gap_frames(status.late_frames)))
        assert not unlisted, f"late: the saved frames {unlisted} of {run.name} are neither processed nor listed"
        self._scheduler.coverage["check: late frame"] += bool(frames)
