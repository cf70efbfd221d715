"""How fast a receiver may move bytes other than new frames. No I/O and no clock.

Rules:
- Congestion is what the senders report, since a full link or CPU does not show in the latency of a disk. *Pressure*
  is 1 when a sender's buffer is `TARGET_OCCUPANCY` full, or when its queue delay has doubled, whichever comes first.
- Each class of traffic has a rate limit, which a proportional-integral controller moves so that the pressure settles
  at 1. The rest of the sender's buffer stays free for a failover.
- No limit is a constant in bytes per second. Each has a minimum, which is a share of the measured ingest rate.
  The minimums shrink by `CRITICAL_RATE_FACTOR` while a sender that refuses frames is above `CRITICAL_OCCUPANCY`.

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
CRITICAL_OCCUPANCY = 0.5
CRITICAL_RATE_FACTOR = 0.2
MINIMUM_DELAY_ALLOWANCE = 0.1  # A smaller rise of the queue delay, in seconds, is noise.
NEGLIGIBLE_PRESSURE = 0.2
MAXIMUM_PRESSURE = 4.0
BASELINE_SAMPLE_COUNT = 200
# Gains are exponents per second.
MAXIMUM_INCREASE_GAIN = 5.0
INCREASE_ACCELERATION = 0.003  # The gain is this times the cube of the seconds since the last congestion.
DECREASE_GAIN = 0.3  # For each unit of pressure above the target.
DECAY_GAIN = 0.2  # Of a rate that is not used, so that a burst starts slowly.


class TrafficClass(enum.Enum):
    CACHE_READ = enum.auto()
    DISK_READ = enum.auto()
    REPAIR_READ = enum.auto()
    REPAIR_WRITE = enum.auto()
    VERIFICATION = enum.auto()


@dataclass(slots=True)
class RateLimit:
    minimum_share: float = 0.02
    target_pressure: float = 1.0
    burst_pressure: float = 0.0  # Below it, the limit rises in inverse proportion to the pressure.
    integral_rate: float = 0.0
    rate: float = math.inf
    uncongested_seconds: float = 60.0

    def update_rate(self, pressure: float, ingest_rate: float, is_limiting: bool, elapsed: float) -> None:
        pressure = max(pressure / self.target_pressure, 1e-6)
        self.uncongested_seconds = 0.0 if pressure > 1 and is_limiting else self.uncongested_seconds + elapsed
        if pressure > 1:
            gain, factor = -DECREASE_GAIN * pressure, 1 / pressure**2
        else:
            increase_gain = min(INCREASE_ACCELERATION * (2 + self.uncongested_seconds) ** 3, MAXIMUM_INCREASE_GAIN)
            gain = increase_gain * (1 - pressure) ** 2 if is_limiting else -DECAY_GAIN
            factor = max(self.burst_pressure / pressure, 1)
        minimum_rate = self.minimum_share * ingest_rate
        self.integral_rate = max(self.integral_rate * math.exp(gain * elapsed), minimum_rate)
        self.rate = max(self.integral_rate * factor, minimum_rate)


class CongestionController:
    def __init__(self) -> None:
        self.limits = {traffic_class: RateLimit() for traffic_class in TrafficClass}
        # Workers that keep up yield last, since a long delay turns their reads into disk reads.
        self.limits[TrafficClass.CACHE_READ] = RateLimit(
            minimum_share=0.15, burst_pressure=NEGLIGIBLE_PRESSURE, target_pressure=1.5
        )
        for traffic_class in (TrafficClass.REPAIR_READ, TrafficClass.REPAIR_WRITE):
            self.limits[traffic_class] = RateLimit(minimum_share=0.04)
        self.pressure = 0.0
        self._baseline_loads: deque[tuple[float, float]] = deque(maxlen=BASELINE_SAMPLE_COUNT)

    def update_limits(
        self, loads: Collection[SenderLoad], ingest_rate: float, limited_classes: set[TrafficClass], elapsed: float
    ) -> None:
        """`limited_classes` had an operation that waited for its limit in the last `elapsed` seconds."""
        occupancy = max((load.buffer_occupancy for load in loads), default=0.0)
        delay = max((load.queue_delay for load in loads), default=0.0)
        limits = [self.limits[traffic_class] for traffic_class in limited_classes]
        # Only with no traffic above its minimum is the delay known to be ingest's own.
        if not self._baseline_loads or all(limit.rate <= 1.1 * limit.minimum_share * ingest_rate for limit in limits):
            self._baseline_loads.append((delay, occupancy))
        baseline_delay, baseline_occupancy = map(statistics.median, zip(*self._baseline_loads, strict=True))
        if baseline_occupancy:
            # One retransmission timeout delays the oldest frame alone. A queue raises the occupancy in proportion.
            delay = min(delay, baseline_delay * occupancy / baseline_occupancy)
        delay_pressure = (delay - baseline_delay) / max(baseline_delay, MINIMUM_DELAY_ALLOWANCE)
        self.pressure = min(max(occupancy / TARGET_OCCUPANCY, delay_pressure), MAXIMUM_PRESSURE)
        if any(load.refuses_frames and load.buffer_occupancy > CRITICAL_OCCUPANCY for load in loads):
            ingest_rate *= CRITICAL_RATE_FACTOR
        for traffic_class, limit in self.limits.items():
            limit.update_rate(self.pressure, ingest_rate, traffic_class in limited_classes, elapsed)
