"""Estimates how long a batch can wait for the sender's own link. No I/O and no clock.

All connections of a sender share its link, so a batch can take as long as all the bytes that are in flight with it. The
link's rate is not known, but the bytes that were answered since it was last idle prove a lower bound. In a steady
stream, the estimate is therefore at most the mean latency, and after a burst it is about the duration of that burst.

See journal/bugs/clients/bursts-cause-resends.md.
"""


class LinkBacklog:
    def __init__(self) -> None:
        self._outstanding_bytes = 0
        self._peak_bytes = 0.0
        self._busy_start_time = 0.0
        self._answered_bytes = 0  # These were answered since `_busy_start_time`.
        self._highest_rate = 0.0

    @property
    def delay(self) -> float:
        """The seconds that the largest recent backlog takes at the highest proved rate, or 0 without a rate."""
        return self._peak_bytes / self._highest_rate if self._highest_rate else 0.0

    def add_bytes(self, byte_count: int, now: float) -> None:
        if not self._outstanding_bytes:
            self._busy_start_time, self._answered_bytes = now, 0
        self._outstanding_bytes += byte_count

    def remove_bytes(self, byte_count: int) -> None:
        self._outstanding_bytes -= byte_count

    def record_answer(self, byte_count: int, now: float) -> None:
        self._answered_bytes += byte_count
        if now > self._busy_start_time:
            self._highest_rate = max(self._highest_rate, self._answered_bytes / (now - self._busy_start_time))

    def update_peak(self, decay: float) -> None:
        self._peak_bytes = max(self._peak_bytes * decay, self._outstanding_bytes)
