"""Detects a disk that neither completes an operation nor fails it, and keeps it from blocking the other disks."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from typing import TypeVar

from wedgeline.observability import LoggingExecutor

DISK_TIMEOUT = 20.0
MIN_STALL_TIMEOUT = 1.0
STALL_FACTOR = 2.0  # The stall timeout, as a multiple of the longest recent operation.
DURATION_HALF_LIFE = 60.0
POLL_INTERVAL = 0.1

_Value = TypeVar("_Value")


class Watchdog:
    """Thread-safe. A thread watches one operation at a time."""

    def __init__(self) -> None:
        self._start_times: dict[int, float] = {}  # The start times are keyed by thread id.
        self._longest_operation = 0.0, 0.0  # These are the duration and the end time of the longest recent operation.

    @property
    def is_expired(self) -> bool:
        """Whether an operation has been running for `DISK_TIMEOUT`. This ends when the operation does."""
        return self._get_oldest_age(time.monotonic()) > DISK_TIMEOUT

    @property
    def is_stalled(self) -> bool:
        """Whether an operation has been running for much longer than the recent ones.

        An operation that ends late raises the timeout, so disks that are only slow cannot keep aborting a large write.
        """
        age = self._get_oldest_age(now := time.monotonic())
        return age > MIN_STALL_TIMEOUT and age > STALL_FACTOR * self._get_longest_duration(now)

    def _get_oldest_age(self, now: float) -> float:
        return now - min(self._start_times.copy().values(), default=now)

    def _get_longest_duration(self, now: float) -> float:
        duration, end_time = self._longest_operation
        return duration * math.exp2((end_time - now) / DURATION_HALF_LIFE)

    def wait_for_result(self, future: Future[_Value]) -> _Value | None:
        """Return the result of `future`, or None once the disk hangs."""
        while not future.done():
            if self.is_expired:
                return None
            wait([future], POLL_INTERVAL)
        return future.result()

    @contextmanager
    def watch_operation(self) -> Iterator[None]:
        self._start_times[threading.get_ident()] = time.monotonic()
        try:
            yield
        finally:
            now = time.monotonic()
            duration = min(now - self._start_times.pop(threading.get_ident()), DISK_TIMEOUT)
            if duration > self._get_longest_duration(now):  # If threads race here, one more write may be aborted.
                self._longest_operation = duration, now


class DiskExecutor:
    """Runs the operations on some files of one disk in order, on a thread that only that disk can block."""

    def __init__(self, watchdog: Watchdog) -> None:
        self._watchdog = watchdog
        self._executor = LoggingExecutor(1, "storage-maintenance")

    def run_task(self, task: Callable[[], _Value]) -> _Value | None:
        """Return the result of `task`, or None once the disk hangs. The task then runs when the disk responds."""
        return self._watchdog.wait_for_result(self._executor.submit(self._watch_task, task))

    def _watch_task(self, task: Callable[[], _Value]) -> _Value:
        with self._watchdog.watch_operation():
            return task()
