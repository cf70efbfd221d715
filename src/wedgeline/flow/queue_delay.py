"""How much of the delay of frames is a queue that other traffic may have caused.

A busy host, a long path or a slow sync delays every frame, and no yielding removes that delay. So it is measured while
no backlog of reads waits and no repair runs, and only the delay above it counts.
"""

from collections import deque

MAXIMUM_UNLOADED_DELAY = 1.0  # A longer delay counts, whatever its cause.
MEAN_SAMPLE_COUNT = 100  # The unloaded delay is the mean of about this many recent samples.
STANDING_ROUND_TRIP_COUNT = 3


class QueueDelayEstimator:
    def __init__(self) -> None:
        self.unloaded_delay = 0.0
        self._sample_count = 0
        self._recent_delays: deque[tuple[float, float]] = deque()  # Each pair holds a time and a delay.

    def update_estimate(self, delay: float, is_unloaded: bool, now: float) -> float:
        """Return the standing delay above the unloaded one. `delay` is the lowest report of the latest interval.

        A queue stands only if it outlasts a round trip (RFC 8289). The long round trips of a busy host also vary
        most, so the lowest delay of several of them counts.
        """
        recent_delays = self._recent_delays
        recent_delays.append((now, delay))
        while recent_delays[0][0] < now - STANDING_ROUND_TRIP_COUNT * self.unloaded_delay:
            recent_delays.popleft()
        standing_delay = min(delay for _, delay in recent_delays)
        if is_unloaded:
            self._sample_count = min(self._sample_count + 1, MEAN_SAMPLE_COUNT)
            difference = min(standing_delay, MAXIMUM_UNLOADED_DELAY) - self.unloaded_delay
            self.unloaded_delay += difference / self._sample_count
        return max(standing_delay - self.unloaded_delay, 0.0)
