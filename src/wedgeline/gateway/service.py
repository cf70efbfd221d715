"""What the leading gateway does for every protocol: it owns the buffer, and a pool of threads saves each series.

A subclass reads the detector, and has a tracker that assigns the images to series.
"""

import abc
import contextlib
import logging
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Generic, Protocol, TypeVar

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import UnavailableError
from wedgeline.gateway.abandoned import AbandonedRunFinisher
from wedgeline.gateway.attachments import AttachmentReader
from wedgeline.gateway.backlog_keeper import BacklogKeeper
from wedgeline.gateway.buffer import ImageBuffer
from wedgeline.gateway.clock import RunningClock
from wedgeline.gateway.earlier_runs import RunIndex, get_series_key
from wedgeline.gateway.grant_keeper import GrantKeeper
from wedgeline.gateway.hand_over import NextRunSlot
from wedgeline.gateway.ledger import select_series_ids
from wedgeline.gateway.messages import MessageRejected
from wedgeline.gateway.series import DetectorSeries
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.writer import SeriesWriter
from wedgeline.gateway.writer_pool import WriterPool
from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.sender.streams import load_kernels

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.025
REPORT_INTERVAL = 1.0  # A warning that repeats is logged at most this often.
STALL_REPORT_INTERVAL = 2.0
# A stop waits this long for the runs of series that are saved on the receivers. The registry can create them by itself.
BINDING_TIMEOUT = 5.0
BACKLOG_TIMEOUT = 1.0
# This many writers can be active, and one for each connection. A series is open for a second after its end.
SPARE_WRITER_THREAD_COUNT = 23


class Tracker(Protocol):
    endpoints: list[str]
    series_count: int  # The service decrements it when a series is saved.
    received_frame_count: int
    received_bytes: int
    orphan_frame_count: int
    refused_frame_count: int

    def list_open_series(self) -> list[DetectorSeries]: ...
    def has_passed_earlier_series(self) -> bool: ...
    def close_all(self) -> None: ...


_Tracker = TypeVar("_Tracker", bound=Tracker)


class GatewayService(abc.ABC, Generic[_Tracker]):
    """`serve` runs in one thread. Any thread may call the other methods, and a signal handler `stop` or `abort`."""

    _tracker: _Tracker  # The constructor of the subclass sets it.

    def __init__(self, client: Client, settings: GatewaySettings) -> None:
        self._index, self._settings = RunIndex(client, settings), settings
        self._lock = threading.RLock()  # The lock protects the tracker, the writer pool, the slot and the clock.
        self._next_run_slot = slot = NextRunSlot(can_probe=settings.is_controlled)
        self._buffer = ImageBuffer(settings.buffer_bytes, self._shed_sender_frames)
        self._attachment_reader = AttachmentReader(settings.attachment_paths)
        load_kernels()  # Otherwise the first series would wait for their compilation.
        self._pool = WriterPool(len(settings.endpoints) + SPARE_WRITER_THREAD_COUNT)
        self.backlog_keeper = BacklogKeeper(
            self._index,
            settings,
            slot.earlier_settings,
            slot.get_unclaimed_name,
            self._list_unsaved_series,
            self._lock,
        )
        self._finisher = AbandonedRunFinisher(
            client, settings, self._index.grants, self._is_run_in_use, self._has_passed_earlier_series
        )
        # These counts cover the writers that have ended.
        self._saved_frame_count = self._oversized_run_count = self._ambiguous_run_count = 0
        self._rejected_message_count = self._reported_rejection_count = self._reported_drop_count = 0
        self._lost_message_count = 0
        self._last_rejection: dict[str, object] = {}
        self._next_report_time = self._next_stall_report_time = 0.0
        self._progress: dict[SeriesWriter, int] = {}
        self._advance_clock = RunningClock().advance
        self._is_aborted = False
        self._is_stopping = False

    @property
    def settings(self) -> GatewaySettings:
        return self._settings

    @property
    def is_stopping(self) -> bool:
        return self._is_stopping

    def get_client(self) -> Client:
        return self._index.client

    @contextlib.contextmanager
    def lock_next_run(self) -> Iterator[tuple[NextRunSlot, float]]:
        """Yield the slot and the present time. The block must not wait, because no message is handled during it."""
        with self._lock:
            yield self._next_run_slot, self._advance_clock()

    def serve(self) -> None:
        """Return after `stop`, when everything is saved. Raise `UnavailableError` after `shutdown_timeout`."""
        logger.info("the gateway started", extra={"event": "started", "endpoints": list(self._settings.endpoints)})
        self.backlog_keeper.start()
        GrantKeeper(self._index).start()
        self._finisher.start()
        self._start_sources()
        try:
            while not self._is_stopping:
                time.sleep(POLL_INTERVAL)
                self._handle_tick()
                self._check_sources()
        finally:
            deadline = time.monotonic() + self._settings.shutdown_timeout
            self._is_stopping = True
            self._finisher.is_stopping.set()
            try:
                self._drain_sources(deadline)
                with self._lock:
                    self._tracker.close_all()
                    self._next_run_slot.withdraw_settings(None, "the gateway was stopped before their series")
                self._wait_for_writers(deadline)
            finally:
                self._close_links()
                self.backlog_keeper.wait_for_record(BACKLOG_TIMEOUT, is_final=True)
                self._index.close()

    def stop(self) -> None:
        self._is_stopping = True

    def abort(self) -> None:
        """Stop as if `shutdown_timeout` had expired."""
        self._is_aborted = self._is_stopping = True

    @abc.abstractmethod
    def accept_link(self, link_socket: socket.socket) -> None:
        """Serve the process at the other end of an authenticated connection."""

    def list_unsubscribed_endpoints(self) -> list[str]:
        """Return the endpoints that would drop a series now. Unlike PUB, a PUSH socket waits for its peer."""
        return []

    def get_metrics(self) -> dict[str, float]:
        tracker, writers = self._tracker, self._pool.list_writers()
        dropped_count = self._buffer.dropped_frame_count + tracker.refused_frame_count + self._lost_message_count
        metrics = {
            "received_frames_total": tracker.received_frame_count,
            "received_bytes_total": tracker.received_bytes,
            "saved_frames_total": self._saved_frame_count + sum(len(writer.saved_ids) for writer in writers),
            "dropped_frames_total": dropped_count,
            "orphan_frames_total": tracker.orphan_frame_count,
            "rejected_messages_total": self._rejected_message_count,
            "oversized_runs_total": self._oversized_run_count + sum(writer.is_too_large for writer in writers),
            "ambiguous_runs_total": self._ambiguous_run_count + sum(writer.flagged_run_count for writer in writers),
            "buffered_bytes": self._buffer.used_bytes,
            "buffer_capacity_bytes": self._buffer.capacity,
            "granted_frame_sets": self._index.grants.spare_count,
            "active_series": tracker.series_count,
            "connected_endpoints": self._count_connected_endpoints(),
        }
        return {f"gateway_{name}": value for name, value in metrics.items()}

    @abc.abstractmethod
    def _start_sources(self) -> None: ...

    @abc.abstractmethod
    def _check_sources(self) -> None:
        """Raise an exception if the gateway can no longer read one of its endpoints."""

    @abc.abstractmethod
    def _count_connected_endpoints(self) -> int: ...

    @abc.abstractmethod
    def _expire_timers(self, now: float) -> None:
        """The caller holds the lock."""

    @abc.abstractmethod
    def _probe_queues(self, number: int) -> bool:
        """Continue the probe `number`, and return whether it has shown that no series is in transit."""

    @abc.abstractmethod
    def _drain_sources(self, deadline: float) -> None:
        """Stop reading, and return once the tracker has every image that was received, or at `deadline`."""

    @abc.abstractmethod
    def _close_links(self) -> None: ...

    def _handle_tick(self) -> None:
        with self._lock:
            self._expire_timers(now := self._advance_clock())
            if (number := self._next_run_slot.get_pending_probe_number()) and self._probe_queues(number):
                self._next_run_slot.confirm_probe(number, now)
            self._remove_ended_writers()
            self._wake_writers()
        self._report_problems(time.monotonic())

    def _record_rejection(self, endpoint: str, rejection: MessageRejected) -> None:
        self._last_rejection = {"endpoint": endpoint, "error": rejection.error, "size": rejection.size}
        self._rejected_message_count += 1
        self._lost_message_count += rejection.is_lost

    def _shed_sender_frames(self, byte_count: int) -> bool:
        return any(writer.shed_frames(byte_count) for writer in self._pool.running)

    def _has_passed_earlier_series(self) -> bool:
        with self._lock:
            return self._tracker.has_passed_earlier_series()

    def _is_run_in_use(self, run: Run) -> bool:
        key = get_series_key(run)
        with self._lock:
            if any(series.key == key and not series.is_ready for series in self._tracker.list_open_series()):
                return True
            writers = self._pool.list_writers()
        # The finish of `run` names the run of a JUNGFRAU's acquisition that continues it, which has another key.
        fingerprint = str(run.metadata.get("start_fingerprint"))
        writers = [each for each in writers if each.series.key == key or each.series.start_fingerprint == fingerprint]
        return any(writer.may_write_run(run) for writer in writers)

    def _tick_while(self, condition: Callable[[], object], deadline: float) -> None:
        while condition() and time.monotonic() < deadline and not self._is_aborted:
            time.sleep(POLL_INTERVAL)
            self._handle_tick()

    def _start_writer(self, series: DetectorSeries) -> None:
        if not (series.is_side or series.is_fragment):
            if series.port_indexes:
                self._index.ledger.record_acquisition(series)
            series.hand_over = self._next_run_slot.take_settings(series, self._tracker.list_open_series)
        predecessors = [writer for writer in self._pool.list_writers() if writer.series.key == series.key]
        attachments = series.attachment_reads or self._attachment_reader.start_read()
        endpoints = list(self._tracker.endpoints)
        self._pool.add_writer(
            SeriesWriter(self._index, self._settings, self._buffer, series, attachments, predecessors, endpoints)
        )

    def _list_unsaved_series(self) -> list[DetectorSeries]:
        """Return the series that would leave no record if the gateway ended now. The caller holds the lock."""
        candidates = [writer.series for writer in self._pool.list_writers() if writer.lacks_run]
        candidates += [
            each for each in self._tracker.list_open_series() if not (each.is_ready or each.start_fingerprint)
        ]
        series_ids = select_series_ids(each.key.series_id for each in candidates)
        new_ids = self._index.ledger.missing_series.select_new_ids(series_ids)
        return [each for each in candidates if each.start_fingerprint is not None or each.key.series_id in new_ids]

    def _wake_writers(self) -> None:
        for writer in self._pool.running:
            writer.wake_if_needed()

    def _remove_ended_writers(self) -> None:
        for writer in self._pool.collect_saved_writers():
            self._saved_frame_count += len(writer.saved_ids)
            self._oversized_run_count += writer.is_too_large
            self._ambiguous_run_count += writer.flagged_run_count
            self._tracker.series_count -= 1
        self._pool.start_writers()

    def _report_problems(self, now: float) -> None:
        if now < self._next_report_time:
            return
        if count := self._rejected_message_count - self._reported_rejection_count:
            self._reported_rejection_count += count
            self._next_report_time = now + REPORT_INTERVAL
            fields = {"event": "rejected_message", "message_count": count, **self._last_rejection}
            logger.error("messages were malformed or exceeded a limit, and are not in their runs", extra=fields)
        if count := self._buffer.dropped_frame_count - self._reported_drop_count:
            self._reported_drop_count += count
            self._next_report_time = now + REPORT_INTERVAL
            fields = {"event": "overflow", "frame_count": count, "buffered_bytes": self._buffer.used_bytes}
            logger.error("the buffer is full, or a reader ended: images are gaps in their runs", extra=fields)
        if now >= self._next_stall_report_time:
            self._next_stall_report_time = now + STALL_REPORT_INTERVAL
            self._report_stalled_writers()

    def _report_stalled_writers(self) -> None:
        """Log each distinct problem of the writers that had work at the last call and have saved nothing since."""
        progress = {writer: len(writer.saved_ids) for writer in list(self._pool.running) if writer.is_waiting()}
        stalled = {w.describe_problem(): w for w, count in progress.items() if self._progress.get(w) == count}
        self._progress = progress
        for problem, writer in stalled.items():
            fields = {"event": "stalled", "problem": problem, "buffered_bytes": self._buffer.used_bytes}
            logger.warning("the series is buffered and not yet saved", extra=fields | writer.get_log_fields())

    def _list_unsaved_writers(self) -> list[SeriesWriter]:
        """An end message that follows the declared count of its series has nothing to save."""
        return [
            writer
            for writer in self._pool.list_writers()
            if not writer.awaits_only_registry
            and not (writer.series.has_only_end and writer.series.follows_declaration)
        ]

    def _wait_for_writers(self, deadline: float) -> None:
        self._handle_tick()
        self._tick_while(self._pool.list_writers, min(deadline, time.monotonic() + BINDING_TIMEOUT))
        self._tick_while(self._list_unsaved_writers, deadline)
        self._next_report_time = 0
        self._report_problems(time.monotonic())
        unsaved_count = 0
        for writer in (writers := self._list_unsaved_writers()):
            unsaved_ids = writer.series.received_ids - writer.saved_ids
            unsaved_count += len(unsaved_ids)
            fields = {"event": "unsaved", "image_ids": format_ranges(iter_ranges(unsaved_ids), 1000)}
            logger.error("the series is not completely saved", extra=fields | writer.get_log_fields())
        if writers:
            raise UnavailableError(
                f"{unsaved_count} frames of {len(writers)} series were not saved within the shutdown timeout: "
                f"{writers[0].describe_problem()}; close their runs with `wedgeline run finish`"
            )
        logger.info("the gateway stopped", extra={"event": "stopped", **self.get_metrics()})
