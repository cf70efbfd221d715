"""Assigns messages to series and decides when a series is finished. No I/O: the caller supplies the time.

Rules:
- The two ids of a message select its series. Dates and the turns of the connections play no part. A message without an
  open series opens one, which waits for a start message. The writer of the series finds out whether it resumes a run.
- A second start message that is no copy from another endpoint proves that the ids repeat, and so does an image id with
  other bytes, or a start message after the end message on the only connection. The connection then moves to the next
  series with those ids. That separates the series exactly only if they are *ordered*. Writers flag the others.
- The frame count is declared when the armed images have arrived, or when no connection is a *carrier* any more. A
  connection is a carrier until it delivers the end message or a later series, or its reader ends. One series is later
  than another if its start message has followed a message of the other on one connection.
- Silence gives only an undeclared finish. The series then stays open, for further images and for its declaration.
- A connection delivers its messages in the detector's order, to within `reorder_timeout`, but can lag any time behind
  another. So every finish waits for `reorder_timeout` of silence, and an image is *skipped* only once each carrier has
  been past its id for that long.
- A connection is *interrupted* when it ends, its reader ends, or one of its messages is rejected. Unless it then
  delivers an image or the start message of a series, the last images of that series may be lost.

A connection is an index into `SeriesTracker.endpoints`. The detector deals its messages out to the connections of one
endpoint, so only one of them gets the start message, and one the end message. See journal/decisions/series-by-ids.md.
"""

import itertools
from collections.abc import Callable, Collection

from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, create_image_queue, list_prefix_checksums
from wedgeline.gateway.series import DetectorSeries, Finish, FrameCount, SeriesStart
from wedgeline.gateway.settings import MAX_ENDPOINT_COUNT, GatewaySettings
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_OBJECT_SIZE
from wedgeline.units import format_duration

MAX_OPEN_SERIES_COUNT = 512
MAX_UNDECLARED_SERIES_COUNT = 32  # The runs of older ones stay undeclared, and still accept images.
MAX_UNSAVED_SERIES_COUNT = 16_384  # An outage of 54 minutes at five series a second.
LAGGING_START_TIMEOUT = 30.0  # Images stay unsaved while another connection may hold their start message.
MAX_START_WAIT_OCCUPANCY = 0.75  # The rest of the buffer is for the images that arrive while the run is created.
END_REASON = "the detector sent the end message"
ARMED_REASON = "the armed number of images arrived"
NEW_START_REASON = "another series started before the end message"
STOP_REASON = "the gateway was stopped"
TRUNCATION_REASON = "a connection was interrupted, so the last images were either lost or never taken"


class SeriesTracker:
    """Calls `on_ready` once for each series. The `add_*` methods raise `ProtocolError` for a message that is lost."""

    def __init__(
        self, settings: GatewaySettings, buffer: ImageBuffer, on_ready: Callable[[DetectorSeries], None]
    ) -> None:
        self._settings, self._buffer, self._on_ready = settings, buffer, on_ready
        self.endpoints = list(settings.endpoints)
        self._vacancy_times: dict[int, float] = {}  # By connection: when its reader ended, if it has no successor.
        self._interrupted_connections: set[int] = set()  # At any time.
        self._open: dict[SeriesKey, list[DetectorSeries]] = {}  # Each list has the oldest series first.
        self._series_numbers = itertools.count()
        self.series_count = 0  # The caller decrements it when a series is saved.
        self.received_frame_count = self.received_bytes = self.orphan_frame_count = 0
        self.refused_frame_count = 0  # Images for which no series could be opened.

    def open_connection(self, endpoint: str) -> int:
        """Return the connection of a new reader, which takes that of a predecessor to continue its series."""
        if len(self.endpoints) - len(self._vacancy_times) >= MAX_ENDPOINT_COUNT:
            raise ProtocolError(f"the gateway has {MAX_ENDPOINT_COUNT} connections, which is the limit")
        if connections := [index for index in self._vacancy_times if self.endpoints[index] == endpoint]:
            del self._vacancy_times[connection := min(connections)]
        else:
            connection = len(self.endpoints)
            self.endpoints.append(endpoint)
        for series in self.list_open_series():
            series.is_ordered = False
        return connection

    def close_connection(self, connection: int, now: float) -> None:
        self._vacancy_times[connection] = now

    def record_interruption(self, connection: int) -> None:
        """Call when messages that follow the latest one of `connection` may have been lost."""
        self._interrupted_connections.add(connection)
        for series in self.list_open_series():
            if connection in self._list_carriers(series):
                series.interrupted_connections.add(connection)

    def list_open_series(self) -> list[DetectorSeries]:
        return [series for candidates in self._open.values() for series in candidates]

    def add_start(self, connection: int, start: SeriesStart, now: float) -> None:
        endpoint, payload = self.endpoints[connection], start.payload

        def accepts_start(series: DetectorSeries) -> bool:
            follows_end = len(self.endpoints) == 1 and connection in series.ended_connections
            is_first = endpoint not in series.started_endpoints and not follows_end
            return is_first and series.start_fingerprint in (None, start.fingerprint)

        series = self._select_series(connection, start.message.series, now, accepts_start)
        series.started_endpoints.add(endpoint)
        series.interrupted_connections.discard(connection)
        self._record_earlier_series(connection, series, now)
        if series.start_fingerprint is not None:
            return
        armed_count = start.message.number_of_images
        series.armed_count = armed_count if armed_count is not None and armed_count <= MAX_FRAME_COUNT else None
        series.start_fingerprint = start.fingerprint
        if is_stored := len(payload) <= MAX_OBJECT_SIZE and self._buffer.reserve_start(payload):
            series.start = start
        self._mark_ready(series)
        if not is_stored:
            remedy = "raise --buffer" if len(payload) <= MAX_OBJECT_SIZE else f"the limit is {MAX_OBJECT_SIZE} bytes"
            raise ProtocolError(f"the start message of {len(payload)} bytes does not fit; {remedy}")

    def add_images(self, connection: int, key: SeriesKey, batch: ImageBatch, now: float) -> None:
        image_ids, checksums, stored_count = BitMap(batch.numbers), list_prefix_checksums(batch.payloads), 0

        def accepts_next_image(series: DetectorSeries) -> bool:
            image_id = batch.numbers[stored_count]
            if image_id not in series.received_ids or series.checksums[image_id] == checksums[stored_count]:
                return True
            if connection not in series.ended_connections | series.interrupted_connections:
                series.is_ordered = False  # Nothing shows where in its images the other series began.
            return False

        try:
            while stored_count < len(batch.numbers):
                series = self._select_series(connection, key, now, accepts_next_image)
                is_new = not stored_count and len(image_ids) == len(checksums)
                if is_new and not series.received_ids.intersect(image_ids):
                    self._store_images(connection, series, batch, image_ids, checksums)
                    return
                image = slice(stored_count, stored_count := stored_count + 1)
                image_batch = ImageBatch(batch.numbers[image], batch.payloads[image])
                self._store_images(connection, series, image_batch, image_batch.number_set, checksums[image])
        except ProtocolError:
            self.refused_frame_count += len(batch.numbers) - stored_count
            raise

    def add_end(self, connection: int, key: SeriesKey, now: float) -> None:
        self._select_series(connection, key, now, lambda _: True).ended_connections.add(connection)

    def expire_timers(self, now: float, silent_connections: Collection[int] = ()) -> None:
        """`silent_connections` are those on which the detector may have messages that cannot reach the gateway."""
        for series in self.list_open_series():
            carriers = self._list_carriers(series)
            if not series.is_ready and self._is_start_wait_over(series, carriers, now):
                self._mark_ready(series)
            awaited_id = min([series.extent, *(series.next_ids.get(connection, 0) for connection in carriers)])
            series.skip_limit = min(series.skip_limit, awaited_id)
            if now - series.skip_limit_time >= self._settings.reorder_timeout:
                # The minimum over an interval counts, so that one image with a wrong, high id skips no others.
                _skip_missing_ids(series, series.skip_limit)
                series.skip_limit, series.skip_limit_time = awaited_id, now
            silent_seconds = now - series.last_message_time
            if silent_seconds < self._settings.reorder_timeout or not series.is_ready:
                continue
            if finish := _find_declaration(series, carriers, len(self.endpoints)):
                self._close_series(series, finish)
            elif series.finish is None:
                is_lagging = self._is_lagging(series, carriers, awaited_id, silent_connections)
                series.finish = self._find_undeclared_finish(series, silent_seconds, is_lagging)
                if series.finish:
                    _skip_missing_ids(series, awaited_id)
        for series in self._list_undeclared_series()[:-MAX_UNDECLARED_SERIES_COUNT]:
            self._close_series(series, series.finish)

    def close_all(self) -> None:
        for series in self.list_open_series():
            declaration = _find_declaration(series, self._list_carriers(series), len(self.endpoints))
            self._close_series(series, declaration or series.finish)

    def _select_series(
        self, connection: int, key: SeriesKey, now: float, accepts_message: Callable[[DetectorSeries], bool]
    ) -> DetectorSeries:
        """Return the series of a message of `connection`. One that does not accept it has other messages with `key`."""
        for series in (same_key_series := self._open.get(key, [])):
            if connection in series.departed_connections and series is not same_key_series[-1]:
                continue
            if accepts_message(series):
                break
            _record_departure(series, connection, now)
        else:
            series = self._create_series(key, now)
        series.last_message_time = now
        if connection not in series.connections:
            series.connections.add(connection)
            self._depart_from_earlier_series(connection, series, now)
        return series

    def _record_earlier_series(self, connection: int, series: DetectorSeries, now: float) -> None:
        """Record that the start message of `series` has followed messages of other series on `connection`."""
        open_series = self.list_open_series()
        for other in open_series:
            if connection in other.connections and series.number not in {other.number, *other.earlier_numbers}:
                series.earlier_numbers |= {other.number, *other.earlier_numbers}
        series.earlier_numbers &= {other.number for other in open_series}
        for other_connection in series.connections:
            self._depart_from_earlier_series(other_connection, series, now)

    def _depart_from_earlier_series(self, connection: int, series: DetectorSeries, now: float) -> None:
        for other in self.list_open_series() if series.earlier_numbers else ():
            if other.number in series.earlier_numbers:
                _record_departure(other, connection, now)

    def _list_carriers(self, series: DetectorSeries) -> set[int]:
        connections = set(range(len(self.endpoints))).difference(self._vacancy_times)
        return connections - series.ended_connections - series.departed_connections

    def _is_start_wait_over(self, series: DetectorSeries, carriers: set[int], now: float) -> bool:
        """A carrier without a message of `series` may hold its start message, and is awaited while the images fit."""
        timeout = self._settings.reorder_timeout + (LAGGING_START_TIMEOUT if carriers - series.connections else 0.0)
        is_large = series.received_bytes > self._buffer.capacity // 4
        fills_buffer = is_large and self._buffer.get_occupancy() > MAX_START_WAIT_OCCUPANCY
        return fills_buffer or now - series.first_message_time >= timeout

    def _is_lagging(
        self, series: DetectorSeries, carriers: set[int], awaited_id: int, silent_connections: Collection[int]
    ) -> bool:
        """Return whether a carrier is known to owe a message, or is cut off. That only delays an undeclared finish."""
        extent = series.extent
        has_awaited_gap = series.received_ids.range_cardinality(awaited_id, extent) < extent - awaited_id
        # An endpoint with images but no start message can be another address of one that has sent the end message.
        owing_connections = {
            connection
            for connection in carriers
            if self.endpoints[connection] in series.started_endpoints or connection not in series.connections
        }
        past_endpoints = {self.endpoints[other] for other in series.ended_connections | series.departed_connections}
        owes_end = any(self.endpoints[connection] not in past_endpoints for connection in owing_connections)
        return has_awaited_gap or owes_end or not carriers.isdisjoint(silent_connections)

    def _find_undeclared_finish(self, series: DetectorSeries, silent_seconds: float, is_lagging: bool) -> Finish | None:
        if series.ended_connections and not is_lagging:
            return Finish(FrameCount.UNDECLARED, END_REASON)
        # An armed detector can wait any time for its first trigger.
        has_begun = series.received_ids or series.ended_connections or series.departed_connections
        if has_begun and silent_seconds >= (timeout := self._settings.silence_timeout):
            return Finish(FrameCount.UNDECLARED, f"no message arrived for {format_duration(timeout)}")
        return None

    def _list_undeclared_series(self) -> list[DetectorSeries]:
        return [series for series in self.list_open_series() if series.finish]

    def _store_images(
        self, connection: int, series: DetectorSeries, batch: ImageBatch, image_ids: BitMap, checksums: list[int]
    ) -> None:
        is_past_end = connection in series.ended_connections or connection in series.departed_connections
        if series.start_fingerprint is None or is_past_end or connection in series.interrupted_connections:
            series.is_ordered = False
        series.interrupted_connections.discard(connection)
        series.finish = None
        series.next_ids[connection] = batch.numbers[-1] + 1
        size = sum(map(len, batch.payloads))
        series.received_ids |= image_ids
        series.checksums.add_checksums(batch.numbers, checksums, series.received_ids.max())
        series.received_bytes += size
        self.received_frame_count += len(batch.numbers)
        self.received_bytes += size
        if series.start_fingerprint is None and series.is_ready:
            self.orphan_frame_count += len(batch.numbers)
        self._buffer.add_images(series.queue, batch)

    def _create_series(self, key: SeriesKey, now: float) -> DetectorSeries:
        if self.series_count >= MAX_UNSAVED_SERIES_COUNT:
            raise ProtocolError(f"{MAX_UNSAVED_SERIES_COUNT} series are not saved yet, which is the limit")
        is_repeat = key in self._open
        for other in self._open.get(key, ()):
            other.are_ids_repeated = True
            self._mark_ready(other)  # So the runs with one key are created in the order of their series.
        if len(open_series := self.list_open_series()) >= MAX_OPEN_SERIES_COUNT:
            oldest = min(open_series, key=lambda series: series.last_message_time)
            reason = f"{MAX_OPEN_SERIES_COUNT} series were open, which is the limit"
            declaration = _find_declaration(oldest, self._list_carriers(oldest), len(self.endpoints))
            self._close_series(oldest, declaration or oldest.finish or Finish(FrameCount.UNDECLARED, reason))
        self.series_count += 1
        series = DetectorSeries(
            next(self._series_numbers),
            key,
            create_image_queue(self._settings.wedge_size),
            first_message_time=now,
            last_message_time=now,
            follows_open_series=is_repeat,
            is_ordered=len(self.endpoints) == 1,
            are_ids_repeated=is_repeat,
        )
        # The connection that opens the series can lag behind one that has already lost its share of the images.
        series.interrupted_connections = {
            connection
            for connection in self._interrupted_connections
            if now - self._vacancy_times.get(connection, now) < LAGGING_START_TIMEOUT
        }
        self._open.setdefault(key, []).append(series)
        return series

    def _mark_ready(self, series: DetectorSeries) -> None:
        if not series.is_ready:
            series.is_ready = True
            if series.start is None:
                self.orphan_frame_count += len(series.received_ids)
            self._on_ready(series)

    def _close_series(self, series: DetectorSeries, finish: Finish | None) -> None:
        finish = finish or Finish(FrameCount.UNDECLARED, STOP_REASON)
        if finish.frame_count is not FrameCount.UNDECLARED:
            is_truncated = finish.frame_count is FrameCount.ARMED
            _skip_missing_ids(series, max(series.extent, series.armed_count or 0) if is_truncated else series.extent)
        self._open[series.key].remove(series)
        if not self._open[series.key]:
            del self._open[series.key]
        self._mark_ready(series)
        series.finish = finish
        series.is_closed = True


def _record_departure(series: DetectorSeries, connection: int, now: float) -> None:
    if connection not in series.ended_connections | series.departed_connections:
        series.last_message_time = now  # A reordered image can follow the first message of the later series.
    series.departed_connections.add(connection)


def _skip_missing_ids(series: DetectorSeries, stop_id: int) -> None:
    series.skipped_ids |= series.received_ids.flip(0, stop_id) - series.received_ids


def _find_declaration(series: DetectorSeries, carriers: set[int], connection_count: int) -> Finish | None:
    """Return the finish that declares the frame count of `series`, or None if a further image may arrive."""
    if series.has_armed_images:
        return Finish(FrameCount.RECEIVED, END_REASON if series.ended_connections else ARMED_REASON)
    if carriers:
        return None
    if not series.ended_connections:
        return Finish(FrameCount.ARMED, NEW_START_REASON)
    # Without a start message, the series may have begun under an earlier gateway, whose connections have ended.
    may_follow_restart = series.start_fingerprint is None and len(series.next_ids) < connection_count
    if (series.interrupted_connections or may_follow_restart) and series.extent != series.armed_count:
        return Finish(FrameCount.ARMED, f"{END_REASON}; {TRUNCATION_REASON}")
    return Finish(FrameCount.RECEIVED, END_REASON)
