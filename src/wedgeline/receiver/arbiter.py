"""Gives ingest the disk first."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

MAX_OPERATION_COUNT = 4
IDLE_DELAY = 1.0
CONGESTION_DELAY = 0.03  # Ingest is congested while its oldest write has waited this long.
GUARANTEED_INTERVAL = 0.1  # Under congestion, each class still starts one operation in this interval.


class DiskArbiter:
    """Admits the disk operations that are not ingest: reads, repair and verification."""

    def __init__(self) -> None:
        self._condition = threading.Condition(threading.Lock())
        self._ingest_start_times: dict[object, float] = {}  # Oldest first.
        self._operation_count = 0
        self._start_times: dict[str, float] = {}
        self._last_ingest_time = 0.0

    def is_ingest_active(self) -> bool:
        return time.monotonic() - self._last_ingest_time < IDLE_DELAY

    def start_ingest_write(self, key: object) -> None:
        with self._condition:
            self._ingest_start_times[key] = self._last_ingest_time = time.monotonic()

    def end_ingest_write(self, key: object) -> None:
        with self._condition:
            del self._ingest_start_times[key]
            self._condition.notify()

    @contextmanager
    def admit_operation(self, operation_class: str) -> Iterator[None]:
        with self._condition:
            while not self._may_start(operation_class):
                self._condition.wait(GUARANTEED_INTERVAL / 2)
            self._operation_count += 1
            self._start_times[operation_class] = time.monotonic()
        try:
            yield
        finally:
            with self._condition:
                self._operation_count -= 1
                self._condition.notify()

    def _may_start(self, operation_class: str) -> bool:
        now = time.monotonic()
        if now - self._start_times.get(operation_class, 0) > GUARANTEED_INTERVAL:
            return True
        is_congested = now - next(iter(self._ingest_start_times.values()), now) > CONGESTION_DELAY
        return not is_congested and self._operation_count < MAX_OPERATION_COUNT
