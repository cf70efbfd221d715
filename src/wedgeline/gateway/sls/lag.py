"""Measures how far a reader is behind its port, from the detector's timestamps. No I/O: the caller supplies the time.

The backlog in slsReceiver is invisible, and a reader that lacks CPU time has neither a full queue nor a full socket.
But the *delay* of an image, its arrival time minus its timestamp, then exceeds the lowest one of its acquisition.
"""

from wedgeline.gateway.sls.header import Header

TICKS_PER_SECOND = 10_000_000  # This is the unit of `timestamp`.
MAX_CLOCK_DRIFT = 1e-3  # The lowest delay may rise by this share of the elapsed time.


class LagMeter:
    def __init__(self) -> None:
        self.lag = 0.0  # This many frames were taken between the latest image and its arrival, beyond the lowest delay.
        self._first_header: Header | None = None
        self._timestamp = 0
        self._min_delay = 0.0

    def record_arrival(self, header: Header, now: float) -> None:
        """The measurement restarts with each acquisition, and at a timestamp that does not advance."""
        if header.is_padding:
            return
        first, delay = self._first_header, now - header.timestamp / TICKS_PER_SECOND
        if first is None or header.origin != first.origin or header.timestamp <= self._timestamp:
            self._first_header, self._min_delay, self.lag = header, delay, 0.0
        else:
            drift = MAX_CLOCK_DRIFT * (header.timestamp - self._timestamp) / TICKS_PER_SECOND
            self._min_delay = min(delay, self._min_delay + drift)
            rate = TICKS_PER_SECOND * (header.frame_number - first.frame_number) / (header.timestamp - first.timestamp)
            self.lag = (delay - self._min_delay) * rate
        self._timestamp = header.timestamp
