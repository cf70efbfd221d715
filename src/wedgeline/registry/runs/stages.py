"""Passes the hits of a run on to its stages. A stage is a run over the same frames, with the same wedge size.

Rules:
- A wedge of a stage is granted only when the parent has a result for it. That follows from the two runs' records.
- The stage gets the frames that this result covers, less those that it shows to be non-hits. The others are excluded
  from the stage in the transaction of the commit, so no takeover can separate the two. A result that marks no frames,
  or is not complete, shows no non-hit.
- A frame that the result does not cover is excluded from the stage for the parent's reason. It is not a non-hit.
- A stage has its own records of both. Without its parent it is a reprocessed run, whose other wedges are whole.
"""

from pyroaring import BitMap

from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State


def pass_result_to_stages(state: State, parent: Run, wedge_index: int, selected_frames: BitMap | None) -> None:
    """Call in the group of writes that stores the result. `selected_frames` is None if the result has no non-hits."""
    numbers = parent.get_wedge_range(wedge_index)
    non_hits = BitMap() if selected_frames is None else parent.get_wedge_frames(wedge_index) - selected_frames
    for stage in parent.stages:
        if wedge_index in stage.granted:
            continue
        for reason, frames in parent.exclusions.by_reason.items():
            stage.exclusions.add_frames(state.batches, frames & numbers, parent.exclusions.gaps, reason, is_atomic=True)
        stage.exclusions.add_frames(state.batches, non_hits, BitMap(), NON_HIT_REASON, is_atomic=True)
        state.update_wedges(stage, numbers.min(), numbers.max())
        state.notify_run_waiters(stage)
