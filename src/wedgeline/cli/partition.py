"""The `--partition I/N` option."""

import re

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.placement import Partition


def parse_partition(text: str, block_size: int = 1) -> Partition:
    match = re.fullmatch(r"([0-9]{1,9})/([0-9]{1,9})", text)
    if match is None:
        raise InvalidRequestError(f"--partition is {text!r}, expected I/N, such as 0/4")
    return Partition(int(match[1]), int(match[2]), block_size)
