"""Passes the hits of a run on to its stages. A stage is a run over the same frames, with the same wedge size.

Rules:
- A wedge of a stage is granted only when the parent has a result for it. That follows from the two runs' records.
- The frames that this result shows to be non-hits are excluded from the stage in the transaction of the commit, so no
  takeover can separate the two. A result that marks no frames, or is not complete, shows none.
- A frame that is excluded from the parent is excluded from the stage for the same reason. It is not a non-hit.
- A stage has its own records of both. Without its parent it is a reprocessed run, whose other wedges are whole.
"""

from pyroaring import BitMap

from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.model.run import Run
from wedgeline.registry.schema import ExclusionRecord
from wedgeline.registry.state import State

NON_HIT_BLOCK_SIZE = 1 << 12  # Frame numbers in one record. Each commit rewrites the records that its wedge overlaps.
FIRST_NON_HIT_INDEX = 1 << 32  # Of an `ExclusionRecord`. Those that `Excluder` writes have lower indexes.


def pass_result_to_stages(state: State, parent: Run, wedge_index: int, hit_frames: BitMap | None) -> None:
    """Call in the group of writes that stores the result. `hit_frames` is None unless all other frames are non-hits."""
    non_hits = BitMap() if hit_frames is None else parent.get_wedge_frames(wedge_index) - hit_frames
    for stage in parent.stages:
        if wedge_index not in stage.awaiting_parent:
            continue
        if not stage.backlog_wedge_count:
            stage.idle_start_time = state.clock.service
        if frames := non_hits - stage.excluded:
            stage.add_exclusion(frames, BitMap(), NON_HIT_REASON)
            _save_non_hits(state, stage, frames)
        if wedge_index in stage.awaiting_parent:  # Otherwise it is skipped.
            stage.awaiting_parent.remove(wedge_index)
            stage.ready.add(wedge_index)
            stage.full_rate.add_amount(state.clock.monotonic, 1)
        state.notify_run_waiters(stage)


def _save_non_hits(state: State, stage: Run, frames: BitMap) -> None:
    for index in bitmaps.find_overlapping_blocks(frames, NON_HIT_BLOCK_SIZE):
        block = stage.exclusions[NON_HIT_REASON] & bitmaps.expand_blocks(BitMap([index]), NON_HIT_BLOCK_SIZE)
        data = bitmaps.serialize_bitmap(block)
        state.batches.put_record(ExclusionRecord(stage.run_id, FIRST_NON_HIT_INDEX + index, NON_HIT_REASON, data))
