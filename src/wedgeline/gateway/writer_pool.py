"""Runs the writers of any number of series on a bounded number of threads, and so with a bounded number of senders.

A writer is *running*, *queued* for a thread, or *parked*. It is parked while it has nothing to save, or while an
earlier series with its ids is ahead of it. A running writer is *active* unless it waits for the registry.

Rules:
- A writer starts only while fewer than `max_thread_count` are active. So a wait for the registry, wherever it occurs,
  holds nothing that a new series needs.
- A writer that cannot start without the registry is *dependent*. At most `max_thread_count` of those run, active or
  not. Every other writer takes a grant, and only the registry replaces grants. So the threads that an outage blocks
  are bounded, however many series it delays.
- An idle writer parks only if the limit on active writers keeps another one queued, because it closes its sender to
  park, and cannot open another one without the registry.
"""

import threading

from wedgeline.gateway.writer import SeriesWriter
from wedgeline.rpc.registry_waits import is_waiting_for_registry


class WriterPool:
    """`list_writers` is thread-safe. The other methods need the gateway's lock."""

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._writers: dict[SeriesWriter, None] = {}  # The oldest writer is first.
        self.running: dict[SeriesWriter, threading.Thread] = {}
        self._dependent: set[SeriesWriter] = set()
        self._queued: list[SeriesWriter] = []
        self._is_thread_needed = False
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
        active_count = sum(not is_waiting_for_registry(thread) for thread in self.running.values())
        queued, self._queued = self._queued, []
        for index, writer in enumerate(queued):
            if active_count >= self._max_thread_count:
                self._queued += queued[index:]
                break
            if not writer.can_start_without_registry():
                if len(self._dependent) >= self._max_thread_count:
                    self._queued.append(writer)
                    continue
                self._dependent.add(writer)
            self._start_thread(writer)
            active_count += 1
        self._is_thread_needed = bool(self._queued) and active_count >= self._max_thread_count

    def collect_saved_writers(self) -> list[SeriesWriter]:
        """Free the threads that have ended, and remove and return the writers whose series is saved."""
        saved_writers: list[SeriesWriter] = []
        for writer in [writer for writer, thread in self.running.items() if not thread.is_alive()]:
            del self.running[writer]
            self._dependent.discard(writer)
            if writer.is_saved:
                del self._writers[writer]
            (saved_writers if writer.is_saved else self._parked).append(writer)
        return saved_writers

    def _start_thread(self, writer: SeriesWriter) -> None:
        self.running[writer] = thread = threading.Thread(
            target=writer.save_series, args=(lambda: self._is_thread_needed,), name="wedgeline-series", daemon=True
        )
        try:
            thread.start()
        # The process has reached a limit on threads. `collect_saved_writers` parks the writer for a retry.
        except RuntimeError as error:
            writer.error = str(error)
