"""How many bytes may be in flight on one resource."""

import math

INITIAL_SIZE = 1 << 20
MINIMUM_SIZE = 1 << 16
DECREASE_FACTOR = 0.7


class Window:
    """An operation may start while fewer than `size` bytes are in flight, so one of any size always can."""

    def __init__(self, queue_target: float) -> None:
        self._queue_target = queue_target
        self.size = float(INITIAL_SIZE)
        self.used_bytes = 0
        # `queue_delay` and `is_limiting` describe the current interval.
        self.queue_delay = math.inf  # The lowest sample, which a burst does not raise (RFC 8289).
        self.is_limiting = False

    @property
    def is_full(self) -> bool:
        return self.used_bytes >= self.size

    def record_queue_delay(self, delay: float) -> None:
        self.queue_delay = min(self.queue_delay, max(delay, 0.0))

    def end_interval(self, ingest_pressure: float, gain: float) -> None:
        pressure = max(ingest_pressure, self.queue_delay / self._queue_target if self.queue_delay < math.inf else 0)
        if pressure > 1 and self.used_bytes:
            self.size = max(self.size * DECREASE_FACTOR, MINIMUM_SIZE)
        elif pressure < 1 and self.is_limiting:
            self.size *= 1 + gain * (1 - pressure)
        self.queue_delay = math.inf
        self.is_limiting = False
