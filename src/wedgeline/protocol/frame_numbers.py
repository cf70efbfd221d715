"""The check of a collection of frame numbers that a caller passes."""

import operator
from collections.abc import Iterable

from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range


def convert_frame_numbers(parameter: str, frame_numbers: Iterable[int]) -> BitMap:
    expectation = f"expected integers from 0 to {MAX_FRAME_COUNT - 1}"
    if isinstance(frame_numbers, range) and frame_numbers:  # The bounds are checked before a long range is expanded.
        for number in (frame_numbers[0], frame_numbers[-1]):
            validate_range(f"a number in {parameter}", number, 0, MAX_FRAME_COUNT - 1)
    try:
        is_typed = isinstance(frame_numbers, range | AbstractBitMap)
        numbers = BitMap(frame_numbers if is_typed else [_convert_frame_number(number) for number in frame_numbers])
    except (TypeError, OverflowError) as error:
        raise InvalidRequestError(f"{parameter} is invalid, {expectation}: {error}") from None
    if numbers:
        validate_range(f"a number in {parameter}", numbers.max(), 0, MAX_FRAME_COUNT - 1)
    return numbers


def _convert_frame_number(number: int) -> int:
    if isinstance(number, bool):
        raise TypeError("a boolean mask is not a list of frame numbers")
    return operator.index(number)
