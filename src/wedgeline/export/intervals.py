"""Sets of frame numbers or wedge indexes as JSON reports them: pairs of first and last, inclusive."""

from pyroaring import BitMap

from wedgeline.protocol.records import format_ranges, iter_ranges


def list_intervals(numbers: BitMap) -> list[tuple[int, int]]:
    return [(interval[0], interval[-1]) for interval in iter_ranges(numbers)]


def format_intervals(intervals: list[tuple[int, int]]) -> str:
    return format_ranges(range(first, last + 1) for first, last in intervals)
