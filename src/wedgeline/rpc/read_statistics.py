"""Counts what the reads of one client have cost, so that a log can say why a fetch was slow."""

import threading
from collections import defaultdict


class ReadStatistics:
    """Thread-safe. Requests overlap, so the sums of their seconds can exceed the duration of the read."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._totals: defaultdict[str, float] = defaultdict(int)

    def add_amounts(self, **amounts: float) -> None:
        with self._lock:
            for name, amount in amounts.items():
                self._totals[name] += amount

    def take_totals(self) -> dict[str, float]:
        """Return the sums since the previous call, without those that are zero."""
        with self._lock:
            totals, self._totals = self._totals, defaultdict(int)
        return {name: round(total, 4) for name, total in totals.items() if total}
