"""The times that the state machine is given, and rates over them."""

from dataclasses import dataclass

RATE_WINDOW = 10
# Outages restart the timer of a silent client this often at most. Otherwise a slow etcd would keep it alive for ever.
MAX_RESTART_COUNT = 3


@dataclass(slots=True)
class Clock:
    monotonic: float = 0.0
    wall: float = 0.0  # The wall time is only displayed.
    service: float = 0.0  # The service time stops while clients cannot be served. Every expiry is measured on it.
    # The oldest call that has arrived, and that waits for its turn, is this many seconds old. Workers queue apart.
    queue_delay: float = 0.0
    worker_queue_delay: float = 0.0
    store_delay: float = 0.0  # Each of the last two transactions has taken at least this many seconds.

    @property
    def busy_delay(self) -> float:
        return self.queue_delay + self.store_delay

    @property
    def worker_busy_delay(self) -> float:
        return self.worker_queue_delay + self.store_delay

    @property
    def heard_time(self) -> float:
        """The service time up to which calls have been handled. Time in our own queue is no silence of a client."""
        return self.service - self.queue_delay

    @property
    def worker_heard_time(self) -> float:
        """The same for workers, which also use the other queue until their first claim on a connection."""
        return self.service - max(self.queue_delay, self.worker_queue_delay)


class RateMeter:
    """The mean rate over the last `RATE_WINDOW` seconds, or since the first amount after an idle window."""

    def __init__(self) -> None:
        # Each bucket holds its start time and its amount. Each run has four meters, and an empty deque takes 760 bytes.
        self._buckets: list[list[float]] = []
        self._start_time = 0.0

    def add_amount(self, now: float, amount: float) -> None:
        if not self._buckets or now - self._buckets[-1][0] > RATE_WINDOW:
            self._start_time = now
        if not self._buckets or now - self._buckets[-1][0] >= 1:
            self._buckets = [*self._buckets[-RATE_WINDOW:], [now, 0.0]]
        self._buckets[-1][1] += amount

    def clear(self) -> None:
        self._buckets.clear()

    def get_rate(self, now: float) -> float:
        buckets = [bucket for bucket in self._buckets if now - bucket[0] <= RATE_WINDOW]
        if not buckets:
            return 0.0
        start_time = max(self._start_time, min(buckets[0][0], now - RATE_WINDOW + 1))
        return sum(amount for _, amount in buckets) / max(now - start_time, 1.0)
