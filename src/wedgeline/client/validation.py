"""Checks of the counters and hit frames that callers pass."""

from collections.abc import Iterable, Mapping

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.frame_numbers import convert_frame_numbers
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
    if hit_frames is None:
        return None
    data = encode_frame_numbers("hit_frames", hit_frames)
    if other_frames := decode_bitmap(data) - BitMap(frame_numbers):
        raise InvalidRequestError(f"hit_frames has {other_frames.min()}, which is not a frame number of this wedge")
    return data
