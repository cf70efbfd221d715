"""Which frames `--keep hits` may leave out of the archive.

A discard rests on the word of a processor, so a frame is a *non-hit* only if all of this holds:
- The present archive keeps only hits, and the frame is not *protected*.
- Each run over the frame has a complete result that marks hits and omits it, or was created over the hits of another.
- Each of those runs has a hit. A wrong threshold, mask or geometry finds none, and must not cost the whole run.

While a discarded frame is still on the receivers, a new run or a change of the archive cancels its discard.
"""

import contextlib

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State


class DiscardPolicy:
    def __init__(self, state: State) -> None:
        self._state = state

    def find_non_hits(self, frame_set: FrameSet, frames: BitMap) -> BitMap:
        """May raise `PartMissError`."""
        archive, runs = self._state.copies.archive, self._state.list_runs(frame_set)
        if archive is None or not archive.keeps_only_hits:
            return BitMap()
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = frames - copies.protected.numbers
        if not any(map(self.has_hits, runs)):  # A discard stays valid after the deletion of the run that justified it.
            frames &= copies.discarded.numbers
        for run in runs:
            frames &= self._find_run_non_hits(run, frames)
        return frames

    def has_hits(self, run: Run) -> bool:
        return run.hit_frame_count > 0

    def _find_run_non_hits(self, run: Run, frames: BitMap) -> BitMap:
        non_hits = frames & run.exclusions.by_reason.get(NON_HIT_REASON, BitMap())
        if not self.has_hits(run):
            return non_hits
        for wedge_index in bitmaps.find_overlapping_blocks(frames, run.info.wedge_size) & run.completed:
            with contextlib.suppress(UnavailableError):  # The record of the result is lost.
                wedge = run.get_wedge(wedge_index)
                if wedge and wedge.result and not self._state.locations.is_object_lost(wedge.result.pointer):
                    hit_frames = wedge.result.decode_hit_frames()
                    non_hits |= BitMap() if hit_frames is None else run.get_wedge_frames(wedge_index) - hit_frames
        return non_hits

    def find_undecided_frames(self, frame_set: FrameSet) -> BitMap:
        """Return the frames that a further result may turn into non-hits."""
        frames = BitMap()
        for run in self._state.list_runs(frame_set):
            if not run.is_drained:
                awaits_hit = run.marked_wedge_count and not self.has_hits(run)
                frames |= frame_set.saved if awaits_hit else run.find_unprocessed_frames(not frame_set.is_closed)
        return frames

    def protect_hits(self, run: Run) -> None:
        """Call before the deletion of `run`. Any archive, also a later one, then keeps its completed wedges whole."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        if len(run.frame_set.run_ids) > 1:
            frames = bitmaps.expand_blocks(run.completed, run.info.wedge_size) - copies.discarded.numbers
            copies.protected.update_numbers(self._state.batches, frames)

    def cancel_discards(self, frame_set: FrameSet) -> None:
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        copies.discarded.update_numbers(self._state.batches, removed=copies.discarded.numbers - copies.released.numbers)
