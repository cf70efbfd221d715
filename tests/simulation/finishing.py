"""The rules for the end of a run.

1. A frame count covers every frame that a sender has accepted and reported before it was fixed.
2. While a connected sender holds a frame, that frame is no final gap, and its run is not drained.
3. A complete run has no lost frame or result. A takeover does not make a known loss unknown.
"""

import re
from collections import defaultdict

from wedgeline.protocol.gaps import get_gap_frames

FINISH_SEEDS = range(500_000_000, 600_000_000)  # These have the races of finishing_races.py.
# After one of these, the registry may rightly take a sender for dead.
CONNECTION_FAULT = re.compile("fault: .*(coordinator|partition|cut|connection|store|power|transaction)")


class FinishLedger:
    def __init__(self, scheduler, history):
        self._scheduler, self._history = scheduler, history
        self._accepted_extents = defaultdict(int)  # By frame set id.
        self._sender_extents = {}  # Of the latest confirmed report, by sender.
        self._lost_results = defaultdict(set)  # Contents without a copy that status has listed, by run id.

    def record_report(self, sender, frame_extent, frame_count):
        """`frame_count` is that of the session, which is None if it was opened before the finish."""
        self._sender_extents[sender] = frame_extent
        if frame_count is None:
            frame_set_id = sender.run.frame_set_id
            self._accepted_extents[frame_set_id] = max(self._accepted_extents[frame_set_id], frame_extent)

    def check_frame_count(self, run, frame_count):
        extent = self._accepted_extents[run.frame_set_id]
        assert frame_count >= extent, f"finish: the frame count {frame_count} omits the accepted frame {extent - 1}"

    def get_known_state(self, run):
        buffered = {
            sender: {number for number in sender.list_buffered_frames() if number < extent}
            for sender, extent in self._sender_extents.items()
            if sender.is_alive and sender.run.frame_set_id == run.frame_set_id
        }
        return buffered, frozenset(self._lost_results[run.run_id])

    def check_status(self, run, known, status):
        self._check_buffered_frames(run, known, status)
        lost_contents = self._history.copies.list_lost_contents(run.run_id)
        lost_results = {
            content
            for index, pointer in self._history.runs[run.run_id].results.items()
            if (content := (*pointer.series, pointer.row)) in lost_contents and self._history.is_needed(content)
            if index in status.lost_result_wedges or content in known.lost_results
        }
        self._lost_results[run.run_id] |= lost_results
        if status.is_complete:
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
        coverage = self._scheduler.coverage
        others = (other for other in sender.world.senders if other is not sender)
        return any(map(CONNECTION_FAULT.match, coverage)) or any(
            other.run.frame_set_id == sender.run.frame_set_id and other.partition.overlaps(sender.partition)
            for other in others
        )
