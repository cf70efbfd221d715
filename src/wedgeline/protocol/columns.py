"""Record tables by column, without NumPy, so that Python works for each batch and not for each record.

Workers start without NumPy. The write path avoids it too: after a large frame has passed through the CPU's caches, its
calls are slow, and some release the GIL. See journal/decisions/receiver-copy-path.md.
"""

import itertools
from array import array
from collections.abc import Iterator
from typing import TypeVar, cast

_Buffer = TypeVar("_Buffer", bytes, memoryview)


def list_numbers(table: bytes) -> "array[int]":
    return array("I", table)[0::4]


def list_sizes(table: bytes) -> "array[int]":
    return array("I", table)[1::4]


def list_checksums(table: bytes) -> "array[int]":
    return array("Q", table)[1::2]


def split_payloads(table: bytes, buffer: _Buffer) -> Iterator[_Buffer]:
    """Yield the payloads of `table`, which are concatenated in `buffer`."""
    ends: list[int] = list(itertools.accumulate(list_sizes(table)))
    return cast("Iterator[_Buffer]", map(buffer.__getitem__, map(slice, [0, *ends], ends)))
