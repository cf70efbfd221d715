"""Checks of the counters, hit frames and crystal counts that callers pass."""

import operator
from collections.abc import Iterable, Mapping, Sequence

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.frame_numbers import convert_frame_numbers
from wedgeline.protocol.groups import MAX_CRYSTAL_COUNT
from wedgeline.protocol.limits import (
    MAX_COUNTER_COUNT,
    validate_name,
    validate_range,
    validate_type,
)
from wedgeline.protocol.records import decode_bitmap


def validate_counters(counters: Mapping[str, int]) -> dict[str, int]:
    validate_type("counters", counters, Mapping)
    validate_range("the number of counters", len(counters), 0, MAX_COUNTER_COUNT)
    for name, value in counters.items():
        validate_name("counter name", name)
        if not hasattr(value, "__index__"):
            raise InvalidRequestError(f"counter {name} is {type(value).__name__}, expected an integer")
        validate_range(f"counter {name}", value, -(2**62), 2**62)
    return {name: int(value) for name, value in counters.items()}


def encode_frame_numbers(parameter: str, frame_numbers: Iterable[int]) -> bytes:
    """Return a roaring bitmap."""
    numbers = convert_frame_numbers(parameter, frame_numbers)
    numbers.run_optimize()
    return numbers.serialize()


def encode_hit_frames(hit_frames: Iterable[int] | None, frame_numbers: Iterable[int]) -> bytes | None:
    return None if hit_frames is None else _encode_wedge_frames("hit_frames", hit_frames, frame_numbers)


def encode_unclassified_frames(unclassified_frames: set[int], frame_numbers: Iterable[int]) -> bytes | None:
    if not unclassified_frames:
        return None
    return _encode_wedge_frames("unclassified_frames", unclassified_frames, frame_numbers)


def validate_crystals(
    crystal_counts: Mapping[int, int], indexed_frames: Iterable[int], frame_numbers: Sequence[int]
) -> tuple[dict[int, int], BitMap]:
    """Return the counts that are not 0, and the indexed frames, which include every frame with a crystal."""
    validate_type("crystal_counts", crystal_counts, Mapping)
    _encode_wedge_frames("crystal_counts", crystal_counts.keys(), frame_numbers)
    for number, count in crystal_counts.items():
        if not hasattr(count, "__index__"):
            raise InvalidRequestError(f"crystal_counts[{number}] is {type(count).__name__}, expected an integer")
        validate_range(f"crystal_counts[{number}]", count, 0, MAX_CRYSTAL_COUNT)
    counts = {operator.index(number): operator.index(count) for number, count in crystal_counts.items() if count}
    return counts, decode_bitmap(_encode_wedge_frames("indexed_frames", indexed_frames, frame_numbers)) | BitMap(counts)


def add_indexed_counter(counters: dict[str, int], indexed_frame_count: int) -> None:
    """Call for a result that reports crystals. Status knows only by this counter that its processor indexes."""
    if len(counters) < MAX_COUNTER_COUNT:
        counters.setdefault("indexed", indexed_frame_count)


def _encode_wedge_frames(parameter: str, numbers: Iterable[int], frame_numbers: Iterable[int]) -> bytes:
    data = encode_frame_numbers(parameter, numbers)
    if other_frames := decode_bitmap(data) - BitMap(frame_numbers):
        raise InvalidRequestError(f"{parameter} has {other_frames.min()}, which is not a frame number of this wedge")
    return data
