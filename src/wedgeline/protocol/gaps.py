"""Converts between bitmaps and the ranges that reports list: gaps, and intervals of first and last, inclusive."""

from collections.abc import Iterable

import msgspec
from pyroaring import BitMap

from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.protocol.status import Gap

LATE_REASON = "saved after its wedge went on without it"


def list_intervals(numbers: BitMap) -> list[tuple[int, int]]:
    return [(interval[0], interval[-1]) for interval in iter_ranges(numbers)]


def get_interval_numbers(intervals: Iterable[tuple[int, int]]) -> BitMap:
    numbers = BitMap()
    for first, last in intervals:
        numbers.add_range(first, last + 1)
    return numbers


def format_intervals(intervals: list[tuple[int, int]]) -> str:
    return format_ranges(range(first, last + 1) for first, last in intervals)


def format_gaps(gaps: Iterable[Gap]) -> str:
    return format_ranges(range(gap.first_frame, gap.last_frame + 1) for gap in gaps)


def get_gap_frames(gaps: Iterable[Gap]) -> BitMap:
    frames = BitMap()
    for gap in gaps:
        frames.add_range(gap.first_frame, gap.last_frame + 1)
    return frames


def list_unexcluded_gaps(gaps: list[Gap], excluded_frames: list[Gap]) -> list[Gap]:
    """Return the `gaps` that make a run incomplete."""
    excluded = get_gap_frames(excluded_frames)
    return [gap for gap in gaps if not excluded.contains_range(gap.first_frame, gap.last_frame + 1)]


def mark_pending_gaps(unconfirmed_frames: BitMap, *gap_lists: list[Gap]) -> None:
    for gaps in gap_lists if unconfirmed_frames else ():
        for index, gap in enumerate(gaps):
            if unconfirmed_frames.range_cardinality(gap.first_frame, gap.last_frame + 1):
                gaps[index] = msgspec.structs.replace(gap, is_pending=True)
