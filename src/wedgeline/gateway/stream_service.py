"""The leading gateway of a Stream V2 detector.

Each of its own connections has a thread. Those of gateways that have joined it are read by reader processes.
"""

import socket
from functools import partial

from wedgeline.client.client import Client
from wedgeline.errors import ProtocolError, UnavailableError
from wedgeline.formats.stream_v2 import EndMessage, SeriesKey
from wedgeline.gateway.buffer import ImagePayload
from wedgeline.gateway.ledger import select_series_ids
from wedgeline.gateway.messages import ConnectionEnded, Event, ImagesReceived, MessageRejected
from wedgeline.gateway.remote_source import RemoteSource
from wedgeline.gateway.series import SeriesStart
from wedgeline.gateway.service import GatewayService
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.source import Source, create_source, drain_sources
from wedgeline.gateway.tracker import SeriesTracker
from wedgeline.sender.pool import FramePool


def _list_payloads(events: list[Event]) -> list[ImagePayload]:
    images = [payload for event in events if isinstance(event, ImagesReceived) for payload in event.batch.payloads]
    return images + [event.payload for event in events if isinstance(event, SeriesStart)]


class Gateway(GatewayService[SeriesTracker]):
    def __init__(self, client: Client, settings: GatewaySettings) -> None:
        super().__init__(client, settings)
        self._tracker = SeriesTracker(settings, self._buffer, self._start_writer)
        self._remote_sources: dict[int, RemoteSource] = {}  # The sources are keyed by connection.
        self._missing_series = self._index.ledger.missing_series
        for connection in range(len(settings.endpoints)):
            self._missing_series.open_connection(connection)
        frame_pool = FramePool()
        self._sources = [
            create_source(endpoint, frame_pool, partial(self.offer_events, connection))
            for connection, endpoint in enumerate(settings.endpoints)
        ]

    def accept_link(self, link_socket: socket.socket) -> None:
        RemoteSource(link_socket, self).start()

    def add_source(self, source: RemoteSource) -> int:
        with self._lock:
            if self._is_stopping:
                raise UnavailableError("the leading gateway is stopping")
            connection = self._tracker.open_connection(source.endpoint)
            self._remote_sources[connection] = source
            self._missing_series.open_connection(connection)
            return connection

    def remove_source(self, connection: int) -> None:
        """Even a drained reader loses what was in transit to it. At a stop, the next gateway accounts for that."""
        with self._lock:
            is_drained, now = self._remote_sources.pop(connection).is_drained, self._advance_clock()
            if is_drained and self._is_stopping:
                return
            self._tracker.record_interruption(connection, drain_time=now if is_drained else None)
            self._record_lost_messages(connection, now, "a reader ended")
            self._tracker.close_connection(connection, now)
            self._missing_series.close_connection(connection)

    def offer_events(self, connection: int, events: list[Event], may_wait: bool) -> bool:
        """Return False if `may_wait` is set and the images do not fit."""
        with self._lock:
            if may_wait and not self._buffer.has_space(_list_payloads(events)):
                return False
            now = self._advance_clock()
            for event in events:
                try:
                    self._handle_event(connection, event, now)
                except ProtocolError as error:
                    self._record_rejection(self._tracker.endpoints[connection], MessageRejected(None, str(error)))
                    self._record_lost_messages(connection, now, "a message exceeded a limit")
            self._wake_writers()
            return True

    def _start_sources(self) -> None:
        for source in self._sources:
            source.start()

    def _check_sources(self) -> None:
        for source in self._sources:
            source.check_link()
        if failed_endpoints := [source.endpoint for source in self._sources if not source.is_alive()]:
            raise RuntimeError(f"the thread that reads {failed_endpoints[0]} failed; its traceback is above")

    def _count_connected_endpoints(self) -> int:
        return sum(source.is_reachable for source in self._sources) + sum(
            source.is_reachable for source in self._list_remote_sources()
        )

    def _expire_timers(self, now: float) -> None:
        if not self._tracker.are_endpoints_known and self._index.earlier_joined_endpoints is not None:
            self._tracker.add_absent_endpoints(self._index.earlier_joined_endpoints, now)
        self._tracker.expire_timers(now)
        self._missing_series.expire_timers(now)

    def _probe_queues(self, number: int) -> bool:
        """Nothing is in transit on a connection that has ended. But without any connection, the detector may wait."""
        sources: list[Source | RemoteSource] = [*self._sources, *self._remote_sources.values()]
        for source in sources:
            source.probe_queue(number)
        pending_sources = [source for source in sources if source.confirmed_probe_number < number]
        return len(pending_sources) < len(sources) and not any(source.is_connected for source in pending_sources)

    def _record_lost_messages(self, connection: int, now: float, cause: str) -> None:
        self._missing_series.record_interruption(connection)
        has_pending_series = any(
            not each.is_ready and not each.has_only_end for each in self._tracker.list_open_series()
        )
        self._next_run_slot.record_disconnection(now, has_pending_series, f"{cause}, so their series may be lost")

    def _drain_sources(self, deadline: float) -> None:
        for remote_source in self._list_remote_sources():
            remote_source.request_drain()
        drain_sources(self._sources)
        self._tick_while(lambda: not all(source.is_drained for source in self._list_remote_sources()), deadline)
        for remote_source in self._list_remote_sources():
            if not remote_source.is_drained:
                remote_source.close()
                remote_source.join()
        self._handle_tick()

    def _close_links(self) -> None:
        for remote_source in self._list_remote_sources():
            remote_source.close()

    def _list_remote_sources(self) -> list[RemoteSource]:
        with self._lock:
            return list(self._remote_sources.values())

    def _record_message(self, connection: int, key: SeriesKey, is_start: bool = False, is_end: bool = False) -> None:
        for series_id in select_series_ids([key.series_id]):
            self._missing_series.record_message(connection, series_id, is_start, is_end)

    def _record_arrival(self, connection: int, key: SeriesKey) -> None:
        for series_id in select_series_ids([key.series_id]):
            self._missing_series.record_arrival(connection, series_id)

    def _handle_event(self, connection: int, event: Event, now: float) -> None:
        match event:
            case ImagesReceived():
                self._record_message(connection, event.key)
                self._tracker.add_images(connection, event.key, event.batch, now, event.series_date)
                self._record_arrival(connection, event.key)
            case SeriesStart():
                self._record_message(connection, event.message.series, is_start=True)
                self._tracker.add_start(connection, event, now)
                self._record_arrival(connection, event.message.series)
            case EndMessage():
                self._record_message(connection, event.series, is_end=True)
                self._tracker.add_end(connection, event.series, now)
            case MessageRejected():
                self._record_rejection(self._tracker.endpoints[connection], event)
                self._tracker.record_interruption(connection)
                self._missing_series.record_interruption(connection)
                if not self._tracker.list_open_series():  # Otherwise it may be one bad message of the open series.
                    self._record_lost_messages(connection, now, "a message was rejected")
            case ConnectionEnded():
                self._tracker.record_interruption(connection)
                self._record_lost_messages(connection, now, "a connection to the detector ended")
