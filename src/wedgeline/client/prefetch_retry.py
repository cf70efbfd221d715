"""Keeps the time that a consumer spends on earlier frames from counting against the timeout of a prefetched one.

Native code that holds the GIL stops the prefetch threads, but not their deadlines.
"""

import time
from collections.abc import Callable, Iterator

from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import ROW

Records = Iterator[tuple[int, bytes]]


def iter_with_prefetch_retry(fetch_records: Callable[[bytes], Records], table: bytes, timeout: float) -> Records:
    """Fetch the rest of `table` again after a failure for which the consumer has waited less than half of `timeout`."""
    while table:
        read_count, request_time = 0, time.monotonic()
        try:
            for record in fetch_records(table):
                read_count += 1
                yield record
                request_time = time.monotonic()
            return
        except UnavailableError:
            if not read_count or time.monotonic() - request_time >= timeout / 2:
                raise
            table = table[read_count * ROW.size :]
