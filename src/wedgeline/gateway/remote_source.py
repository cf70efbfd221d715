"""The leader's end of the link to one reader process."""

import logging
import socket
from typing import Protocol

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import EndMessage, parse_start
from wedgeline.gateway import link
from wedgeline.gateway.buffer import HeldImage, ImageBatch
from wedgeline.gateway.messages import Event, ImagesReceived, create_series_start
from wedgeline.gateway.remote_process import RemoteProcess

logger = logging.getLogger(__name__)


class Leader(Protocol):
    def add_source(self, source: "RemoteSource") -> int: ...
    def remove_source(self, connection: int) -> None: ...
    def offer_events(self, connection: int, events: list[Event], may_wait: bool) -> bool: ...


class RemoteSource(RemoteProcess[link.ReaderMessage | link.LeaderMessage]):
    def __init__(self, link_socket: socket.socket, leader: Leader) -> None:
        super().__init__(link_socket, link.DECODER)
        self.endpoint = ""
        self._leader = leader
        self._connection: int | None = None

    def _describe_process(self) -> str:
        return f"reader of {self.endpoint}"

    def _handle_end(self, cause: str) -> None:
        if self._connection is not None:
            self._leader.remove_source(self._connection)
            if not self.is_drained:
                fields = {"event": "reader_lost", "endpoint": self.endpoint, "error": cause}
                logger.error("a reader ended: its unsaved images are gaps", extra=fields)

    def _handle_message(self, message: link.ReaderMessage | link.LeaderMessage) -> None:
        match message:
            case link.Offer(events, may_wait) if self._connection is not None:
                self._release_images()
                is_accepted = self._leader.offer_events(self._connection, [*map(self._convert_event, events)], may_wait)
                self.send_message(link.OfferAnswered(is_accepted))
            case link.Join(endpoint) if self._connection is None:
                self.endpoint = endpoint
                self._connection = self._leader.add_source(self)
                self.send_message(link.OfferAnswered(True))
            case _:
                raise ProtocolError(f"a reader sent {type(message).__name__} out of order")

    def _convert_event(self, event: link.OfferedEvent) -> Event:
        match event:
            case link.Images(key, image_ids, payloads, series_date):
                return ImagesReceived(key, ImageBatch(image_ids, list(map(self._convert_image, payloads))), series_date)
            case bytes():
                return create_series_start(parse_start(event), event)
            case link.End(key):
                return EndMessage(key)
        return event

    def _convert_image(self, image: bytes | link.ImageReference) -> bytes | HeldImage:
        return image if isinstance(image, bytes) else self.create_held_image(image)
