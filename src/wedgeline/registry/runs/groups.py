"""Checks the groups of a commit, and counts them.

Which values status names is decided at the commit and stored with the result. The totals of a run are then a plain sum,
which is the same in whichever order a takeover loads results and summaries.
"""

import contextlib

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.protocol import control, groups
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.model.run import Run
from wedgeline.registry.schema import StoredGroups


def count_groups(run: Run, request: control.CommitResult) -> StoredGroups | None:
    if run.info.group_by is None:
        return None
    frames_by_name = _decode_groups(run, request)
    hit_frames = _get_hit_frames(run, request)
    counts: dict[str, groups.GroupStatus] = {}
    crystal_counts: dict[int, int] = {}
    for name, frames in frames_by_name.items():
        crystals = request.groups[name].crystal_counts
        hit_count, unmarked_count = (0, len(frames)) if hit_frames is None else (len(frames & hit_frames), 0)
        counts[name] = groups.GroupStatus(len(frames), hit_count, len(crystals), sum(crystals.values()), unmarked_count)
        crystal_counts |= crystals
    return StoredGroups(
        {name: bitmaps.serialize_bitmap(frames) for name, frames in frames_by_name.items()},
        groups.add_limited_counts(dict(run.groups), counts, run.info.group_by),
        crystal_counts,
        None if hit_frames is None or request.hit_frames is not None else bitmaps.serialize_bitmap(hit_frames),
    )


def _get_hit_frames(run: Run, request: control.CommitResult) -> BitMap | None:
    """Return None if the hits are unknown. May raise `PartMissError`.

    A stage's result without `hit_frames` keeps the hits that the parent has marked.
    """
    if request.hit_frames is not None:
        return decode_bitmap(request.hit_frames)
    if run.info.parent_run_id is None:
        return None
    with contextlib.suppress(UnavailableError):  # The record of the parent's result is lost.
        wedge = run.parent.get_wedge(request.wedge_index) if run.parent else None
        if wedge and wedge.result and wedge.result.hit_frames is not None:
            return decode_bitmap(wedge.result.hit_frames)
    if run.get_wedge_numbers(request.wedge_index).intersect(run.exclusions.by_reason[control.NON_HIT_REASON]):
        return run.get_wedge_frames(request.wedge_index)
    return None


def _decode_groups(run: Run, request: control.CommitResult) -> dict[str, BitMap]:
    validate_range("group count", len(request.groups), 0, groups.MAX_RESULT_GROUP_COUNT + len(groups.RESERVED_GROUPS))
    frames_by_name = {name: decode_bitmap(group.frames) for name, group in request.groups.items()}
    key_count = len(groups.list_group_keys(run.info.group_by))
    for name, group in request.groups.items():
        parts = groups.split_joint_name(name, key_count)
        if len(parts) != key_count or name == groups.CONFLICT_GROUP:
            raise InvalidRequestError(f"{name!r:.200} is no name of a group by the keys {run.info.group_by}")
        for part in parts:
            validate_range("the size of a group name", len(part.encode()), 0, groups.MAX_GROUP_NAME_SIZE)
        validate_range(f"the frame count of group {name!r}", len(frames_by_name[name]), 1, run.info.wedge_size)
        for number, count in group.crystal_counts.items():
            if number >= MAX_FRAME_COUNT or number not in frames_by_name[name]:
                raise InvalidRequestError(f"crystal_counts of group {name!r} has frame {number}, which is not in it")
            validate_range(f"the crystal count of frame {number}", count, 0, groups.MAX_CRYSTAL_COUNT)
    wedge_frames = run.get_wedge_frames(request.wedge_index)
    frame_count = sum(map(len, frames_by_name.values()))
    if frame_count != len(wedge_frames) or bitmaps.compute_union(frames_by_name.values()) != wedge_frames:
        raise InvalidRequestError(
            f"run {run.info.name} has group_by, so each frame of wedge {request.wedge_index} must be in one group"
        )
    return frames_by_name
