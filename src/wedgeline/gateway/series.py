"""Assigns messages to series and decides when a series is closed. No I/O: the caller supplies the time.

Rules:
- A message belongs to the series that its own ids name, never to whichever series is current.
- An image is never refused for its order. Without an open series it opens one, which waits `reorder_timeout` for a
  start message. Whether that series continues an earlier run is decided by its writer.
- After an end message, or a start message of another series on its endpoint, a series stays open until it has been
  silent for `reorder_timeout`.
- A series holds each image id once. A repeated id opens a separate series.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime

from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey, StartMessage
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImageQueue
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.units import format_duration

MAX_OPEN_SERIES_COUNT = 512
MAX_UNSAVED_SERIES_COUNT = 16_384  # An outage of 54 minutes at five series a second.
END_REASON = "the detector sent the end message"
NEW_START_REASON = "another series started before the end message"
STOP_REASON = "the gateway was stopped"


@dataclass(eq=False, slots=True)
class DetectorSeries:
    """Once `is_ready`, a writer thread takes from `queue` and reads the other fields. Only the tracker sets them."""

    key: SeriesKey
    first_message_time: float
    last_message_time: float
    is_independent: bool  # It continues no earlier run: it repeats ids, or its start message was dropped.
    queue: ImageQueue
    arrival_time: datetime = field(default_factory=datetime.now)
    start: StartMessage | None = None
    start_payload: Payload | None = None
    received_ids: BitMap = field(default_factory=BitMap)
    received_bytes: int = 0
    endpoints: set[str] = field(default_factory=set)
    started_endpoints: set[str] = field(default_factory=set)
    ended_endpoints: set[str] = field(default_factory=set)
    is_ready: bool = False  # It has a start message, or has stopped waiting for one.
    ending_reason: str | None = None
    close_reason: str | None = None  # Set after the last change to any other field.


class SeriesTracker:
    """Calls `on_ready` once for each series. The `add_*` methods raise `ProtocolError` for a message that is lost."""

    def __init__(
        self, settings: GatewaySettings, buffer: ImageBuffer, on_ready: Callable[[DetectorSeries], None]
    ) -> None:
        self._settings, self._buffer, self._on_ready = settings, buffer, on_ready
        self._open: dict[SeriesKey, list[DetectorSeries]] = {}
        self.series_count = 0  # The caller decrements it when a series is saved.
        self.received_frame_count = self.received_bytes = self.orphan_frame_count = 0
        self.refused_frame_count = 0  # Images for which no series could be opened.

    def list_open_series(self) -> list[DetectorSeries]:
        return [series for candidates in self._open.values() for series in candidates]

    def add_images(self, endpoint: str, key: SeriesKey, batch: ImageBatch, now: float) -> None:
        image_ids = BitMap(batch.image_ids)
        series = next((other for other in self._open.get(key, ()) if endpoint in other.endpoints), None)
        if series and len(image_ids) == len(batch.image_ids) and not series.received_ids.intersect(image_ids):
            self._store_images(series, batch, now)
            return
        refusal = None
        for image_id, payload in zip(*batch, strict=True):
            try:
                series = self._find_series(endpoint, key, image_id, now)
            except ProtocolError as error:
                refusal = str(error)
                self.refused_frame_count += 1
            else:
                self._store_images(series, ImageBatch([image_id], [payload]), now)
        if refusal:
            raise ProtocolError(refusal)

    def add_start(self, endpoint: str, start: StartMessage, payload: Payload, now: float) -> None:
        series = next(
            (other for other in self._open.get(start.series, ()) if _is_start_of_series(other, endpoint, start)), None
        )
        for other in self.list_open_series():
            if other is series or endpoint not in other.endpoints:
                continue
            if other.key == start.series:  # Its further images could not be told from those of the new series.
                self._close_series(other, other.ending_reason or NEW_START_REASON)
            elif other.ending_reason is None:
                other.ending_reason, other.last_message_time = NEW_START_REASON, now
        series = series or self._create_series(start.series, now)
        series.endpoints.add(endpoint)
        series.started_endpoints.add(endpoint)
        series.last_message_time = now
        series.ending_reason = END_REASON if len(series.ended_endpoints) >= len(series.started_endpoints) else None
        if series.is_ready:
            return
        is_stored = len(payload) <= MAX_OBJECT_SIZE and self._buffer.reserve_start(payload)
        if is_stored:
            series.start, series.start_payload = start, payload
        else:
            series.is_independent = True
        self._mark_ready(series)
        if not is_stored:
            raise ProtocolError(f"the start message of {len(payload)} bytes does not fit; raise --buffer")

    def add_end(self, endpoint: str, key: SeriesKey, now: float) -> None:
        candidates = self._open.get(key, [])
        for series in [other for other in candidates if endpoint in other.endpoints] or [
            self._find_other_series(endpoint, key, None, now)
        ]:
            series.ended_endpoints.add(endpoint)
            series.last_message_time = now
            if len(series.ended_endpoints) >= len(series.started_endpoints):
                series.ending_reason = END_REASON

    def expire_timers(self, now: float) -> None:
        settings = self._settings
        for series in self.list_open_series():
            if not series.is_ready and (
                now - series.first_message_time >= settings.reorder_timeout
                or series.received_bytes > self._buffer.capacity // 4
            ):
                self._mark_ready(series)
            silent_seconds = now - series.last_message_time
            if series.ending_reason is not None and silent_seconds >= settings.reorder_timeout:
                self._close_series(series, series.ending_reason)
            elif series.is_ready and series.received_ids and silent_seconds >= settings.silence_timeout:
                # An armed detector can wait any time for its first trigger.
                self._close_series(series, f"no message arrived for {format_duration(settings.silence_timeout)}")

    def close_all(self) -> None:
        for series in self.list_open_series():
            self._close_series(series, series.ending_reason or STOP_REASON)

    def _store_images(self, series: DetectorSeries, batch: ImageBatch, now: float) -> None:
        size = sum(map(len, batch.payloads))
        series.received_ids.update(batch.image_ids)
        series.received_bytes += size
        series.last_message_time = now
        self.received_frame_count += len(batch.image_ids)
        self.received_bytes += size
        if series.start is None and series.is_ready:
            self.orphan_frame_count += len(batch.image_ids)
        self._buffer.add_images(series.queue, batch)

    def _find_series(self, endpoint: str, key: SeriesKey, image_id: int, now: float) -> DetectorSeries:
        for series in self._open.get(key, ()):
            if endpoint in series.endpoints and image_id not in series.received_ids:
                return series
        return self._find_other_series(endpoint, key, image_id, now)

    def _find_other_series(self, endpoint: str, key: SeriesKey, image_id: int | None, now: float) -> DetectorSeries:
        """Return a series that this endpoint joins, or a new one."""
        for series in self._open.get(key, ()):
            if endpoint in series.endpoints:
                if series.is_independent and series.start is None:
                    series.ending_reason = series.ending_reason or "an image id was repeated"
            elif key.series_unique_id is not None and (image_id is None or image_id not in series.received_ids):
                break
        else:
            series = self._create_series(key, now)
        series.endpoints.add(endpoint)
        return series

    def _create_series(self, key: SeriesKey, now: float) -> DetectorSeries:
        if sum(map(len, self._open.values())) >= MAX_OPEN_SERIES_COUNT:
            raise ProtocolError(f"{MAX_OPEN_SERIES_COUNT} series are open, which is the limit")
        if self.series_count >= MAX_UNSAVED_SERIES_COUNT:
            raise ProtocolError(f"{MAX_UNSAVED_SERIES_COUNT} series are not saved yet, which is the limit")
        self.series_count += 1
        series = DetectorSeries(
            key, now, now, is_independent=key in self._open, queue=ImageQueue(self._settings.wedge_size)
        )
        self._open.setdefault(key, []).append(series)
        return series

    def _mark_ready(self, series: DetectorSeries) -> None:
        if not series.is_ready:
            series.is_ready = True
            if series.start is None:
                self.orphan_frame_count += len(series.received_ids)
            self._on_ready(series)

    def _close_series(self, series: DetectorSeries, reason: str) -> None:
        self._open[series.key].remove(series)
        if not self._open[series.key]:
            del self._open[series.key]
        self._mark_ready(series)
        series.close_reason = reason


def _is_start_of_series(series: DetectorSeries, endpoint: str, start: StartMessage) -> bool:
    """Tell whether `start` is the one that `series` waits for, or its copy from another endpoint."""
    if series.start is None:
        return not series.is_ready and endpoint not in series.ended_endpoints
    return (
        endpoint not in series.started_endpoints
        and series.start.arm_date == start.arm_date
        and series.start.detector_serial_number == start.detector_serial_number
    )
