"""Makes reads, repair and verification wait for the limits of `CongestionController` while frames arrive."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from wedgeline.receiver.congestion import NEGLIGIBLE_PRESSURE, CongestionController, TrafficClass
from wedgeline.receiver.senders import SenderActivity

MAX_DISK_OPERATION_COUNT = 4
INGEST_IDLE_DELAY = 0.5  # After this many seconds without a frame, no rate is limited.
INGEST_RATE_WINDOW = 1.0
CONTROL_INTERVAL = 0.025
KEEPALIVE_INTERVAL = 0.3
BURST_SECONDS = 0.02  # A class may save this much of its unused rate.
OPERATION_SECONDS = 0.1
REPLY_WINDOW_SECONDS = 0.012
MAX_START_INTERVAL = 3.0  # Each class may start one operation in this many seconds, whatever its limit.


class TrafficArbiter:
    """A token bucket for each class. An operation starts when the balance is not negative, and is then charged."""

    def __init__(self, senders: SenderActivity) -> None:
        self._senders = senders
        self.controller = CongestionController()
        self._condition = threading.Condition(threading.Lock())
        self._ingest_bytes = 0  # Since `_control_time`.
        self._ingest_rate = 0.0
        self._last_ingest_time = -math.inf
        self._control_time = 0.0
        self._refill_time = 0.0
        self._disk_operation_count = 0
        self._limited_classes: set[TrafficClass] = set()
        self._balances = dict.fromkeys(TrafficClass, 0.0)
        self._start_times = dict.fromkeys(TrafficClass, 0.0)

    def is_ingest_active(self) -> bool:
        return time.monotonic() - self._last_ingest_time < INGEST_IDLE_DELAY

    def get_operation_size(self, traffic_class: TrafficClass) -> float:
        """Return how many bytes one operation should move at most, since a larger burst overflows a link's queue."""
        return self.controller.limits[traffic_class].rate * OPERATION_SECONDS if self.is_ingest_active() else math.inf

    def get_reply_window(self) -> float | None:
        """Return the bytes that may be in transit to readers, or None while every sender's buffer is almost empty."""
        is_limited = self.is_ingest_active() and self.controller.pressure > NEGLIGIBLE_PRESSURE
        return self._ingest_rate * REPLY_WINDOW_SECONDS if is_limited else None

    def record_ingest(self, size: int) -> None:
        with self._condition:
            self._ingest_bytes += size
            self._last_ingest_time = time.monotonic()
            self._update_limits(self._last_ingest_time)

    @contextmanager
    def admit_operation(
        self, traffic_class: TrafficClass, size: int, send_keepalive: Callable[[], object] = lambda: None
    ) -> Iterator[None]:
        uses_disk = traffic_class is not TrafficClass.CACHE_READ
        while not self._start_operation(traffic_class, size, uses_disk, time.monotonic() + KEEPALIVE_INTERVAL):
            send_keepalive()
        try:
            yield
        finally:
            if uses_disk:
                with self._condition:
                    self._disk_operation_count -= 1
                    self._condition.notify_all()

    def _start_operation(self, traffic_class: TrafficClass, size: int, uses_disk: bool, deadline: float) -> bool:
        with self._condition:
            while (now := time.monotonic()) < deadline:
                if delay := self._get_pacing_delay(traffic_class, now):
                    self._limited_classes.add(traffic_class)
                    self._condition.wait(min(delay, CONTROL_INTERVAL / 2))
                elif uses_disk and self._disk_operation_count >= MAX_DISK_OPERATION_COUNT:
                    self._condition.wait(deadline - now)
                else:
                    self._disk_operation_count += uses_disk
                    self._balances[traffic_class] = max(self._balances[traffic_class], 0) - size
                    self._start_times[traffic_class] = now
                    return True
            return False

    def _get_pacing_delay(self, traffic_class: TrafficClass, now: float) -> float:
        if not self.is_ingest_active() or now - self._start_times[traffic_class] > MAX_START_INTERVAL:
            return 0.0
        self._update_limits(now)
        elapsed, self._refill_time = now - self._refill_time, now
        for other_class, limit in self.controller.limits.items():
            balance = self._balances[other_class] + limit.rate * elapsed
            self._balances[other_class] = min(balance, limit.rate * BURST_SECONDS)
        return max(-self._balances[traffic_class] / self.controller.limits[traffic_class].rate, 0.0)

    def _update_limits(self, now: float) -> None:
        elapsed = now - self._control_time
        if elapsed < CONTROL_INTERVAL:
            return
        weight = -math.expm1(-elapsed / INGEST_RATE_WINDOW)
        self._ingest_rate += weight * (self._ingest_bytes / min(elapsed, INGEST_IDLE_DELAY) - self._ingest_rate)
        loads = self._senders.get_loads(now - 2 * INGEST_IDLE_DELAY).values()
        self.controller.update_limits(
            loads, max(self._ingest_rate, 1.0), self._limited_classes, min(elapsed, INGEST_IDLE_DELAY)
        )
        self._control_time, self._ingest_bytes, self._limited_classes = now, 0, set()
