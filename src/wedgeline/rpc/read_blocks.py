"""Splits a record table into blocks, each of which one thread fetches. No I/O.

A block is one stripe, a part of a very long one, or many short ones. It costs at most one request to each receiver, and
a second if records are not where their stripe says, so no mix of sizes degrades to a request for each record.
"""

import itertools
import operator
from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

from wedgeline.protocol.columns import list_numbers, list_sizes
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, get_base_stripe_size
from wedgeline.protocol.records import ROW, validate_table

BLOCK_SIZE = 2 << 20  # No stripe starts in a block with a record that ends beyond this.


class Block(NamedTuple):
    table: bytes
    stripe_indexes: list[int]  # Each row has one stripe index.
    size: int  # The size is at most MAX_STRIPE_BYTES, unless the block is one record.


def split_into_blocks(table: bytes, stripe_size: int | None) -> Iterator[Block]:
    """`stripe_size` is None for a frame set that placed each frame by its own size."""
    validate_table(table)
    sizes = list_sizes(table)
    stripe_sizes = itertools.repeat(stripe_size) if stripe_size else map(get_base_stripe_size, sizes)
    stripe_indexes = list(map(operator.floordiv, list_numbers(table), stripe_sizes))
    offsets = list(itertools.accumulate(sizes, initial=0))
    start = 0
    while start < len(sizes):
        limit = min(start + MAX_BATCH_RECORD_COUNT, len(sizes))
        limit = bisect_right(offsets, offsets[start] + MAX_STRIPE_BYTES, start + 2, limit + 1) - 1
        stop = bisect_right(offsets, offsets[start] + BLOCK_SIZE, start + 2, limit + 1) - 1
        is_other_stripe = map(stripe_indexes[stop - 1].__ne__, stripe_indexes[stop:limit])
        stop = next(itertools.compress(itertools.count(stop), is_other_stripe), limit)
        yield Block(
            table[start * ROW.size : stop * ROW.size], stripe_indexes[start:stop], offsets[stop] - offsets[start]
        )
        start = stop
