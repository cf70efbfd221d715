"""Reports the frames that a restore or a recovery by version 0.3.3 or earlier has left on the receivers.

Such a registry may have lost writes from before `Head.first_intact_epoch`. So a frame of an earlier session may have
been acknowledged although no run has that copy: it awaited adoption at the upgrade, or it conflicts with the saved
frame of its number. The registry cannot tell, and keeps each such copy (`Locations.predates_restore`).
"""

from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.status import Finding, Health
from wedgeline.registry import bitmaps
from wedgeline.registry.model.replica_policy import Inventory, count_records
from wedgeline.registry.state import State
from wedgeline.units import format_count

REMEDY = "to get them, run `wedgeline registry reset --force` between runs, and then `wedgeline export cluster`"


def _find_leftover_frames(state: State) -> Inventory:
    locations = state.locations
    return {
        series: numbers
        for series, numbers in (locations.unclaimed.items() if state.head.first_intact_epoch > 1 else ())
        if locations.predates_restore(series) and series.collection_id not in state.tombstones
    }


def describe_leftover_frames(state: State, frame_set_id: int) -> str | None:
    """Return why a deletion of the frame set would remove copies that no run has, or None."""
    inventory = _find_leftover_frames(state)
    frames = bitmaps.compute_union(inventory[series] for series in inventory if series.collection_id == frame_set_id)
    if not frames:
        return None
    return f"a registry restore has left copies of frames {format_numbers(frames)} that no run has; {REMEDY}"


def list_leftover_findings(state: State) -> list[Finding]:
    if not (inventory := _find_leftover_frames(state)):
        return []
    frame_set_ids = {series.collection_id for series in inventory}
    names = sorted({run.info.name for run in state.runs.values() if run.info.frame_set_id in frame_set_ids})
    if not frame_set_ids <= state.frame_sets.keys():
        names.append("runs that the registry lacks")
    detail = (
        f"the receivers keep {format_count(count_records(inventory), 'frame')} of {', '.join(names):.400} that no run "
        f"has, from before a registry restore by an earlier version; {REMEDY}. `run delete --force` gives them up"
    )
    return [Finding(Health.WARNING, "Frames left by a restore", detail, needs_action=True)]
