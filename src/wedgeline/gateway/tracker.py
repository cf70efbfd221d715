"""Assigns messages to series and decides when a series is finished. No I/O: the caller supplies the time.

Rules:
- The two ids of a message select its series. Dates and the turns of the connections play no part. A message without an
  open series opens one, which waits for a start message. The writer of the series finds out whether it resumes a run.
- A second start message that is no copy from another endpoint proves that the ids repeat, and so does an image id with
  other bytes, or a start message after the end message on the only connection. The connection then moves to the next
  series with those ids. That separates the series exactly only if they are *ordered*. Writers flag the others.
- The frame count is declared when the armed images have arrived, or when no connection is a *carrier* any more. A
  connection is a carrier until it delivers the end message or a later series. One whose reader is *absent* stays a
  carrier, unless another connection serves its endpoint, because the detector may keep that endpoint's images.
- A series with a start message is later than another if that message has followed the other on one connection, or if
  any of its messages has done so by more than `reorder_timeout`.
- Only `silence_timeout` gives an undeclared finish, which releases the short last wedge. The series then stays open,
  for further images and for its declaration. Neither an end message on some connections nor a stop of the gateway
  finishes a series of which an image can still arrive.
- A connection delivers its messages in the detector's order, to within `reorder_timeout`, but can lag any time behind
  another. So every finish waits for `reorder_timeout` of silence, and an image is *skipped* only once each carrier has
  been past its id for that long.
- A connection is *interrupted* when it ends, its reader ends, or one of its messages is rejected. Unless it then
  delivers an image or the start message of a series, the last images of that series may be lost. That does not
  concern a series that is known to follow a message which the connection has delivered since.
- A reader that is *drained* on a working link loses only what is in transit at that time. If the end message arrives
  long before or after that, nothing suggests that the series has lost its last images, and nothing proves the opposite.
  So its count stays undeclared, and the rest of the armed count is no gap.

A connection is an index into `SeriesTracker.endpoints`. The detector deals its messages out to the connections of one
endpoint, so only one of them gets the start message, and one the end message. See journal/decisions/series-by-ids.md.
"""

import itertools
from collections import deque
from collections.abc import Callable, Iterable

from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, create_image_queue, list_prefix_checksums
from wedgeline.gateway.series import (
    SILENCE_REASON_PREFIX,
    DetectorSeries,
    Finish,
    FrameCount,
    Interruption,
    SeriesStart,
)
from wedgeline.gateway.settings import MAX_ENDPOINT_COUNT, GatewaySettings
from wedgeline.gateway.source import OUTAGE_DETECTION_SECONDS
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_OBJECT_SIZE
from wedgeline.units import format_duration

UNKNOWN_CONNECTION = -1  # This carrier represents the readers of the previous leader, until those are known.
MAX_OPEN_SERIES_COUNT = 512
MAX_UNDECLARED_SERIES_COUNT = 32  # The runs of older series stay undeclared, and still accept images.
MAX_UNSAVED_SERIES_COUNT = 16_384  # The limit covers an outage of 54 minutes at five series a second.
LAGGING_START_TIMEOUT = 30.0  # Images stay unsaved while another connection may hold their start message.
MAX_START_WAIT_OCCUPANCY = 0.75  # The rest of the buffer is for the images that arrive while the run is created.
END_REASON = "the detector sent the end message"
ARMED_REASON = "the armed number of images arrived"
NEW_START_REASON = "another series started before the end message"
STOP_REASON = f"{END_REASON}, and the gateway was stopped before every connection was past the series"
DRAIN_REASON = f"{END_REASON}, and a joined host was stopped before its connections were past the series"
TRUNCATION_REASON = "a connection was interrupted, so the last images were either lost or never taken"


class SeriesTracker:
    """Calls `on_ready` once for each series. The `add_*` methods raise `ProtocolError` for a message that is lost."""

    def __init__(
        self, settings: GatewaySettings, buffer: ImageBuffer, on_ready: Callable[[DetectorSeries], None]
    ) -> None:
        self._settings, self._buffer, self._on_ready = settings, buffer, on_ready
        self.endpoints = list(settings.endpoints)
        # This maps each connection without a reader to the time at which its last reader ended.
        self._vacancy_times: dict[int, float] = {}
        self.are_endpoints_known = not settings.is_listening  # See `add_absent_endpoints`.
        self._interruptions: dict[int, Interruption] = {}  # This maps each connection to its latest interruption.
        self._has_shared_series = False  # Every connection has delivered one series, so later ones began after that.
        # These connections have delivered a series whose start message has arrived.
        self._started_connections: set[int] = set()
        self._open: dict[SeriesKey, list[DetectorSeries]] = {}  # Each list has the oldest series first.
        self._declared_keys: deque[SeriesKey] = deque(maxlen=MAX_UNDECLARED_SERIES_COUNT)
        self._series_numbers = itertools.count()
        self.series_count = 0  # The caller decrements it when a series is saved.
        self.received_frame_count = self.received_bytes = self.orphan_frame_count = 0
        self.refused_frame_count = 0  # This counts the images for which no series could be opened.

    def open_connection(self, endpoint: str) -> int:
        """Return the connection of a new reader, which takes that of a predecessor to continue its series."""
        if len(self.endpoints) - len(self._vacancy_times) >= MAX_ENDPOINT_COUNT:
            raise ProtocolError(f"the gateway has {MAX_ENDPOINT_COUNT} connections, which is the limit")
        if connections := [index for index in self._vacancy_times if self.endpoints[index] == endpoint]:
            del self._vacancy_times[connection := min(connections)]
            if len(connections) == self.endpoints.count(endpoint):  # The detector may have dropped images meanwhile.
                self.record_interruption(connection)
        else:
            connection = len(self.endpoints)
            self.endpoints.append(endpoint)
        for series in self.list_open_series():
            series.is_ordered = False
            series.joined_endpoints |= {endpoint}.difference(self._settings.endpoints)
        return connection

    def add_absent_endpoints(self, endpoints: Iterable[str], now: float) -> None:
        """Await a reader for each of `endpoints`, which other hosts have read for the previous leader."""
        self.are_endpoints_known = True
        for endpoint in sorted(set(endpoints).difference(self.endpoints)):
            self._vacancy_times[len(self.endpoints)] = now
            self.endpoints.append(endpoint)
            for series in self.list_open_series():
                series.is_ordered = False

    def has_passed_earlier_series(self) -> bool:
        """Return whether every connection has delivered a series that began after this gateway had started."""
        return not self._list_remaining_connections(self._started_connections)

    def close_connection(self, connection: int, now: float) -> None:
        self._vacancy_times[connection] = now

    def record_interruption(self, connection: int, drain_time: float | None = None) -> None:
        """Call when messages that follow the latest one of `connection` may have been lost.

        `drain_time` is ignored if the connection has delivered nothing since an interruption of another kind.
        """
        previous = self._interruptions.get(connection)
        if previous and previous.drain_time is None and connection not in previous.passed_connections:
            drain_time = None
        self._interruptions[connection] = Interruption(drain_time)
        for series in self.list_open_series():
            if connection in self._list_carriers(series):
                series.interrupted_connections.add(connection)
                series.broken_connections.add(connection)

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
        self._record_earlier_series(series, now, start_connection=connection)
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

    def add_images(
        self, connection: int, key: SeriesKey, batch: ImageBatch, now: float, series_date: str | None = None
    ) -> None:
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
                    self._store_images(connection, series, batch, image_ids, checksums, series_date)
                    return
                image = slice(stored_count, stored_count := stored_count + 1)
                image_batch = ImageBatch(batch.numbers[image], batch.payloads[image])
                self._store_images(
                    connection, series, image_batch, image_batch.number_set, checksums[image], series_date
                )
        except ProtocolError:
            self.refused_frame_count += len(batch.numbers) - stored_count
            raise

    def add_end(self, connection: int, key: SeriesKey, now: float) -> None:
        series = self._select_series(connection, key, now, lambda _: True)
        series.ended_connections.add(connection)
        series.end_time = now

    def expire_timers(self, now: float) -> None:
        for series in self.list_open_series():
            carriers = self._list_carriers(series)
            if not series.is_ready and self._is_start_wait_over(series, carriers, now):
                self._mark_ready(series)
            awaited_id = self._find_awaited_id(series, carriers, now)
            series.skip_limit = min(series.skip_limit, awaited_id)
            if now - series.skip_limit_time >= self._settings.reorder_timeout:
                # The minimum over an interval counts, so that one image with a wrong, high id skips no others.
                _skip_missing_ids(series, series.skip_limit)
                series.skip_limit, series.skip_limit_time = awaited_id, now
            silent_seconds = now - series.last_message_time
            if silent_seconds < self._settings.reorder_timeout or not series.is_ready:
                continue
            if finish := self._find_declaration(series):
                self._close_series(series, finish)
            elif series.finish is None:
                series.finish = self._find_undeclared_finish(series, silent_seconds)
                if series.finish:
                    _skip_missing_ids(series, awaited_id)
        for series in self._list_undeclared_series()[:-MAX_UNDECLARED_SERIES_COUNT]:
            self._close_series(series, series.finish)

    def close_all(self) -> None:
        """Call when every connection has ended. A series that an endpoint can continue is left to the next gateway."""
        for series in self.list_open_series():
            finish = self._find_declaration(series) or series.finish
            passed_endpoints = {
                self.endpoints[index] for index in series.ended_connections | series.departed_connections
            }
            is_over = self.are_endpoints_known and passed_endpoints.issuperset(self.endpoints)
            if finish is None and series.ended_connections and is_over:
                # The detector has discarded what it had queued for the other connections of those endpoints.
                finish = Finish(FrameCount.UNDECLARED, STOP_REASON)
            self._close_series(series, finish)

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
            series = self._create_series(connection, key, now)
        series.last_message_time = now
        if connection not in series.connections:
            series.connections[connection] = now
            self._has_shared_series |= not self._list_remaining_connections(set(series.connections))
            if series.start_fingerprint is not None:
                self._record_earlier_series(series, now)
        self._record_passed_interruptions(connection, series)
        return series

    def _record_passed_interruptions(self, connection: int, series: DetectorSeries) -> None:
        for interrupted_connection, interruption in self._interruptions.items():
            if connection == interrupted_connection or connection in interruption.passed_connections:
                series.earlier_interruptions.add(interruption)
            if interruption in series.earlier_interruptions:
                interruption.passed_connections.update(series.connections)

    def _record_earlier_series(self, series: DetectorSeries, now: float, start_connection: int | None = None) -> None:
        """Record which series precede `series`, which has a start message, and that its connections are past them."""
        self._started_connections.update(series.connections)
        open_series = self.list_open_series()
        for other in open_series:
            is_earlier = start_connection in other.connections or any(
                arrival_time - other.connections.get(connection, arrival_time) > self._settings.reorder_timeout
                for connection, arrival_time in series.connections.items()
            )
            if is_earlier and series.number not in {other.number, *other.earlier_numbers}:
                series.earlier_numbers |= {other.number, *other.earlier_numbers}
        series.earlier_numbers &= {other.number for other in open_series}
        for other in open_series:
            for connection in series.connections if other.number in series.earlier_numbers else ():
                _record_departure(other, connection, now)

    def _is_awaited(self, connection: int, now: float) -> bool:
        """Return whether `connection` has a reader, or has had one within `silence_timeout`."""
        return now - self._vacancy_times.get(connection, now) < self._settings.silence_timeout

    def _list_joined_endpoints(self, now: float) -> frozenset[str]:
        endpoints = (endpoint for index, endpoint in enumerate(self.endpoints) if self._is_awaited(index, now))
        return frozenset(endpoints).difference(self._settings.endpoints)

    def _list_carriers(self, series: DetectorSeries) -> set[int]:
        return self._list_remaining_connections(series.ended_connections | series.departed_connections)

    def _list_remaining_connections(self, passed_connections: set[int]) -> set[int]:
        """Return the connections that can still deliver a message from before a point that the others have passed."""
        connections = set(range(len(self.endpoints))).difference(self._vacancy_times)
        served_endpoints = {self.endpoints[index] for index in connections | passed_connections}
        connections.update(index for index in self._vacancy_times if self.endpoints[index] not in served_endpoints)
        if not self.are_endpoints_known:
            connections.add(UNKNOWN_CONNECTION)
        return connections - passed_connections

    def _find_awaited_id(self, series: DetectorSeries, carriers: set[int], now: float) -> int:
        """Return the lowest id that a carrier may deliver. An absent reader delays gaps only for `silence_timeout`."""
        next_ids = [series.next_ids.get(connection, 0) for connection in carriers if self._is_awaited(connection, now)]
        return min([series.extent, *next_ids])

    def _is_start_wait_over(self, series: DetectorSeries, carriers: set[int], now: float) -> bool:
        """A carrier without a message of `series` may hold its start message, and is awaited while the images fit."""
        may_hold_start = carriers.difference(series.connections, self._vacancy_times, [UNKNOWN_CONNECTION])
        timeout = self._settings.reorder_timeout + (LAGGING_START_TIMEOUT if may_hold_start else 0.0)
        is_large = series.received_bytes > self._buffer.capacity // 4
        fills_buffer = is_large and self._buffer.get_occupancy() > MAX_START_WAIT_OCCUPANCY
        return fills_buffer or now - series.first_message_time >= timeout

    def _find_declaration(self, series: DetectorSeries) -> Finish | None:
        """Return the last finish of `series`, which normally declares its count, or None if an image may arrive."""
        if series.has_armed_images:
            return Finish(FrameCount.RECEIVED, END_REASON if series.ended_connections else ARMED_REASON)
        if self._list_carriers(series):
            return None
        if not series.ended_connections:
            return Finish(FrameCount.ARMED, NEW_START_REASON)
        # Without a start message, the series may have begun under an earlier gateway, whose connections have ended.
        # Those include readers that joined that gateway after the run was created, of which there is no record.
        has_unheard_connection = self._settings.is_listening or len(series.next_ids) < len(self.endpoints)
        may_follow_restart = series.start_fingerprint is None and has_unheard_connection
        # The start message of a lagging endpoint does not show that the other endpoints began under this gateway.
        may_follow_restart |= series.may_precede_gateway and any(
            endpoint not in series.started_endpoints and connection not in series.next_ids
            for connection, endpoint in enumerate(self.endpoints)
        )
        if (series.interrupted_connections or may_follow_restart) and series.extent != series.armed_count:
            if may_follow_restart or any(self._is_loss_likely(series, each) for each in series.interrupted_connections):
                return Finish(FrameCount.ARMED, f"{END_REASON}; {TRUNCATION_REASON}")
            return Finish(FrameCount.UNDECLARED, DRAIN_REASON)
        return Finish(FrameCount.RECEIVED, END_REASON)

    def _is_loss_likely(self, series: DetectorSeries, connection: int) -> bool:
        """Return whether the interruption of `connection` was a fault, or a drain at about the end of `series`."""
        drain_time = self._interruptions[connection].drain_time
        return drain_time is None or abs(series.end_time - drain_time) <= OUTAGE_DETECTION_SECONDS

    def _find_undeclared_finish(self, series: DetectorSeries, silent_seconds: float) -> Finish | None:
        # An armed detector can wait any time for its first trigger.
        has_begun = series.received_ids or series.ended_connections or series.departed_connections
        if has_begun and silent_seconds >= (timeout := self._settings.silence_timeout):
            reason = f"{SILENCE_REASON_PREFIX} arrived for {format_duration(timeout)}"
            return Finish(FrameCount.UNDECLARED, f"{END_REASON}; {reason}" if series.ended_connections else reason)
        return None

    def _list_undeclared_series(self) -> list[DetectorSeries]:
        return [series for series in self.list_open_series() if series.finish]

    def _store_images(
        self,
        connection: int,
        series: DetectorSeries,
        batch: ImageBatch,
        image_ids: BitMap,
        checksums: list[int],
        series_date: str | None,
    ) -> None:
        is_past_end = connection in series.ended_connections or connection in series.departed_connections
        is_late = is_past_end and not image_ids.issubset(series.received_ids)  # A duplicate adds nothing to the run.
        if series.start_fingerprint is None or is_late or connection in series.interrupted_connections:
            series.is_ordered = False
        if is_late or (connection in series.broken_connections and not image_ids.issubset(series.received_ids)):
            series.has_images_after_break = True
        series.interrupted_connections.discard(connection)
        if series_date is not None:
            series.dates.add_date(series_date, image_ids)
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

    def _create_series(self, connection: int, key: SeriesKey, now: float) -> DetectorSeries:
        if self.series_count >= MAX_UNSAVED_SERIES_COUNT:
            raise ProtocolError(f"{MAX_UNSAVED_SERIES_COUNT} series are not saved yet, which is the limit")
        is_repeat = key in self._open
        for other in self._open.get(key, ()):
            other.are_ids_repeated = True
            self._mark_ready(other)  # The runs with one key are then created in the order of their series.
        if len(open_series := self.list_open_series()) >= MAX_OPEN_SERIES_COUNT:
            oldest = min(open_series, key=lambda series: series.last_message_time)
            reason = f"{MAX_OPEN_SERIES_COUNT} series were open, which is the limit"
            declaration = self._find_declaration(oldest)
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
            joined_endpoints=self._list_joined_endpoints(now),
            may_precede_gateway=not self._has_shared_series,
            follows_declaration=key in self._declared_keys,
            lacks_earlier_endpoints=not self.are_endpoints_known,
        )
        # The connection that opens the series can lag behind one that has already lost its share of the images.
        series.interrupted_connections = {
            index
            for index, interruption in self._interruptions.items()
            if connection not in interruption.passed_connections
            and now - self._vacancy_times.get(index, now) < LAGGING_START_TIMEOUT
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
        if finish and finish.frame_count is not FrameCount.UNDECLARED:
            self._declared_keys.append(series.key)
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
