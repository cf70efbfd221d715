"""Which frames the archive needs, and which may leave the receivers.

Rules:
- A frame is *archived* once an archiver has read it back from a file of the present archive.
- A frame is *discarded* if only hits are kept, it is not archived, and the result of every run over it says that it is
  no hit. While it is still on the receivers, a new run or a change of the setting takes that back.
- A frame is *released* only in the step that accepts a verification of its wedge file. It must be in that
  file or discarded, and every run over it must have its result at that step. A later session can send it again.
"""

from dataclasses import dataclass

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, find_wedges, iter_ranges
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets.frame_set import FrameSet
from wedgeline.registry.runs.run import Run
from wedgeline.registry.state import State


@dataclass
class WedgePlan:
    """The work on one frame set, in wedges of `run`, the oldest run over it."""

    run: Run
    unarchived_wedges: BitMap
    releasable_wedges: BitMap
    backlog_frame_count: int
    is_volatile: bool  # The plan can change without a notification.


def _expand_wedges(run: Run, wedge_indexes: BitMap) -> BitMap:
    frames = BitMap()
    for indexes in iter_ranges(wedge_indexes):
        frames.add_range(indexes.start * run.info.wedge_size, indexes.stop * run.info.wedge_size)
    return frames


class Retention:
    def __init__(self, state: State) -> None:
        self._state = state

    def get_owner(self, frame_set: FrameSet) -> Run:
        """Return the run under whose name the frames are archived."""
        return self._state.runs[min(frame_set.run_ids)]

    def plan_wedges(self, frame_set: FrameSet, archive: schema.ArchiveRecord) -> WedgePlan:
        owner, copies = self.get_owner(frame_set), self._state.copies.get_frame_copies(frame_set.frame_set_id)
        wedge_size = owner.info.wedge_size
        held_frames = frame_set.saved - copies.released.numbers
        unarchived_frames = held_frames - copies.find_archived_frames(archive.archive_id) - copies.discarded.numbers
        is_volatile = bool(unarchived_frames or frame_set.active_sessions)
        if frame_set.active_sessions:  # A wedge that is still filling would be written again for each frame.
            known_frames = frame_set.saved | frame_set.find_final_gaps() | owner.excluded
            held_frames &= _expand_wedges(owner, frame_set.find_covered_wedges(known_frames, wedge_size))
        backlog = (unarchived_frames & held_frames) - self._state.locations.find_lost_frames(frame_set.frame_set_id)
        if archive.keeps_only_hits:
            waiting_frames = self._find_unprocessed_frames(frame_set, includes_blocked=not frame_set.is_closed)
            backlog -= _expand_wedges(owner, find_wedges(waiting_frames, wedge_size))
        unprocessed_wedges = find_wedges(self._find_unprocessed_frames(frame_set), wedge_size)
        return WedgePlan(
            owner,
            find_wedges(backlog, wedge_size),
            find_wedges(held_frames, wedge_size) - unprocessed_wedges,
            len(backlog),
            is_volatile,
        )

    def _find_unprocessed_frames(self, frame_set: FrameSet, includes_blocked: bool = True) -> BitMap:
        """Return the saved frames for which some run has no result. A wedge is blocked if it lacks a frame."""
        frames = BitMap()
        for run in map(self._state.runs.__getitem__, frame_set.run_ids):
            if run.info.processor is not None:
                wedge_indexes = bitmaps.create_range(0, run.wedge_count) if includes_blocked else run.full
                frames |= _expand_wedges(run, wedge_indexes - run.completed - run.skipped)
        return frames & frame_set.saved

    def find_non_hits(self, frame_set: FrameSet, frames: BitMap) -> BitMap:
        """Return the `frames` that every run has judged to be no hit. May raise `PartMissError`."""
        frames = frames - self._state.copies.get_frame_copies(frame_set.frame_set_id).protected.numbers
        for run in map(self._state.runs.__getitem__, frame_set.run_ids):
            non_hits = BitMap()
            for wedge_index in find_wedges(frames, run.info.wedge_size) & run.completed:
                wedge = run.get_wedge(wedge_index)
                if wedge and wedge.result and wedge.result.hit_frames is not None:
                    pointer = wedge.result.pointer
                    if pointer.row[0] not in self._state.locations.lost.get(pointer.series, ()):
                        non_hits |= run.get_wedge_frames(wedge_index) - decode_bitmap(wedge.result.hit_frames)
            frames = frames & non_hits
        return frames

    def protect_hits(self, run: Run) -> None:
        """Call before the deletion of `run`. Any archive, also a later one, then keeps its completed wedges whole."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        if len(run.frame_set.run_ids) > 1:
            frames = _expand_wedges(run, run.completed) - copies.discarded.numbers
            copies.protected.update_numbers(self._state.batches, frames)

    def cancel_discards(self, frame_set: FrameSet) -> None:
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        copies.discarded.update_numbers(self._state.batches, removed=copies.discarded.numbers - copies.released.numbers)

    def release_frames(self, frame_set: FrameSet, wedge_frames: BitMap, verified_frames: BitMap) -> None:
        """Release what the rules permit of `wedge_frames`, whose file was just found to hold `verified_frames`."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = wedge_frames & (verified_frames | copies.discarded.numbers)
        frames -= self._find_unprocessed_frames(frame_set)
        copies.released.update_numbers(self._state.batches, frames)
        self._state.locations.discard_frames(frame_set.frame_set_id, frames)


def locate_archived_frames(state: State, frame_set: FrameSet, frames: BitMap) -> control.ArchivedFrames | None:
    """Tell a reader of `frames` which of them the receivers cannot supply, but the archive can."""
    copies = state.copies.get_frame_copies(frame_set.frame_set_id)
    if not any(record.archive_id for record in copies.directories.values()):
        return None
    released_frames = frames & copies.released.numbers
    lost_frames = frames & state.locations.find_lost_frames(frame_set.frame_set_id)
    absent_frames = released_frames | (lost_frames and lost_frames & copies.find_archived_frames())
    if not absent_frames:
        return None
    discarded_frames = released_frames & copies.discarded.numbers
    return control.ArchivedFrames(
        bitmaps.serialize_bitmap(absent_frames), bitmaps.serialize_bitmap(discarded_frames), copies.list_locations()
    )
