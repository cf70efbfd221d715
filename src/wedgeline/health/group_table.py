"""The table of a run's groups, for both the terminal and the page. A figure that is not known is never shown as 0."""

import msgspec

from wedgeline.health.hit_rate import format_percentage
from wedgeline.health.indicators import NO_VALUE
from wedgeline.health.result_rules import has_crystals
from wedgeline.protocol.groups import (
    MAX_GROUP_COUNT,
    MISSING_GROUP,
    OVERFLOW_GROUP,
    GroupStatus,
    list_group_keys,
    split_joint_name,
)
from wedgeline.protocol.status import RunStatus
from wedgeline.units import format_count

COLUMNS = ["Group", "Frames", "Hits", "Hit rate", "Indexed", "Crystals", "Indexing rate"]


class GroupTable(msgspec.Struct, frozen=True):
    note: str
    columns: list[str]
    rows: list[list[str]]  # The total, then each group.


def select_indexing_run(run: RunStatus) -> RunStatus | None:
    """Return the first of `run` and its stages that has a crystal, or else the last that has the counter `indexed`."""
    runs = [run, *run.stage_statuses]
    candidates = [*filter(has_crystals, runs), *(status for status in reversed(runs) if "indexed" in status.counters)]
    return candidates[0] if candidates else None


def _format_hit_cells(group: GroupStatus, has_all_non_hits: bool) -> list[str]:
    if group.hit_rate is None:
        return [NO_VALUE, NO_VALUE]
    return [f"{group.hit_count:,}", format_percentage(group.hit_rate) if has_all_non_hits else NO_VALUE]


def _format_indexing_cells(group: GroupStatus | None, is_stage: bool) -> list[str]:
    """A stage indexes the frames that its parent passes on, whatever its own program calls a hit."""
    if group is None:
        return [NO_VALUE] * 3
    hit_count = group.frame_count if is_stage else 0 if group.hit_rate is None else group.hit_count
    rate = f"{format_percentage(group.indexed_count / hit_count)} of {hit_count:,}" if hit_count else NO_VALUE
    return [f"{group.indexed_count:,}", f"{group.crystal_count:,}", rate]


def create_group_table(run: RunStatus) -> GroupTable | None:
    """Join the frames and hits of `run` with the crystals of `select_indexing_run`. Return None without `group_by`."""
    if run.group_by is None:
        return None
    keys = list_group_keys(run.group_by)
    notes = [f"By {', '.join(keys)}, over the processed frames"]
    if run.are_groups_lagging:
        notes.append("added metadata is still being counted")
    indexing_run = select_indexing_run(run)
    indexing_groups = indexing_run.groups if indexing_run else {}
    indexing_total = sum(indexing_groups.values(), GroupStatus()) if indexing_run else None
    is_stage = bool(indexing_run and indexing_run.parent)
    if indexing_run and is_stage:
        notes.append(f"indexing by {indexing_run.name}, as a share of the frames that it has processed")
    if indexing_run and indexing_total and not indexing_total.indexed_count and has_crystals(indexing_run):
        notes.append("the results count indexed frames without naming them, so those are in no group")
        indexing_total = None
    total = sum(run.groups.values(), GroupStatus(run.omitted_non_hit_count))
    if total.unmarked_frame_count:
        notes.append(f"the results of {format_count(total.unmarked_frame_count, 'frame')} do not name their hits")
    if OVERFLOW_GROUP in run.groups:
        notes.append(f"there are more than {MAX_GROUP_COUNT} values, and {OVERFLOW_GROUP} sums the later ones")
    if run.has_selected_frames:
        notes.append("the frames were selected as hits, so they have no hit rate")
    elif run.omitted_non_hit_count:
        non_hits = format_count(run.omitted_non_hit_count, "discarded non-hit")
        notes.append(f"{non_hits} in no group, so the groups have no hit rate")
    if any(MISSING_GROUP in split_joint_name(name, len(keys)) for name in run.groups):
        notes.append(f"{MISSING_GROUP} means that the value is unknown")
    # After an overflow, a run and its stage can name different values. Only their totals are then comparable.
    has_same_names = indexing_run is run or OVERFLOW_GROUP not in {*run.groups, *indexing_groups}

    def format_row(label: str, group: GroupStatus, has_all_non_hits: bool, indexing: GroupStatus | None) -> list[str]:
        cells = *_format_hit_cells(group, has_all_non_hits), *_format_indexing_cells(indexing, is_stage)
        return [label, f"{group.frame_count:,}", *cells]

    rows = [format_row("All frames", total, not run.has_selected_frames, indexing_total)]
    are_non_hits_grouped = not (run.has_selected_frames or run.omitted_non_hit_count)
    for name, group in run.groups.items():
        indexing = indexing_groups.get(name, GroupStatus()) if indexing_total and has_same_names else None
        rows.append(format_row(name, group, are_non_hits_grouped, indexing))
    return GroupTable("; ".join(notes), COLUMNS, rows)
