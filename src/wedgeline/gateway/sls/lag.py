"""Measures how far a reader is behind its port, from the detector's timestamps. No I/O: the caller supplies the time.

The backlog in slsReceiver is invisible, and a reader that lacks CPU time has neither a full queue nor a full socket.
But the *delay* of an image, its arrival time minus its timestamp, then exceeds the lowest one of its acquisition.
"""

from collections import deque

from wedgeline.gateway.sls.header import Header

TICKS_PER_SECOND = 10_000_000  # This is the unit of `timestamp`.
MAX_CLOCK_DRIFT = 1e-3  # The lowest delay may rise by this share of the elapsed time.
MAX_QUEUE_LENGTH = 100_000  # No longer queue is measured. It would take 50 GB in slsReceiver.


class LagMeter:
    def __init__(self) -> None:
        self.lag = 0.0  # This many frames were taken between the latest image and its arrival, beyond the lowest delay.
        self.rate = 0.0  # The detector has taken this many frames a second since `start_time`. It is 0 if unknown.
        self.start_time = self.arrival_time = 0.0  # The first image of the measurement and the latest one arrived then.
        self.publication_time = 0.0  # Without a backlog, the latest image would have arrived at this time.
        self._first_header: Header | None = None
        self.latest_header: Header | None = None
        self._min_delay = 0.0
        self._arrival_times: deque[float] = deque(maxlen=MAX_QUEUE_LENGTH)  # None precedes `publication_time`.

    @property
    def queue_length(self) -> int:
        """The number of images that slsReceiver had queued when it published the latest one.

        They have arrived while the detector took `lag` frames. So a lower number shows a reader that is too slow.
        """
        return len(self._arrival_times)

    def record_arrival(self, header: Header, now: float) -> None:
        """The measurement restarts with each acquisition, and at a timestamp that does not advance."""
        self._arrival_times.append(now)
        if header.is_padding:
            return
        first, previous, delay = self._first_header, self.latest_header, now - header.timestamp / TICKS_PER_SECOND
        if first is None or previous is None or header.origin != first.origin or header.timestamp <= previous.timestamp:
            self._first_header, self._min_delay, self.rate, self.start_time = header, delay, 0.0, now
        else:
            drift = MAX_CLOCK_DRIFT * (header.timestamp - previous.timestamp) / TICKS_PER_SECOND
            self._min_delay = min(delay, self._min_delay + drift)
            frame_count = header.frame_number - first.frame_number
            self.rate = TICKS_PER_SECOND * frame_count / (header.timestamp - first.timestamp)
        self.lag = (delay - self._min_delay) * self.rate
        self.latest_header, self.arrival_time, self.publication_time = header, now, now - delay + self._min_delay
        while self._arrival_times and self._arrival_times[0] <= self.publication_time:
            self._arrival_times.popleft()

    def restart_measurement(self) -> None:
        self._first_header, self.lag = None, 0.0

    def count_remaining_frames(self) -> float | None:
        """Return the fewest armed frames that the detector has yet to take, or None if the headers do not say."""
        header = self.latest_header
        if header is None or (counts := header.find_armed_counts()) is None or header.frame_index >= counts[1]:
            return None
        return counts[0] - header.frame_index - self.lag
