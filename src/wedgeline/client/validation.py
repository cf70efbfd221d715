"""Checks of the counters and hit frames that callers pass."""

import operator
from collections.abc import Iterable, Mapping

from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_COUNTER_COUNT, MAX_FRAME_COUNT, validate_name, validate_range
from wedgeline.protocol.records import decode_bitmap


def validate_counters(counters: Mapping[str, int]) -> dict[str, int]:
    validate_range("the number of counters", len(counters), 0, MAX_COUNTER_COUNT)
    for name, value in counters.items():
        validate_name("counter name", name)
        if not hasattr(value, "__index__"):
            raise InvalidRequestError(f"counter {name} is {type(value).__name__}, expected an integer")
        validate_range(f"counter {name}", value, -(2**62), 2**62)
    return {name: int(value) for name, value in counters.items()}


def encode_frame_numbers(parameter: str, frame_numbers: Iterable[int]) -> bytes:
    """Return a roaring bitmap."""
    expectation = f"expected integers from 0 to {MAX_FRAME_COUNT - 1}"
    if isinstance(frame_numbers, range) and frame_numbers:  # Checked before a long range is expanded.
        for number in (frame_numbers[0], frame_numbers[-1]):
            validate_range(f"a number in {parameter}", number, 0, MAX_FRAME_COUNT - 1)
    try:
        is_typed = isinstance(frame_numbers, range | AbstractBitMap)
        numbers = BitMap(frame_numbers if is_typed else [_convert_frame_number(number) for number in frame_numbers])
    except (TypeError, OverflowError) as error:
        raise InvalidRequestError(f"{parameter} is invalid, {expectation}: {error}") from None
    if numbers:
        validate_range(f"a number in {parameter}", numbers.max(), 0, MAX_FRAME_COUNT - 1)
    numbers.run_optimize()
    return numbers.serialize()


def _convert_frame_number(number: int) -> int:
    if isinstance(number, bool):
        raise TypeError("a boolean mask is not a list of frame numbers")
    return operator.index(number)


def encode_hit_frames(hit_frames: Iterable[int] | None, frame_numbers: Iterable[int]) -> bytes | None:
    if hit_frames is None:
        return None
    data = encode_frame_numbers("hit_frames", hit_frames)
    if other_frames := decode_bitmap(data) - BitMap(frame_numbers):
        raise InvalidRequestError(f"hit_frames has {other_frames.min()}, which is not a frame number of this wedge")
    return data
