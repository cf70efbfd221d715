"""What a sender tells each receiver about its queue."""

import math

from wedgeline.protocol.data import SenderLoad

MEAN_DELAY_WEIGHT = 1 / 8


class DelayTracker:
    """One thread records, and any may call `compute_load`."""

    def __init__(self) -> None:
        self._latest_delays: dict[str, float] = {}
        self._mean_delay = 0.0

    def record_acknowledgment(self, receivers: tuple[str, ...], delay: float) -> None:
        self._latest_delays.update(dict.fromkeys(receivers, delay))
        self._mean_delay += MEAN_DELAY_WEIGHT * (delay - self._mean_delay)

    def compute_load(self, receiver: str, queue_delay: float, occupancy: float) -> SenderLoad:
        """`queue_delay` is the age of the oldest frame, and `occupancy` that of a buffer that refuses frames, or 0.

        By Little's law, the buffer holds the mean delay divided by `occupancy` seconds of the stream.
        """
        delay = min(self._latest_delays.get(receiver, 0.0), queue_delay)
        buffer_seconds = min(self._mean_delay, queue_delay) / occupancy if occupancy else math.inf
        return SenderLoad(delay, max(buffer_seconds - delay, 0.0), occupancy)
