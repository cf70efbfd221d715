"""Checks the groups of a commit, and counts them.

Which values status names is decided at the commit and stored with the result. The totals of a run are then a plain sum,
which is the same in whichever order a takeover loads results and summaries.
"""

import contextlib

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.protocol import control, groups
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.model.run import Run
from wedgeline.registry.schema import StoredGroups


def count_groups(run: Run, request: control.CommitResult) -> StoredGroups | None:
    if run.info.group_by is None:
        return None
    frames_by_name = _decode_groups(run, request)
    hit_frames = _get_hit_frames(run, request)
    named_values = set(run.groups).difference(groups.RESERVED_GROUPS)
    counts: dict[str, groups.GroupStatus] = {}
    for name, frames in frames_by_name.items():
        if name not in groups.RESERVED_GROUPS and len(named_values) < groups.MAX_GROUP_COUNT:
            named_values.add(name)
        group = request.groups[name]
        hit_count, unmarked_count = (0, len(frames)) if hit_frames is None else (len(frames & hit_frames), 0)
        status = groups.GroupStatus(len(frames), hit_count, group.indexed_count, group.crystal_count, unmarked_count)
        is_named = name in named_values or name == groups.MISSING_GROUP
        groups.add_group_counts(counts, {name if is_named else groups.OVERFLOW_GROUP: status})
    return StoredGroups({name: bitmaps.serialize_bitmap(frames) for name, frames in frames_by_name.items()}, counts)


def _get_hit_frames(run: Run, request: control.CommitResult) -> BitMap | None:
    """Return None if the hits are unknown. May raise `PartMissError`.

    A stage's result without `hit_frames` keeps the hits that the parent has marked.
    """
    if request.hit_frames is not None:
        return decode_bitmap(request.hit_frames)
    if run.info.parent_run_id is None:
        return None
    if run.get_wedge_numbers(request.wedge_index).intersect(run.exclusions.by_reason[control.NON_HIT_REASON]):
        return run.get_wedge_frames(request.wedge_index)
    with contextlib.suppress(UnavailableError):  # The record of the parent's result is lost.
        wedge = run.parent.get_wedge(request.wedge_index) if run.parent else None
        if wedge and wedge.result and wedge.result.hit_frames is not None:
            return decode_bitmap(wedge.result.hit_frames)
    return None


def _decode_groups(run: Run, request: control.CommitResult) -> dict[str, BitMap]:
    validate_range("group count", len(request.groups), 0, groups.MAX_RESULT_GROUP_COUNT + len(groups.RESERVED_GROUPS))
    frames_by_name = {name: decode_bitmap(group.frames) for name, group in request.groups.items()}
    for name, group in request.groups.items():
        validate_range("the size of a group name", len(name.encode()), 0, groups.MAX_GROUP_NAME_SIZE)
        validate_range(f"the frame count of group {name!r}", len(frames_by_name[name]), 1, run.info.wedge_size)
        validate_range(f"indexed_count of group {name!r}", group.indexed_count, 0, len(frames_by_name[name]))
        crystal_limit = group.indexed_count * groups.MAX_CRYSTAL_COUNT
        validate_range(f"crystal_count of group {name!r}", group.crystal_count, 0, crystal_limit)
    wedge_frames = run.get_wedge_frames(request.wedge_index)
    frame_count = sum(map(len, frames_by_name.values()))
    if frame_count != len(wedge_frames) or bitmaps.compute_union(frames_by_name.values()) != wedge_frames:
        raise InvalidRequestError(
            f"run {run.info.name} has group_by, so each frame of wedge {request.wedge_index} must be in one group"
        )
    return frames_by_name
