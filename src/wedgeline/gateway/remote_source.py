"""The leader's end of the link to one reader process."""

import contextlib
import logging
import socket
import threading
import time
from collections import deque
from typing import Protocol

from wedgeline.errors import ProtocolError, WedgelineError
from wedgeline.formats.stream_v2 import EndMessage, parse_start
from wedgeline.gateway import link
from wedgeline.gateway.buffer import HeldImage, ImageBatch
from wedgeline.gateway.messages import Event, ImagesReceived, create_series_start
from wedgeline.protocol import data
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import Membership
from wedgeline.sender.remote import OutcomesCallback
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

logger = logging.getLogger(__name__)

# After this many seconds of silence, a reader's images wait for it, and give up their share of the receivers' credit.
SILENCE_TIMEOUT = 0.5
CLOSE_TIMEOUT = 1.0


class Leader(Protocol):
    def add_source(self, source: "RemoteSource") -> int: ...
    def remove_source(self, connection: int) -> None: ...
    def offer_events(self, connection: int, events: list[Event], may_wait: bool) -> bool: ...


class RemoteSource(threading.Thread):
    """Also the `PayloadHolder` of the reader's images."""

    def __init__(self, link_socket: socket.socket, leader: Leader) -> None:
        super().__init__(name="wedgeline-reader", daemon=True)
        self.endpoint = ""
        self.is_reachable = self.is_drained = False
        self.loss_reason: str | None = None
        self._socket, self._link, self._leader = link_socket, link.Link(link_socket), leader
        self._connection: int | None = None
        self._available_deadline = 0.0
        self._can_send = True
        self._membership: Membership | None = None
        self._on_outcomes: OutcomesCallback = lambda *_: None
        self._released_keys: deque[int] = deque()

    @property
    def is_available(self) -> bool:
        return self._can_send and time.monotonic() < self._available_deadline

    def set_membership(self, membership: Membership) -> None:
        if membership is not self._membership:
            self._membership = membership
            self._link.send_message(link.SetMembership(membership))

    def send_payload(
        self, key: int, batch: data.WriteBatch, receiver: str, registry_id: str, on_outcomes: OutcomesCallback
    ) -> None:
        self._on_outcomes = on_outcomes
        self._link.send_message(link.SendImage(key, batch, receiver, registry_id))

    def request_drain(self) -> None:
        self._link.send_message(link.StopReading())

    def close(self) -> None:
        self._release_images()
        self._link.close(CLOSE_TIMEOUT)

    def run(self) -> None:
        cause = "an internal error"
        try:
            for message in self._link.iter_messages():
                self._available_deadline = time.monotonic() + SILENCE_TIMEOUT
                self._handle_message(message)
        except CONNECTION_ERRORS as error:
            cause = describe_error(error)
            if isinstance(error, WedgelineError):
                self._link.send_message(Failure.create(error))
        finally:
            self._can_send = False
            self.loss_reason = f"the gateway's reader of {self.endpoint} ended while it held the image"
            self._link.close(CLOSE_TIMEOUT)
            self._socket.close()
            if self._connection is not None:
                self._leader.remove_source(self._connection)
                if not self.is_drained:
                    fields = {"event": "reader_lost", "endpoint": self.endpoint, "error": cause}
                    logger.error("a reader ended: its unsaved images are gaps", extra=fields)

    def _handle_message(self, message: link.ReaderMessage | link.LeaderMessage) -> None:
        match message:
            case link.Outcomes(receiver, outcomes):
                self._on_outcomes(receiver, outcomes)
            case link.Offer(events, may_wait) if self._connection is not None:
                self._release_images()
                is_accepted = self._leader.offer_events(self._connection, [*map(self._convert_event, events)], may_wait)
                self._link.send_message(link.OfferAnswered(is_accepted))
            case link.ReaderStatus():
                self.is_reachable, self._can_send = message.is_connected, message.can_send
                self.is_drained = message.is_drained
                self._release_images()
            case link.Join(endpoint) if self._connection is None:
                self.endpoint = endpoint
                self._connection = self._leader.add_source(self)
                self._link.send_message(link.OfferAnswered(True))
            case _:
                raise ProtocolError(f"a reader sent {type(message).__name__} out of order")

    def _release_images(self) -> None:
        keys = []
        with contextlib.suppress(IndexError):  # `close` may take keys at the same time.
            while self._released_keys:
                keys.append(self._released_keys.popleft())
        if keys:
            self._link.send_message(link.ReleaseImages(keys))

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
        if isinstance(image, bytes):
            return image
        return HeldImage(
            self, image.key, image.size, image.checksum, image.memory_size, image.prefix_checksum, self._released_keys
        )
