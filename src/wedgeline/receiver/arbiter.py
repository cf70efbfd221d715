"""Gives ingest the disk first, and the other operations whatever it leaves.

While frames arrive, reads, repair and verification share a byte rate. It grows while ingest writes take their usual
time, and halves when they take longer and queue up. Each class also has a minimum share. See journal/read-path.md.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Literal

OperationClass = Literal["read", "repair read", "repair write", "verify"]

MAX_OPERATION_COUNT = 4
IDLE_DELAY = 0.2  # After this long without a frame, the rate is not limited.
CONTROL_INTERVAL = 0.05
BASELINE_INTERVAL_COUNT = 200  # The usual latency is the median of this many intervals.
MINIMUM_CONGESTION_LATENCY = 0.02
MAXIMUM_CONGESTION_LATENCY = 0.1
CONGESTION_FACTOR = 1.5
CONGESTION_BYTES = 16 << 20  # With fewer in flight, a slow write is noise of the disk, and no threat to the sender.
KEEPALIVE_INTERVAL = 0.3
MINIMUM_RATE = 10e6
RATE_GROWTH = 1.1
RATE_STEP = 2e6
# Each class may start one operation in this interval, whatever the rate.
GUARANTEED_INTERVALS: dict[OperationClass, float] = {
    "read": 1.0,
    "repair read": 0.2,
    "repair write": 0.2,
    "verify": 1.0,
}


class DiskArbiter:
    def __init__(self) -> None:
        self._condition = threading.Condition(threading.Lock())
        self._ingest_bytes = self._peak_ingest_bytes = 0  # In flight now, and at most in the present interval.
        self._last_ingest_time = self._control_time = 0.0
        self._worst_latency = 0.0  # In the present interval.
        self._baseline_latencies: deque[float] = deque(maxlen=BASELINE_INTERVAL_COUNT)
        self._rate = MINIMUM_RATE
        self._next_start_time = 0.0
        self._operation_count = 0
        self._has_waiters = False  # At some time in the present interval.
        self._start_times: dict[OperationClass, float] = {}

    def is_ingest_active(self) -> bool:
        return self._ingest_bytes > 0 or time.monotonic() - self._last_ingest_time < IDLE_DELAY

    def start_ingest_write(self, size: int) -> float:
        """Return the start time, for `end_ingest_write`."""
        with self._condition:
            self._ingest_bytes += size
            self._peak_ingest_bytes = max(self._peak_ingest_bytes, self._ingest_bytes)
        return time.monotonic()

    def end_ingest_write(self, size: int, start_time: float) -> None:
        with self._condition:
            now = self._last_ingest_time = time.monotonic()
            self._ingest_bytes -= size
            self._worst_latency = max(self._worst_latency, now - start_time)
            if now - self._control_time >= CONTROL_INTERVAL:
                self._adjust_rate(now)

    @contextmanager
    def admit_operation(
        self, operation_class: OperationClass, size: int, send_keepalive: Callable[[], object] = lambda: None
    ) -> Iterator[None]:
        while not self._start_operation(operation_class, size, time.monotonic() + KEEPALIVE_INTERVAL):
            send_keepalive()
        try:
            yield
        finally:
            with self._condition:
                self._operation_count -= 1
                self._condition.notify()

    def _start_operation(self, operation_class: OperationClass, size: int, deadline: float) -> bool:
        with self._condition:
            while (delay := self._get_delay(operation_class)) > 0:
                self._has_waiters = True
                if time.monotonic() > deadline:
                    return False
                self._condition.wait(min(delay, CONTROL_INTERVAL / 2))
            self._operation_count += 1
            now = self._start_times[operation_class] = time.monotonic()
            self._next_start_time = now + size / self._rate
            return True

    def _get_delay(self, operation_class: OperationClass) -> float:
        now = time.monotonic()
        if now - self._start_times.get(operation_class, 0) > GUARANTEED_INTERVALS[operation_class]:
            return 0
        if self._operation_count >= MAX_OPERATION_COUNT:
            return CONTROL_INTERVAL
        return self._next_start_time - now if self.is_ingest_active() else 0

    def _adjust_rate(self, now: float) -> None:
        latencies = sorted(self._baseline_latencies) or [0.0]
        threshold = CONGESTION_FACTOR * latencies[len(latencies) // 2]
        threshold = min(max(threshold, MINIMUM_CONGESTION_LATENCY), MAXIMUM_CONGESTION_LATENCY)
        if self._rate == MINIMUM_RATE:  # Only then is the latency known to be ingest's own.
            self._baseline_latencies.append(self._worst_latency)
        previous_rate = self._rate
        if self._worst_latency > threshold and self._peak_ingest_bytes > CONGESTION_BYTES:
            self._rate = max(self._rate / 2, MINIMUM_RATE)
        elif self._has_waiters:
            self._rate = self._rate * RATE_GROWTH + RATE_STEP
        else:  # An unused rate decays, so that a burst of readers starts slowly.
            self._rate = max(self._rate / RATE_GROWTH**0.5, MINIMUM_RATE)
        self._next_start_time = now + (self._next_start_time - now) * previous_rate / self._rate
        self._control_time, self._worst_latency, self._has_waiters = now, 0.0, False
        self._peak_ingest_bytes = self._ingest_bytes
