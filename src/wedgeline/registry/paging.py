"""Limits the lists in a reply by their bytes. A limit on their count alone would depend on the size of each item."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from wedgeline.protocol.codec import encode_value

PAGE_BYTES = 2 << 20

_Item = TypeVar("_Item")


def measure_encoded_size(item: object) -> int:
    return len(encode_value(item))


def take_page(
    items: Iterable[_Item], byte_limit: int = PAGE_BYTES, measure_size: Callable[[_Item], int] = measure_encoded_size
) -> list[_Item]:
    """Return the first `items`, up to the one with which their size reaches `byte_limit`."""
    page = []
    for item in items:
        page.append(item)
        byte_limit -= measure_size(item)
        if byte_limit <= 0:
            break
    return page
