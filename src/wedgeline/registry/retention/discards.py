"""Which frames `--keep hits` may leave out of the archive.

A discard rests on the word of a processor, so a frame is a *non-hit* only if all of this holds:
- The present archive keeps only hits, and the frame is not *protected*.
- A run *declares* it a non-hit: its processor has stated that it examined the frame, and the result lists the frame
  neither as a hit nor as unclassified. The worker's inference that a result is complete is no declaration, and
  neither is a result from before version 0.4.2, which does not record which of the two it has.
- That run has a hit. A wrong threshold, mask or geometry finds none, and must not cost the whole run.
- Every other run over the frame declares the same, or has only the hits of another run. Such a selection is no
  evidence by itself, because it may rest on a result without a declaration.

While a discarded frame is still on the receivers, a new run or a change of the archive cancels its discard.
"""

import contextlib

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.status import has_known_hit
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
        # A discard stays valid after the deletion of the run that justified it.
        discarded_frames = frames & copies.discarded.numbers
        justified_frames = discarded_frames.copy()
        for run in runs:
            non_hits = self._find_declared_non_hits(run, frames)
            justified_frames |= non_hits
            skipped_frames = frames & run.exclusions.by_reason.get(NON_HIT_REASON, BitMap())
            # An operator's exclusion of a skipped frame replaces its reason, which does not undo its discard.
            frames &= non_hits | skipped_frames | (discarded_frames & run.excluded)
        return frames & justified_frames

    def has_hits(self, run: Run) -> bool:
        return has_known_hit(run.hit_frame_count, run.counters)

    def _find_declared_non_hits(self, run: Run, frames: BitMap) -> BitMap:
        non_hits = BitMap()
        if not self.has_hits(run):
            return non_hits
        for wedge_index in bitmaps.find_overlapping_blocks(frames, run.info.wedge_size) & run.completed:
            with contextlib.suppress(UnavailableError):  # The record of the result is lost.
                wedge = run.get_wedge(wedge_index)
                if wedge and wedge.result and not self._state.locations.is_object_lost(wedge.result.pointer):
                    kept_frames = wedge.result.decode_selected_frames() if wedge.result.is_inferred is False else None
                    non_hits |= BitMap() if kept_frames is None else run.get_wedge_frames(wedge_index) - kept_frames
        return non_hits

    def find_undecided_frames(self, frame_set: FrameSet) -> BitMap:
        """Return the frames that a further result may turn into non-hits."""
        frames = BitMap()
        for run in self._state.list_runs(frame_set):
            if not run.is_drained:
                awaits_hit = run.declared_result_count > 0 and not self.has_hits(run)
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
