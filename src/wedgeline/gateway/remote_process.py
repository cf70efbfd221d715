"""The leader's end of the link to one process, for every protocol."""

import abc
import contextlib
import socket
import threading
import time
from collections import deque
from typing import Generic, TypeVar

import msgspec

from wedgeline.errors import WedgelineError
from wedgeline.gateway import link
from wedgeline.gateway.buffer import HeldImage
from wedgeline.protocol import data
from wedgeline.protocol.messages import Failure, Message
from wedgeline.protocol.placement import Membership
from wedgeline.sender.remote import OutcomesCallback
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

# After this many seconds of silence, a reader's images wait for it, and give up their share of the receivers' credit.
SILENCE_TIMEOUT = 0.5
CLOSE_TIMEOUT = 1.0

_Message = TypeVar("_Message")


class RemoteProcess(threading.Thread, abc.ABC, Generic[_Message]):
    """The thread reads the link. The object is also the `PayloadHolder` of the images that the process holds."""

    def __init__(self, link_socket: socket.socket, decoder: "msgspec.msgpack.Decoder[_Message]") -> None:
        super().__init__(name="wedgeline-reader", daemon=True)
        self.is_reachable = self.is_drained = False
        self.loss_reason: str | None = None
        self._socket, self._link = link_socket, link.Link(link_socket, decoder)
        self._available_deadline = 0.0
        self._can_send = True
        self._membership: Membership | None = None
        self._on_outcomes: OutcomesCallback = lambda *_: None
        self._released_keys: deque[int] = deque()
        self.confirmed_probe_number = self._probe_number = 0
        self.is_connected = True  # Unlike `is_reachable`, this stays set while the detector's link is down.

    @property
    def is_responsive(self) -> bool:
        return time.monotonic() < self._available_deadline

    @property
    def is_available(self) -> bool:
        return self._can_send and self.is_responsive

    def set_membership(self, membership: Membership) -> None:
        if membership is not self._membership:
            self._membership = membership
            self._link.send_message(link.SetMembership(membership))

    def send_payloads(
        self, keys: list[int], batch: data.WriteBatch, receiver: str, registry_id: str, on_outcomes: OutcomesCallback
    ) -> None:
        self._on_outcomes = on_outcomes
        self._link.send_message(link.SendImages(keys, batch, receiver, registry_id))

    def probe_queue(self, number: int) -> None:
        if number != self._probe_number:
            self._probe_number = number
            self.send_message(link.ProbeQueue(number))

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
                if isinstance(message, link.Outcomes):
                    self._on_outcomes(message.receiver, message.outcomes)
                elif isinstance(message, link.ReaderStatus):
                    self.is_reachable, self._can_send = message.is_connected, message.can_send
                    self.is_drained |= message.is_drained
                    self._release_images()
                elif isinstance(message, link.ProbeStatus):
                    self.confirmed_probe_number, self.is_connected = message.confirmed_number, message.is_connected
                else:
                    self._handle_message(message)
        except CONNECTION_ERRORS as error:
            cause = describe_error(error)
            if isinstance(error, WedgelineError):
                self._link.send_message(Failure.create(error))
        finally:
            self._can_send = False
            self.loss_reason = f"the gateway's {self._describe_process()} ended while it held the image"
            self._link.close(CLOSE_TIMEOUT)
            self._socket.close()
            self._handle_end(cause)

    def send_message(self, message: Message) -> None:
        self._link.send_message(message)

    def create_held_image(self, image: link.ImageReference) -> HeldImage:
        return HeldImage(
            self, image.key, image.size, image.checksum, image.memory_size, image.prefix_checksum, self._released_keys
        )

    @abc.abstractmethod
    def _describe_process(self) -> str: ...

    @abc.abstractmethod
    def _handle_message(self, message: _Message) -> None:
        """Raise `ProtocolError` for a message that the process must not send now."""

    @abc.abstractmethod
    def _handle_end(self, cause: str) -> None: ...

    def _release_images(self) -> None:
        keys = []
        with contextlib.suppress(IndexError):  # `close` may take keys at the same time.
            while self._released_keys:
                keys.append(self._released_keys.popleft())
        if keys:
            self._link.send_message(link.ReleaseImages(keys))
