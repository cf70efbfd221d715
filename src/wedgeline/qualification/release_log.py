"""Replays which frames were released and discarded at each time, from the events of the coordinators' hooks."""

import collections
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.evidence import Evidence, unpack_bitmap


class ReleaseState:
    """The released frames of one frame set, after the changes that were applied in the order of their times."""

    def __init__(self) -> None:
        self._epoch = 0
        self.released_frames = BitMap()
        self.discarded_frames = BitMap()  # A subset of `released_frames`.

    def apply_change(self, change: history.ReleaseChanged) -> None:
        if change.epoch > self._epoch:  # A takeover lists the stored state, which may lack the last changes.
            self._epoch, self.released_frames, self.discarded_frames = change.epoch, BitMap(), BitMap()
        cancelled_frames = unpack_bitmap(change.cancelled_frames)
        self.released_frames = (self.released_frames - cancelled_frames) | unpack_bitmap(change.released_frames)
        self.discarded_frames = (self.discarded_frames - cancelled_frames) | unpack_bitmap(change.discarded_frames)


class ReleaseLog:
    """Empty unless the history comes from a temporary cluster."""

    def __init__(self, evidence: Evidence) -> None:
        # The changes are keyed by frame set id.
        self._changes: dict[int, list[history.ReleaseChanged]] = collections.defaultdict(list)
        for change in sorted(evidence.list_events(history.ReleaseChanged), key=lambda change: change.time):
            changes = self._changes[change.frame_set_id]
            if not changes or change.epoch >= changes[-1].epoch:  # A superseded coordinator can persist nothing.
                changes.append(change)

    def iter_changes(self, frame_set_id: int) -> Iterator[history.ReleaseChanged]:
        return iter(self._changes[frame_set_id])

    def find_initial_discards(self, frame_set_id: int, run_id: int, read_time: float) -> BitMap:
        """Return the frames that were released and discarded when the run was created. It exists at `read_time`.

        A takeover can undo a creation, which the client then repeats, so the last change without the run counts.
        """
        state, discarded_frames = ReleaseState(), BitMap()
        for change in self._changes[frame_set_id]:
            state.apply_change(change)
            if change.time < read_time and run_id not in change.run_ids:
                discarded_frames = state.discarded_frames.copy()
        return discarded_frames
