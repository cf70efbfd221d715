"""Runs the writers of any number of series on a bounded number of threads, and so with a bounded number of senders.

A writer is *running*, *queued* for a thread, or *parked*. It is parked while it has nothing to save, or while an
earlier series with its ids is ahead of it. A running writer parks only if it is idle while others are queued.
"""

import threading
from collections import deque

from wedgeline.gateway.writer import SeriesWriter


class WriterPool:
    """`list_writers` is thread-safe. The other methods need the gateway's lock."""

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._writers: dict[SeriesWriter, None] = {}  # The oldest writer is first.
        self.running: dict[SeriesWriter, threading.Thread] = {}
        self._queued: deque[SeriesWriter] = deque()
        self._parked: list[SeriesWriter] = []

    def list_writers(self) -> list[SeriesWriter]:
        return list(self._writers)

    def add_writer(self, writer: SeriesWriter) -> None:
        self._writers[writer] = None
        self._parked.append(writer)
        self.start_writers()

    def start_writers(self) -> None:
        parked, self._parked = self._parked, []
        for writer in parked:
            (self._queued if writer.is_runnable() else self._parked).append(writer)
        while self._queued and len(self.running) < self._max_thread_count:
            writer = self._queued.popleft()
            self.running[writer] = thread = threading.Thread(
                target=writer.save_series, args=(lambda: bool(self._queued),), name="wedgeline-series", daemon=True
            )
            try:
                thread.start()
            # The process has reached a limit on threads. `collect_saved_writers` parks the writer for a retry.
            except RuntimeError as error:
                writer.error = str(error)

    def collect_saved_writers(self) -> list[SeriesWriter]:
        """Free the threads that have ended, and remove and return the writers whose series is saved."""
        saved_writers: list[SeriesWriter] = []
        for writer in [writer for writer, thread in self.running.items() if not thread.is_alive()]:
            del self.running[writer]
            if writer.is_saved:
                del self._writers[writer]
            (saved_writers if writer.is_saved else self._parked).append(writer)
        return saved_writers
