"""Assigns messages to series and decides when a series is closed. No I/O: the caller supplies the time.

Rules:
- A message belongs to the series that its own ids name, never to whichever series is current.
- If several open series have those ids, an image belongs to the oldest that its own connection has not left. A
  connection leaves a series with its next start message, or with an image of the series which that message starts.
  `series_date` overrules this order, unless it varies within the series. An image that continues a closed series with
  its date joins no series with another date, and gets no later start message.
- An image is never refused for its order. Without an open series it opens one, which waits for a start message.
  Whether that series continues an earlier run is decided by its writer. A start message on a lagging connection still
  joins a series that has stopped waiting.
- A start message that follows images with its ids on its connection, and is dated just after them, is either theirs or
  that of the next series. While another connection may hold theirs, it is *deferred*, as if its own connection lagged.
  That ends when the series stops waiting, or with a message on its connection that does not continue the series.
  It then joins the series if no other is dated as near, and an image of it has followed or no connection still lags.
  In the latter case it must not have been dealt after the end message, and needs image 0 or a later end message.
- After an end message, or a start message of another series on its connection, a series stays open until it has been
  silent for `reorder_timeout`.
- A series holds each image id once. A repeated id opens a separate series.
- A connection delivers its messages in the detector's order, to within `reorder_timeout`, but one connection can lag
  any time behind another. So an image is *skipped* only once each connection that may carry its series has been past
  its id for `reorder_timeout`. A series that lacks a message which a lagging connection may hold stays open,
  until `silence_timeout` or until a new series would exceed `MAX_OPEN_SERIES_COUNT`.
- A connection to another endpoint is *idle* if a series has waited `silence_timeout` for its first message. Until that
  message arrives, no series waits for a start message or last images from it.
- A connection is *interrupted* when it ends, its reader ends, or one of its messages is rejected. Unless it delivers a
  later image, the series that it may carry close as *truncated*, as do those of a connection that is silent then. Every
  id from the highest image of a truncated series to the start message's `number_of_images` is skipped. A series that
  the next one has followed without an end message is truncated too. One that only `silence_timeout` ends is not.

A connection is an index into `SeriesTracker.endpoints`. The detector deals its messages out to the connections of one
endpoint in turn, so only one of them gets the start message, and one the end message. The connection of a reader
that has ended carries no series.
"""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from datetime import datetime

from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey, StartMessage
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImageQueue, create_image_queue
from wedgeline.gateway.series_date import MAX_ARM_DELAY, SeriesDate, follows_arm_date
from wedgeline.gateway.settings import MAX_ENDPOINT_COUNT, GatewaySettings
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_OBJECT_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.units import format_duration

MAX_OPEN_SERIES_COUNT = 512
MAX_UNSAVED_SERIES_COUNT = 16_384  # An outage of 54 minutes at five series a second.
LAGGING_START_TIMEOUT = 30.0  # Images stay unsaved while another connection may hold their start message.
MAX_START_WAIT_OCCUPANCY = 0.75  # The rest of the buffer is for the images that arrive while the run is created.
END_REASON = "the detector sent the end message"
NEW_START_REASON = "another series started before the end message"
STOP_REASON = "the gateway was stopped"
TRUNCATION_REASON = "a connection was interrupted or silent, so the last images were either lost or never taken"


@dataclass(eq=False, slots=True)
class DetectorSeries:
    """Once `is_ready`, a writer thread takes from `queue` and reads the other fields. Only the tracker sets them."""

    key: SeriesKey
    first_message_time: float
    last_message_time: float
    is_independent: bool  # It continues no earlier run: it repeats ids, or its start message was dropped.
    queue: ImageQueue
    arrival_time: datetime = field(default_factory=datetime.now)
    start: StartMessage | None = None  # It can be set after `is_ready`, and is set after `start_payload`.
    start_payload: Payload | None = None
    date: SeriesDate = field(default_factory=SeriesDate)
    has_current_date: bool = False  # `date` agrees with the `arm_date` of the closed series that this one continues.
    received_ids: BitMap = field(default_factory=BitMap)
    received_bytes: int = 0
    connections: set[int] = field(default_factory=set)
    started_connections: set[int] = field(default_factory=set)
    ended_connections: set[int] = field(default_factory=set)
    departed_connections: set[int] = field(default_factory=set)  # They are in a later series with the same key.
    earlier_connections: set[int] = field(default_factory=set)  # Those of the latest closed series with the same key.
    successor: "DetectorSeries | None" = None  # While this one is open: the next series on one of its connections.
    interrupted_connections: set[int] = field(default_factory=set)  # Since their latest image of this series.
    next_ids: dict[int, int] = field(default_factory=dict)  # By connection: the id after that of its latest image.
    skipped_ids: BitMap = field(default_factory=BitMap)  # An id stays in it if its image arrives after all.
    skip_limit: int = 0  # The lowest id that any connection has awaited since `skip_limit_time`.
    skip_limit_time: float = 0.0
    carrier_silence_time: float = -math.inf  # When a connection that may carry it was last silent.
    is_ready: bool = False  # It has a start message, or has stopped waiting for one.
    ending_reason: str | None = None
    is_truncated: bool = False  # Images after the highest one may have been lost, and are gaps.
    may_continue: bool = False  # Further images may follow, and go to a continuation.
    # Of later series with the same key, whose runs it cannot continue. Their writers add to it, at any time.
    later_chain_ids: set[str] = field(default_factory=set)
    close_reason: str | None = None  # Set after the last change to any other field.

    @property
    def extent(self) -> int:
        return self.received_ids.max() + 1 if self.received_ids else 0

    @property
    def expected_count(self) -> int | None:
        count = self.start.number_of_images if self.start else None
        return count if count is not None and 0 < count <= MAX_FRAME_COUNT else None

    @property
    def may_lack_last_images(self) -> bool:
        is_armed_for_none = self.start is not None and self.start.number_of_images == 0 and not self.received_ids
        return not is_armed_for_none and self.extent < (self.expected_count or MAX_FRAME_COUNT)

    def awaits_end(self, connection: int) -> bool:
        return connection in self.started_connections - self.ended_connections or not self.ended_connections

    def get_position(self, connection: int) -> int:
        """Return a number that orders the connections by their latest start message or image of this series."""
        return self.next_ids.get(connection, 0 if connection in self.started_connections else -1)

    def is_past_end(self, connection: int) -> bool:
        """Tell whether the detector dealt the end message before the next message of `connection`."""
        return any(self.get_position(other) < self.get_position(connection) for other in self.ended_connections)


@dataclass(frozen=True, slots=True)
class _ClosedSeries:
    key: SeriesKey
    date: SeriesDate
    has_current_date: bool
    extent: int
    connections: set[int]

    def contradicts_date(self, series: DetectorSeries) -> bool:
        """Tell whether an image with `date` cannot belong to `series`."""
        if series.received_ids or series.start is None:
            return series.date.text not in (None, self.date.text)
        return self.has_current_date and self.date.precedes(series.start, MAX_ARM_DELAY)


@dataclass(slots=True)
class _DeferredStart:
    series: DetectorSeries  # The series that it may start.
    start: StartMessage
    payload: Payload
    has_later_image: bool = False  # An image of `series` has followed it on its connection.
    has_end: bool = False  # An end message with its ids has followed it.
    is_interrupted: bool = False  # The start or end message of `series` may have been lost since.

    def follows_series(self, connection: int, next_date: str | None) -> bool:
        """Tell whether `start` is in the detector's order, so that it starts the series after `series`."""
        series = self.series
        if self.has_later_image or series.started_connections:
            return False
        if (self.is_interrupted or follows_arm_date(next_date, self.start)) and not self.has_end:
            return True
        return series.is_past_end(connection) or not (self.has_end or 0 in series.received_ids)


class SeriesTracker:
    """Calls `on_ready` once for each series. The `add_*` methods raise `ProtocolError` for a message that is lost."""

    def __init__(
        self, settings: GatewaySettings, buffer: ImageBuffer, on_ready: Callable[[DetectorSeries], None]
    ) -> None:
        self._settings, self._buffer, self._on_ready = settings, buffer, on_ready
        self.endpoints = list(settings.endpoints)
        self._vacant_connections: set[int] = set()  # Their readers have ended.
        self._idle_connections: set[int] = set()  # Only those that are not in `_latest_series` are still idle.
        self._silent_connections: Collection[int] = ()  # As of the last `expire_timers`.
        self._interruption_times: dict[int, float] = {}  # By connection, until its next image or start message.
        self._open: dict[SeriesKey, list[DetectorSeries]] = {}
        self._closed_series: deque[_ClosedSeries] = deque(maxlen=MAX_OPEN_SERIES_COUNT)  # The latest comes first.
        self._latest_series: dict[int, DetectorSeries] = {}  # By connection: the series of its latest message.
        self._deferred_starts: dict[int, _DeferredStart] = {}  # By connection.
        self.deferred_errors: list[tuple[int, str]] = []  # Connection and error of lost messages. The caller clears it.
        self.series_count = 0  # The caller decrements it when a series is saved.
        self.received_frame_count = self.received_bytes = self.orphan_frame_count = 0
        self.refused_frame_count = 0  # Images for which no series could be opened.

    def open_connection(self, endpoint: str) -> int:
        """A reader takes the index of a predecessor, so that it continues that one's series."""
        if len(self.endpoints) - len(self._vacant_connections) >= MAX_ENDPOINT_COUNT:
            raise ProtocolError(f"the gateway has {MAX_ENDPOINT_COUNT} connections, which is the limit")
        if connections := [index for index in self._vacant_connections if self.endpoints[index] == endpoint]:
            self._vacant_connections.remove(connection := min(connections))
        else:
            connection = len(self.endpoints)
            self.endpoints.append(endpoint)
        return connection

    def record_interruption(self, connection: int, now: float) -> None:
        """Call when messages that follow the latest one of `connection` may have been lost."""
        for deferred in self._deferred_starts.values():
            deferred.is_interrupted = True
        self._apply_deferred_starts(now)
        self._interruption_times[connection] = now
        for series in self.list_open_series():
            if connection in self._list_carriers(series):
                series.interrupted_connections.add(connection)

    def close_connection(self, connection: int) -> None:
        self._vacant_connections.add(connection)

    def list_open_series(self) -> list[DetectorSeries]:
        return [series for candidates in self._open.values() for series in candidates]

    def add_images(
        self, connection: int, key: SeriesKey, batch: ImageBatch, now: float, date: str | None = None
    ) -> None:
        """`date` is the `series_date` of every image of `batch`."""
        if deferred := self._deferred_starts.get(connection):
            # Two series can have the same date, and the next one would begin with a lower id.
            min_image_id = max(deferred.series.get_position(connection), len(self.endpoints))
            if key == deferred.series.key and deferred.series.date.matches(date) and min(batch.numbers) >= min_image_id:
                deferred.has_later_image = True
            else:
                self._apply_deferred_start(connection, now, date if key == deferred.series.key else None)
        image_ids, candidates = BitMap(batch.numbers), self._open.get(key, [])
        if len(candidates) == 1 and connection in (series := candidates[0]).connections:
            is_new = len(image_ids) == len(batch.numbers) and not series.received_ids.intersect(image_ids)
            if is_new and connection not in series.departed_connections and not series.date.contradicts(date):
                self._store_images(connection, series, batch, date, now)
                return
        refusal = None
        for image_id, payload in zip(*batch, strict=True):
            try:
                series = self._find_series(connection, key, image_id, date, now)
            except ProtocolError as error:
                refusal = str(error)
                self.refused_frame_count += 1
            else:
                self._store_images(connection, series, ImageBatch([image_id], [payload]), date, now)
        if refusal:
            raise ProtocolError(refusal)

    def add_start(self, connection: int, start: StartMessage, payload: Payload, now: float) -> None:
        self._apply_deferred_start(connection, now)
        self._interruption_times.pop(connection, None)
        series = self._find_series_of_start(connection, start, now)
        for other in () if series else self._open.get(start.series, ()):
            if self._may_be_reordered_start(other, connection, start):
                self._deferred_starts[connection] = _DeferredStart(other, start, payload)
                return
        self._store_start(connection, series, start, payload, now)
        self._apply_deferred_starts(now, lambda deferred: deferred.series.is_ready)

    def _apply_deferred_starts(self, now: float, is_due: Callable[[_DeferredStart], bool] = lambda _: True) -> None:
        for connection, deferred in list(self._deferred_starts.items()):
            if is_due(deferred):
                self._apply_deferred_start(connection, now)

    def _apply_deferred_start(self, connection: int, now: float, next_date: str | None = None) -> None:
        """`next_date` is that of an image with the same ids, which begins another series on `connection`."""
        if (deferred := self._deferred_starts.pop(connection, None)) is None:
            return
        candidate, start = deferred.series, deferred.start
        deferred.has_later_image |= any(  # Its copy from another endpoint.
            other.has_later_image and other.series is candidate and other.start.arm_date == start.arm_date
            for other in self._deferred_starts.values()
        )
        other_dates = [other.date.text for other in self._open.get(start.series, ()) if other is not candidate]
        other_dates.append(next_date)
        series: DetectorSeries | None = candidate
        if not candidate.date.is_nearest(start, other_dates) or deferred.follows_series(connection, next_date):
            series = self._find_series_of_start(connection, start, now, excluded_series=candidate)
        elif candidate.is_ready or not deferred.has_later_image:
            series = self._find_series_of_start(connection, start, now)
        with self._defer_error(connection):
            self._store_start(connection, series, start, deferred.payload, now)
        if deferred.has_end:
            with self._defer_error(connection):
                self.add_end(connection, start.series, now)

    @contextlib.contextmanager
    def _defer_error(self, connection: int) -> Iterator[None]:
        try:
            yield
        except ProtocolError as error:
            self.deferred_errors.append((connection, str(error)))

    def _store_start(
        self, connection: int, series: DetectorSeries | None, start: StartMessage, payload: Payload, now: float
    ) -> None:
        series = series or self._create_series(start.series, now)
        for other in self.list_open_series():
            if other is series or connection not in other.connections or other is series.successor:
                continue
            other.successor = other.successor or series
            if other.key == start.series:
                other.departed_connections.add(connection)
            if other.ending_reason is None:
                other.ending_reason = END_REASON if other.ended_connections else NEW_START_REASON
                other.last_message_time = now
        series.connections.add(connection)
        series.started_connections.add(connection)
        if connection not in series.next_ids:  # An end message before this one was that of the previous series.
            series.ended_connections.discard(connection)
        self._latest_series[connection] = series
        series.last_message_time = now
        series.ending_reason = END_REASON if len(series.ended_connections) >= len(series.started_connections) else None
        if series.start is not None:
            return
        is_stored = len(payload) <= MAX_OBJECT_SIZE and self._buffer.reserve_start(payload)
        if is_stored:
            series.start_payload, series.start = payload, start
        else:
            series.is_independent = True
        self._mark_ready(series)
        if not is_stored:
            remedy = "raise --buffer" if len(payload) <= MAX_OBJECT_SIZE else f"the limit is {MAX_OBJECT_SIZE} bytes"
            raise ProtocolError(f"the start message of {len(payload)} bytes does not fit; {remedy}")

    def add_end(self, connection: int, key: SeriesKey, now: float) -> None:
        if (deferred := self._deferred_starts.get(connection)) and key == deferred.series.key and not deferred.has_end:
            deferred.has_end = True
            return
        self._apply_deferred_start(connection, now)
        candidates = self._list_candidates(connection, key)
        unended = [series for series in candidates if series.awaits_end(connection)]
        latest = self._latest_series.get(connection)
        if latest and latest.key == key and candidates and self._owes_end(connection, latest):
            if latest.close_reason:
                return
            unended = [latest]
        if latest and latest in unended:  # A series with another date has its end message on another connection.
            unended = [series for series in unended if not series.date.contradicts(latest.date.text)]
        joined = [series for series in unended if connection in series.connections]
        for series in joined or unended[:1] or candidates[-1:] or [self._create_series(key, now)]:
            series.connections.add(connection)
            series.ended_connections.add(connection)
            self._latest_series[connection] = series
            series.last_message_time = now
            if len(series.ended_connections) >= len(series.started_connections) or series.successor:
                series.ending_reason = END_REASON

    def expire_timers(self, now: float, silent_connections: Collection[int] = ()) -> None:
        settings, self._silent_connections = self._settings, silent_connections
        self._apply_deferred_starts(now, lambda deferred: self._is_deferral_over(deferred, now))
        for series in self.list_open_series():
            if any(deferred.series is series for deferred in self._deferred_starts.values()):
                continue
            if not series.is_ready and (
                now - series.first_message_time >= self._get_start_timeout(series) or self._fills_buffer(series)
            ):
                self._mark_ready(series)
            extent, carriers = series.extent, self._list_carriers(series)
            awaited_id = min([extent, *(series.next_ids.get(other, 0) for other in carriers)])
            self._record_skipped_ids(series, awaited_id, now)
            if self._has_silent_carrier(series):
                series.carrier_silence_time = now
            is_lagging = series.received_ids.range_cardinality(awaited_id, extent) < extent - awaited_id
            is_lagging |= self._awaits_start(series) or self._awaits_last_images(series)
            if now - series.carrier_silence_time < settings.reorder_timeout:  # A backlog follows its first heartbeat.
                is_lagging |= series.may_lack_last_images
            ending_timeout = settings.silence_timeout if is_lagging else settings.reorder_timeout
            silent_seconds = now - series.last_message_time
            if series.ending_reason is not None and silent_seconds >= ending_timeout:
                if is_lagging:
                    self._idle_connections.update(
                        other for other in carriers if not self._shares_endpoint(other, series)
                    )
                self._close_series(series, series.ending_reason)
            elif series.is_ready and series.received_ids and silent_seconds >= settings.silence_timeout:
                # An armed detector can wait any time for its first trigger.
                self._close_series(series, f"no message arrived for {format_duration(settings.silence_timeout)}")

    def close_all(self) -> None:
        self._apply_deferred_starts(max((series.last_message_time for series in self.list_open_series()), default=0.0))
        for series in self.list_open_series():
            self._close_series(series, series.ending_reason or STOP_REASON)

    def _shares_endpoint(self, connection: int, series: DetectorSeries) -> bool:
        return any(self.endpoints[other] == self.endpoints[connection] for other in series.connections)

    def _owes_end(self, connection: int, series: DetectorSeries) -> bool:
        """Tell whether only other endpoints have ended `series`, whose start messages the gateway has missed."""
        ended_endpoints = {self.endpoints[other] for other in series.ended_connections}
        return (
            bool(ended_endpoints)
            and not series.started_connections
            and self.endpoints[connection] not in ended_endpoints
        )

    def _list_carriers(self, series: DetectorSeries) -> list[int]:
        """Return the connections that may still deliver messages of `series`."""
        carriers = []
        for connection in range(len(self.endpoints)):
            if connection in self._vacant_connections or connection in series.ended_connections:
                continue
            if connection in series.departed_connections:
                continue
            if (latest := self._latest_series.get(connection)) and latest is not series:
                has_higher_id = (latest.key.series_id or 0) > (series.key.series_id or 0)
                is_later_series = has_higher_id and latest.first_message_time >= series.first_message_time
                is_other_detector = series.connections.isdisjoint(latest.connections | latest.earlier_connections)
                is_later_series |= latest is series.successor
                if is_later_series or (is_other_detector and not self._shares_endpoint(connection, series)):
                    continue
            carriers.append(connection)
        return carriers

    def _list_active_carriers(self, series: DetectorSeries) -> list[int]:
        idle_connections = self._idle_connections.difference(self._latest_series)
        return [connection for connection in self._list_carriers(series) if connection not in idle_connections]

    def _has_silent_carrier(self, series: DetectorSeries) -> bool:
        return any(connection in self._silent_connections for connection in self._list_carriers(series))

    def _awaits_start(self, series: DetectorSeries) -> bool:
        """Tell whether a lagging connection may hold the start message. Two addresses can name one endpoint."""
        return not (series.started_connections or series.connections.issuperset(self._list_active_carriers(series)))

    def _get_start_timeout(self, series: DetectorSeries) -> float:
        return self._settings.reorder_timeout + (LAGGING_START_TIMEOUT if self._awaits_start(series) else 0.0)

    def _is_deferral_over(self, deferred: _DeferredStart, now: float) -> bool:
        series, is_continued = deferred.series, deferred.has_later_image or deferred.has_end
        timeout = self._get_start_timeout(series) if is_continued or series.ended_connections else LAGGING_START_TIMEOUT
        return series.is_ready or now - series.first_message_time >= timeout or self._fills_buffer(series)

    def _fills_buffer(self, series: DetectorSeries) -> bool:
        is_large = series.received_bytes > self._buffer.capacity // 4
        return is_large and self._buffer.get_occupancy() > MAX_START_WAIT_OCCUPANCY

    def _awaits_last_images(self, series: DetectorSeries) -> bool:
        """Tell whether a lagging connection may hold an end message, or an image after the highest one.

        Between two messages of one connection, the detector deals one message to each other connection. So a connection
        has delivered its share if it is ahead of the one with the end message, unless it owes an end message itself.
        """
        carriers = self._list_active_carriers(series)
        if series.interrupted_connections and series.ended_connections:
            # The last images are gaps, unless they are on an intact connection to an endpoint that is in use.
            carriers = [
                connection
                for connection in set(carriers) - series.interrupted_connections
                if connection in self._latest_series or self._shares_endpoint(connection, series)
            ]
        if len(series.ended_connections) < max(len(series.started_connections), 1):
            return bool(carriers)
        if not series.may_lack_last_images:
            return False
        end_position = min(map(series.get_position, series.ended_connections))
        if series.ended_connections <= series.interrupted_connections:  # The image before the end message may be lost.
            end_position += len(series.connections)
        return any(series.get_position(connection) <= end_position for connection in carriers)

    def _find_series_of_start(
        self, connection: int, start: StartMessage, now: float, excluded_series: DetectorSeries | None = None
    ) -> DetectorSeries | None:
        candidates = (series for series in self._open.get(start.series, ()) if series is not excluded_series)
        matches = (series for series in candidates if self._is_start_of_series(series, connection, start, now))
        return min(matches, key=lambda series: series.date.precedes(start, MAX_ARM_DELAY), default=None)

    def _may_be_reordered_start(self, series: DetectorSeries, connection: int, start: StartMessage) -> bool:
        follows_images = connection in series.connections - series.ended_connections - series.departed_connections
        return follows_images and not series.is_ready and not series.date.precedes(start, MAX_ARM_DELAY)

    def _is_start_of_series(self, series: DetectorSeries, connection: int, start: StartMessage, now: float) -> bool:
        """Tell whether `start` is the one that `series` lacks, or its copy from another connection."""
        if connection in series.started_connections | series.departed_connections:
            return False
        if series.start is not None:
            is_same_detector = series.start.detector_serial_number == start.detector_serial_number
            return is_same_detector and series.start.arm_date == start.arm_date
        is_reordered = connection in series.connections
        # A start message on a lagging connection is more likely than a reordered one, so the date gets no tolerance.
        # Nor does it after the end message, which the positions show only on one endpoint that has lost no message.
        has_one_endpoint = len({self.endpoints[other] for other in series.connections}) == 1
        is_past_end = has_one_endpoint and not series.interrupted_connections and series.is_past_end(connection)
        max_arm_delay = 0.0 if is_reordered and (self._awaits_start(series) or is_past_end) else MAX_ARM_DELAY
        if connection in series.ended_connections or (
            (is_reordered or series.is_ready or series.has_current_date) and series.date.precedes(start, max_arm_delay)
        ):
            return False
        if not series.is_ready:
            return True
        if is_reordered:
            return now - series.first_message_time < self._settings.reorder_timeout
        # The rest of a series that an earlier gateway began has no lagging start message.
        return self._awaits_start(series) and series.received_ids.range_cardinality(0, len(self.endpoints)) > 0

    def _record_skipped_ids(self, series: DetectorSeries, awaited_id: int, now: float) -> None:
        """The minimum over an interval counts, so that one image with a wrong, high id does not skip the others."""
        series.skip_limit = min(series.skip_limit, awaited_id)
        if now - series.skip_limit_time >= self._settings.reorder_timeout:
            series.skipped_ids |= series.received_ids.flip(0, series.skip_limit) - series.received_ids
            series.skip_limit, series.skip_limit_time = awaited_id, now

    def _store_images(
        self, connection: int, series: DetectorSeries, batch: ImageBatch, date: str | None, now: float
    ) -> None:
        series.date.add_images(date, len(batch.numbers))
        self._latest_series[connection] = series
        self._interruption_times.pop(connection, None)
        series.interrupted_connections.discard(connection)
        series.next_ids[connection] = batch.numbers[-1] + 1
        size = sum(map(len, batch.payloads))
        series.received_ids.update(batch.numbers)
        series.received_bytes += size
        series.last_message_time = now
        self.received_frame_count += len(batch.numbers)
        self.received_bytes += size
        if series.start is None and series.is_ready:
            self.orphan_frame_count += len(batch.numbers)
        self._buffer.add_images(series.queue, batch)

    def _list_candidates(self, connection: int, key: SeriesKey) -> list[DetectorSeries]:
        """Return the open series to which an image or end message with `key` on `connection` can belong."""
        return [
            series
            for series in self._open.get(key, ())
            if connection not in series.departed_connections
            and (key.series_unique_id is not None or self._shares_endpoint(connection, series))
        ]

    def _find_series(
        self, connection: int, key: SeriesKey, image_id: int, date: str | None, now: float
    ) -> DetectorSeries:
        """Return the open series of an image, or a new one."""
        open_series = self._open.get(key, [])
        candidates = [
            series
            for series in self._list_candidates(connection, key)
            if image_id not in series.received_ids and not self._is_past_series(connection, series, image_id, date)
        ]
        has_date_match = any(series.date.matches(date) for series in candidates)
        if closed := None if has_date_match else self._find_closed_series(key, image_id, date):
            candidates = [
                series
                for series in candidates
                if connection in series.connections or not closed.contradicts_date(series)
            ]
        candidates.sort(key=lambda series: (not series.date.matches(date), connection not in series.connections))
        series = candidates[0] if candidates else self._create_series(key, now)
        if closed and not candidates:
            series.has_current_date = closed.has_current_date
        is_joining = connection not in series.connections
        for other in open_series:
            if other.successor is series:
                other.departed_connections.add(connection)
            elif is_joining and connection in other.connections and other.is_independent and other.start is None:
                other.ending_reason = other.ending_reason or "an image id was repeated"
        series.connections.add(connection)
        return series

    def _is_past_series(self, connection: int, series: DetectorSeries, image_id: int, date: str | None) -> bool:
        """Tell whether an image that `series` lacks belongs to another series with the same key."""
        has_successor = series.successor is not None and series.successor.key == series.key
        is_out_of_order = image_id < series.get_position(connection) or connection in series.ended_connections
        if series.date.contradicts(date):
            return is_out_of_order or has_successor or any(other.date.matches(date) for other in self._open[series.key])
        is_past_count = image_id >= (series.expected_count or MAX_FRAME_COUNT)
        is_in_doubt = is_out_of_order and not series.date.matches(date) and connection not in series.started_connections
        return has_successor and (is_past_count or is_in_doubt)

    def _find_closed_series(self, key: SeriesKey, image_id: int, date: str | None) -> _ClosedSeries | None:
        """Return the closed series that has `key` and `date`, if `image_id` is above its images."""
        closed = next((other for other in self._closed_series if other.date.matches(date) and other.key == key), None)
        return closed if closed and image_id >= max(closed.extent, len(self.endpoints)) else None

    def _create_series(self, key: SeriesKey, now: float) -> DetectorSeries:
        if self.series_count >= MAX_UNSAVED_SERIES_COUNT:
            raise ProtocolError(f"{MAX_UNSAVED_SERIES_COUNT} series are not saved yet, which is the limit")
        if sum(map(len, self._open.values())) >= MAX_OPEN_SERIES_COUNT:
            self._close_oldest_ended_series()
        self.series_count += 1
        series = DetectorSeries(
            key, now, now, is_independent=key in self._open, queue=create_image_queue(self._settings.wedge_size)
        )
        # The connection that opens the series can lag behind one that has already lost its share of the images.
        series.interrupted_connections = {
            connection for connection, time in self._interruption_times.items() if now - time < LAGGING_START_TIMEOUT
        }
        series.earlier_connections = next(
            (other.connections for other in self._closed_series if other.key == key), set()
        )
        self._open.setdefault(key, []).append(series)
        return series

    def _close_oldest_ended_series(self) -> None:
        """Its late images can still be saved, whereas those of a refused series are lost."""
        for series in sorted(self.list_open_series(), key=lambda series: series.last_message_time):
            if series.ending_reason is not None:
                self._close_series(series, series.ending_reason)
                return
        raise ProtocolError(f"{MAX_OPEN_SERIES_COUNT} series are open, which is the limit")

    def _mark_ready(self, series: DetectorSeries) -> None:
        if not series.is_ready:
            series.is_ready = True
            if series.start is None:
                self.orphan_frame_count += len(series.received_ids)
            self._on_ready(series)

    def _close_series(self, series: DetectorSeries, reason: str) -> None:
        has_only_end_message = series.start is None and not series.received_ids  # It follows a gateway's restart.
        is_interrupted = series.interrupted_connections or self._has_silent_carrier(series) or has_only_end_message
        is_end_lost = series.successor is not None and not series.ended_connections
        series.may_continue = not series.ended_connections or bool(is_interrupted) or self._awaits_last_images(series)
        if (is_interrupted or is_end_lost) and series.may_lack_last_images:
            # After a stop, or a timeout without any sign of the end, the detector can send further images.
            series.is_truncated = reason != STOP_REASON and bool(series.ending_reason or series.ended_connections)
            if series.is_truncated:
                series.skipped_ids.add_range(series.extent, series.expected_count or series.extent)
            if is_interrupted:
                reason = f"{reason}; {TRUNCATION_REASON}"
        series.successor = None  # A chain of references would keep every later series in memory.
        # A `series_date` that precedes its own `arm_date` may be the same in every series.
        start = series.start
        has_current_date = not series.date.precedes(start, MAX_ARM_DELAY) if start else series.has_current_date
        connections = series.connections | series.earlier_connections
        self._closed_series.appendleft(
            _ClosedSeries(series.key, series.date, has_current_date, series.extent, connections)
        )
        self._open[series.key].remove(series)
        if not self._open[series.key]:
            del self._open[series.key]
        self._mark_ready(series)
        series.close_reason = reason
