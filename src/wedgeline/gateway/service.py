"""The gateway. One thread reads every endpoint and never waits for the cluster; a pool of threads saves the series."""

import logging
import re
import time

from wedgeline.client.client import Client
from wedgeline.errors import ProtocolError, UnavailableError
from wedgeline.formats.stream_v2 import ImageMessage, SeriesKey, StartMessage, parse_message
from wedgeline.gateway.abandoned import AbandonedRunFinisher
from wedgeline.gateway.attachments import AttachmentReader
from wedgeline.gateway.buffer import BufferBudget
from wedgeline.gateway.layout import ImageLayout, create_layout
from wedgeline.gateway.series import DetectorSeries, SeriesTracker
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.source import Source, SourceGroup
from wedgeline.gateway.writer import SeriesWriter
from wedgeline.gateway.writer_pool import WriterPool
from wedgeline.protocol.records import Payload, format_ranges, iter_ranges

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.05
REPORT_INTERVAL = 1.0  # A warning that repeats is logged at most this often.
STALL_REPORT_INTERVAL = 2.0
DRAIN_TIMEOUT = 1.0  # After `stop`, how long the gateway still reads messages that keep arriving.
BATCH_MESSAGE_COUNT = 256
BATCH_BYTES = 8 << 20
SPARE_WRITER_THREAD_COUNT = 23  # In addition to one for each endpoint. A series is open for a second after its end.
LEGACY_MESSAGE = re.compile(rb'\s*\{.{0,4096}?"htype"', re.DOTALL)
LEGACY_FORMAT_ERROR = "the detector sends the legacy stream format (Stream V1); set its stream `format` to `cbor`"


class Gateway:
    """`serve` runs in one thread. `stop` and `get_metrics` may be called from any thread or a signal handler."""

    def __init__(self, client: Client, settings: GatewaySettings) -> None:
        self._client, self._settings = client, settings
        self._budget = BufferBudget(settings.buffer_bytes, len(settings.endpoints))
        self._tracker = SeriesTracker(settings, self._budget, self._start_writer)
        self._attachment_reader = AttachmentReader(settings.attachment_paths)
        self._sources = SourceGroup(list(settings.endpoints), self._budget.queue_length)
        self._layouts: dict[str, ImageLayout | None] = {}  # By endpoint, as is the next.
        self._layout_keys: dict[str, SeriesKey] = {}
        self._legacy_endpoints: set[str] = set()
        self._pool = WriterPool(len(settings.endpoints) + SPARE_WRITER_THREAD_COUNT)
        self._finisher = AbandonedRunFinisher(
            client, settings, lambda: [writer.series.key for writer in self._pool.list_writers()]
        )
        self._saved_frame_count = self._oversized_run_count = 0  # Of writers that have ended.
        self._rejected_message_count = self._reported_rejection_count = self._reported_drop_count = 0
        self._last_rejection: dict[str, object] = {}
        self._next_report_time = self._next_stall_report_time = 0.0
        self._progress: dict[SeriesWriter, int] = {}
        self._stop_time: float | None = None

    def serve(self) -> None:
        """Return after `stop`, when everything is saved. Raise `UnavailableError` after `shutdown_timeout`."""
        logger.info("the gateway started", extra={"event": "started", "endpoints": list(self._settings.endpoints)})
        self._finisher.start()
        try:
            self._receive_until_stopped()
        finally:
            self._finisher.is_stopping.set()
            self._sources.close()
            self._tracker.close_all()
            self._wait_for_writers()

    def stop(self) -> None:
        self._stop_time = self._stop_time or time.monotonic()

    def get_metrics(self) -> dict[str, float]:
        tracker, writers = self._tracker, self._pool.list_writers()
        metrics = {
            "received_frames_total": tracker.received_frame_count,
            "received_bytes_total": tracker.received_bytes,
            "saved_frames_total": self._saved_frame_count + sum(len(writer.saved_ids) for writer in writers),
            "dropped_frames_total": tracker.dropped_frame_count,
            "orphan_frames_total": tracker.orphan_frame_count,
            "rejected_messages_total": self._rejected_message_count,
            "oversized_runs_total": self._oversized_run_count + sum(writer.is_too_large for writer in writers),
            "buffered_bytes": self._budget.used_bytes,
            "buffer_capacity_bytes": self._budget.capacity,
            "active_series": tracker.series_count,
            "connected_endpoints": sum(source.is_connected for source in self._sources.sources),
        }
        return {f"gateway_{name}": value for name, value in metrics.items()}

    def _receive_until_stopped(self) -> None:
        next_timer_time = 0.0
        while True:
            stop_time = self._stop_time
            ready_sources = self._sources.wait_for_messages(POLL_INTERVAL)
            now = time.monotonic()
            for source in ready_sources:
                self._receive_batch(source, now)
            if now >= next_timer_time:
                next_timer_time = now + POLL_INTERVAL / 2
                self._tracker.expire_timers(now)
                self._remove_ended_writers()
                self._report_problems(now)
            self._wake_writers()
            if stop_time is not None and (not ready_sources or now > stop_time + DRAIN_TIMEOUT):
                return

    def _receive_batch(self, source: Source, now: float) -> None:
        endpoint, add_image = source.endpoint, self._tracker.add_image
        layout = self._layouts.get(endpoint)
        for payload in source.iter_messages(BATCH_MESSAGE_COUNT, BATCH_BYTES):
            try:
                if layout is not None and (image_id := layout.find_image_id(payload)) is not None:
                    add_image(endpoint, layout.series, image_id, payload, now)
                else:
                    self._handle_message(endpoint, payload, now)
                    layout = self._layouts.get(endpoint)
            except ProtocolError as error:
                self._rejected_message_count += 1
                self._last_rejection = {"endpoint": endpoint, "error": str(error), "size": len(payload)}

    def _handle_message(self, endpoint: str, payload: Payload, now: float) -> None:
        try:
            message = parse_message(payload)
        except ProtocolError:
            # Only some parts of a legacy message are JSON. The others hold pixels.
            if endpoint in self._legacy_endpoints or LEGACY_MESSAGE.match(payload):
                self._legacy_endpoints.add(endpoint)
                raise ProtocolError(LEGACY_FORMAT_ERROR) from None
            raise
        self._legacy_endpoints.discard(endpoint)
        if isinstance(message, ImageMessage):
            if self._layout_keys.get(endpoint) != message.series:  # Compiling costs as much as many parses.
                self._layout_keys[endpoint], self._layouts[endpoint] = message.series, create_layout(payload, message)
            self._tracker.add_image(endpoint, message.series, message.image_id, payload, now)
        elif isinstance(message, StartMessage):
            self._layout_keys.pop(endpoint, None)
            self._finisher.has_new_series.set()
            self._tracker.add_start(endpoint, message, payload, now)
        else:
            self._tracker.add_end(endpoint, message.series, now)

    def _start_writer(self, series: DetectorSeries) -> None:
        candidates = [] if series.start else self._pool.list_writers()
        predecessors = [other for other in candidates if other.series.key == series.key and other.series.close_reason]
        attachments = self._attachment_reader.start_read()
        self._pool.add_writer(
            SeriesWriter(self._client, self._settings, self._budget, series, attachments, predecessors)
        )

    def _wake_writers(self) -> None:
        for writer in self._pool.running:
            if writer.series.images or writer.series.close_reason:
                writer.notify_and_wait()

    def _remove_ended_writers(self) -> None:
        for writer in self._pool.collect_saved_writers():
            self._saved_frame_count += len(writer.saved_ids)
            self._oversized_run_count += writer.is_too_large
            self._tracker.series_count -= 1
        self._pool.start_writers()

    def _report_problems(self, now: float) -> None:
        if now < self._next_report_time:
            return
        if count := self._rejected_message_count - self._reported_rejection_count:
            self._reported_rejection_count += count
            self._next_report_time = now + REPORT_INTERVAL
            fields = {"event": "rejected_message", "message_count": count, **self._last_rejection}
            logger.error("messages were malformed or exceeded a limit, and were not stored", extra=fields)
        if count := self._tracker.dropped_frame_count - self._reported_drop_count:
            self._reported_drop_count += count
            self._next_report_time = now + REPORT_INTERVAL
            fields = {"event": "overflow", "frame_count": count, "buffered_bytes": self._budget.used_bytes}
            logger.error("the buffer is full: images were dropped, and are gaps in their runs", extra=fields)
        if now >= self._next_stall_report_time:
            self._next_stall_report_time = now + STALL_REPORT_INTERVAL
            self._report_stalled_writers()

    def _report_stalled_writers(self) -> None:
        """Log each distinct problem of the writers that had work at the last call and have saved nothing since."""
        progress = {writer: len(writer.saved_ids) for writer in self._pool.running if writer.is_waiting()}
        stalled = {w.describe_problem(): w for w, count in progress.items() if self._progress.get(w) == count}
        self._progress = progress
        for problem, writer in stalled.items():
            fields = {"event": "stalled", "problem": problem, "buffered_bytes": self._budget.used_bytes}
            logger.warning("the series is buffered and not yet saved", extra=fields | writer.get_log_fields())

    def _wait_for_writers(self) -> None:
        deadline = time.monotonic() + self._settings.shutdown_timeout
        self._wake_writers()
        self._remove_ended_writers()
        while self._pool.running and (now := time.monotonic()) < deadline:
            next(iter(self._pool.running.values())).join(POLL_INTERVAL)
            self._remove_ended_writers()
            self._report_problems(now)
        self._next_report_time = 0
        self._report_problems(time.monotonic())
        unsaved_count = 0
        for writer in (writers := self._pool.list_writers()):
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
