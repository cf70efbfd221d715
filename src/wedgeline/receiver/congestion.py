"""How fast a receiver may move bytes other than new frames. No I/O and no clock.

Rules:
- Congestion is what the senders report, since a full link or CPU does not show in the latency of a disk. *Pressure*
  is 1 when a sender's buffer is `TARGET_OCCUPANCY` full, or when its queue delay has doubled, whichever comes first.
- Each class of traffic has a rate limit, which a proportional-integral controller moves so that the pressure settles
  at 1. The rest of the sender's buffer stays free for a failover.
- No limit is a constant in bytes per second. Each has a minimum, which is a share of the measured ingest rate.

journal/congestion-control.md has the controllers that lost.
"""

import enum
import math
import statistics
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

from wedgeline.protocol.data import SenderLoad

TARGET_OCCUPANCY = 0.2
MINIMUM_DELAY_ALLOWANCE = 0.1  # A smaller rise of the queue delay, in seconds, is noise.
MAXIMUM_PRESSURE = 4.0
BASELINE_SAMPLE_COUNT = 200
INTEGRAL_GAIN = 1.0  # A rate changes by this exponent per second and per unit of pressure error.
SLOW_START_GAIN = 5.0  # The same, from an idle class's first operation until `SLOW_START_PRESSURE`.
SLOW_START_PRESSURE = 0.5
DECAY_GAIN = 0.5  # The exponent per second by which an unused rate falls, so that a burst starts slowly.


class TrafficClass(enum.Enum):
    CACHE_READ = enum.auto()
    DISK_READ = enum.auto()
    REPAIR_READ = enum.auto()
    REPAIR_WRITE = enum.auto()
    VERIFICATION = enum.auto()


@dataclass(slots=True)
class RateLimit:
    minimum_share: float = 0.02
    minimum_pressure: float = 0.5  # Bounds the proportional term.
    target_pressure: float = 1.0
    integral_rate: float = 0.0
    rate: float = math.inf
    is_in_slow_start: bool = True

    def update_rate(self, pressure: float, ingest_rate: float, is_limiting: bool, elapsed: float) -> None:
        pressure /= self.target_pressure
        minimum_rate = self.minimum_share * ingest_rate
        if not is_limiting and self.integral_rate <= minimum_rate:
            self.is_in_slow_start = True
        elif pressure > SLOW_START_PRESSURE:
            self.is_in_slow_start = False
        exponent = (SLOW_START_GAIN if self.is_in_slow_start else INTEGRAL_GAIN) * (1 - pressure)
        if not is_limiting:
            exponent = min(exponent, -DECAY_GAIN)
        self.integral_rate = max(self.integral_rate * math.exp(exponent * elapsed), minimum_rate)
        self.rate = max(self.integral_rate / max(pressure, self.minimum_pressure), minimum_rate)


class CongestionController:
    def __init__(self) -> None:
        self.limits = {traffic_class: RateLimit() for traffic_class in TrafficClass}
        # Workers that keep up yield last, since a long delay turns their reads into disk reads.
        self.limits[TrafficClass.CACHE_READ] = RateLimit(minimum_share=0.15, minimum_pressure=1e-6, target_pressure=1.5)
        for traffic_class in (TrafficClass.REPAIR_READ, TrafficClass.REPAIR_WRITE):
            self.limits[traffic_class] = RateLimit(minimum_share=0.04)
        self.pressure = 0.0
        self._baseline_delays: deque[float] = deque(maxlen=BASELINE_SAMPLE_COUNT)

    def update_limits(
        self, loads: Collection[SenderLoad], ingest_rate: float, limited_classes: set[TrafficClass], elapsed: float
    ) -> None:
        """`limited_classes` had an operation that waited for its limit in the last `elapsed` seconds."""
        occupancy = max((load.buffer_occupancy for load in loads), default=0.0)
        delay = max((load.queue_delay for load in loads), default=0.0)
        limits = [self.limits[traffic_class] for traffic_class in limited_classes]
        # Only with no traffic above its minimum is the delay known to be ingest's own.
        if not self._baseline_delays or all(limit.rate <= 1.1 * limit.minimum_share * ingest_rate for limit in limits):
            self._baseline_delays.append(delay)
        baseline = statistics.median(self._baseline_delays)
        delay_pressure = (delay - baseline) / max(baseline, MINIMUM_DELAY_ALLOWANCE)
        self.pressure = min(max(occupancy / TARGET_OCCUPANCY, delay_pressure), MAXIMUM_PRESSURE)
        for traffic_class, limit in self.limits.items():
            limit.update_rate(self.pressure, ingest_rate, traffic_class in limited_classes, elapsed)
