"""Parses a list of frame numbers on the command line."""

import re

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range

_ITEM = re.compile(r"\s*([0-9]{1,18})(?:-([0-9]{1,18}))?\s*")


def parse_frame_numbers(option: str, text: str) -> BitMap:
    """`text` has numbers and inclusive ranges, separated by commas."""
    numbers = BitMap()
    for item in text.split(","):
        match = _ITEM.fullmatch(item)
        if match is None or (first := int(match[1])) > (last := int(match[2] or match[1])):
            raise InvalidRequestError(
                f"{option} has {item!r:.50}, expected numbers and ascending ranges such as 3,50-52"
            )
        validate_range(f"a frame number in {option}", last, 0, MAX_FRAME_COUNT - 1)
        numbers.add_range(first, last + 1)
    return numbers
