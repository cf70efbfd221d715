"""A clock that stops while its process is paused, because that time is no silence of the detector."""

import time

MAX_CLOCK_STEP = 0.25  # A longer step means that the process was paused.


class RunningClock:
    def __init__(self) -> None:
        self._monotonic_time = time.monotonic()
        self._running_seconds = 0.0

    def advance(self) -> float:
        """Return the time for which this process has run. Call it more often than `MAX_CLOCK_STEP`, under a lock."""
        previous_time, self._monotonic_time = self._monotonic_time, time.monotonic()
        self._running_seconds += min(self._monotonic_time - previous_time, MAX_CLOCK_STEP)
        return self._running_seconds
