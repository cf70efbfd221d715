"""The link between the leading gateway and one reader process, which has one connection to the detector.

A large image stays in its reader. The leader gets its id, size and checksum, makes every decision as if it held the
bytes, and tells the reader which receivers get them. So a series has one tracker, one buffer and one sender session,
however the detector deals out its messages. See journal/decisions/gateway-readers.md.
"""

import contextlib
import mmap
import queue
import socket
import threading
from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec

from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.messages import ConnectionEnded, MessageRejected
from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.protocol.messages import Failure, Message
from wedgeline.protocol.placement import Membership

MAX_BACKLOG_COUNT = 1024
RECEIVE_SIZE = 1 << 20
MAX_LINK_MESSAGE_SIZE = 2 << 30  # The limit exceeds the size of any start message that a reader accepts.


class ImageReference(msgspec.Struct, array_like=True):
    key: int
    size: int
    checksum: int
    memory_size: int
    prefix_checksum: int


class Images(Message, frozen=True):
    key: SeriesKey
    image_ids: list[int]
    payloads: list[bytes | ImageReference]
    series_date: str | None


class End(Message, frozen=True):
    key: SeriesKey


OfferedEvent = Images | bytes | End | MessageRejected | ConnectionEnded


class Join(Message, frozen=True):
    """The reader's first message. Reply: `OfferAnswered` or `Failure`."""

    endpoint: str


class Offer(Message, frozen=True):
    """At most one is unanswered. `bytes` are a start message. With `may_wait`, it is declined if it does not fit."""

    events: list[OfferedEvent]
    may_wait: bool


class Outcomes(Message, frozen=True):
    receiver: str
    outcomes: list[data.CopyOutcome]


class ReaderStatus(Message, frozen=True):
    """Also the heartbeat."""

    is_connected: bool = False  # The reader is connected to the detector, over a link that is up.
    can_send: bool = True  # The reader reaches receivers in two failure domains.
    is_drained: bool = False  # No further offer follows.


class ProbeQueue(Message, frozen=True):
    """Requests `Source.probe_queue`. The reader sends a `ProbeStatus` whenever that changes."""

    number: int


class ProbeStatus(Message, frozen=True):
    confirmed_number: int = 0
    is_connected: bool = True


class ReplaceableMessage(Message, frozen=True):
    """A later message of the same type makes this one unnecessary. A paused peer gets only the latest."""


class OfferAnswered(Message, frozen=True):
    is_accepted: bool


class SetMembership(Message, frozen=True):
    membership: Membership


class SendImages(Message, frozen=True):
    keys: list[int]
    batch: data.WriteBatch
    receiver: str
    registry_id: str  # The ids in `batch` belong to this registry.


class ReleaseImages(Message, frozen=True):
    keys: list[int]


class StopReading(Message, frozen=True):
    pass


ReaderMessage = Join | Offer | Outcomes | ReaderStatus | ProbeStatus
LeaderMessage = OfferAnswered | SetMembership | SendImages | ReleaseImages | StopReading | ProbeQueue | Failure
DECODER: "msgspec.msgpack.Decoder[ReaderMessage | LeaderMessage]" = msgspec.msgpack.Decoder(
    ReaderMessage | LeaderMessage
)
_Message = TypeVar("_Message")


class Link(Generic[_Message]):
    """Owns `link_socket`. Any thread may send, and never blocks.

    Offers and the receivers' credit bound the queue, except for each `ReplaceableMessage`. Once the queue is long, only
    the latest of each such type is kept. It still precedes every later message of another kind.
    """

    def __init__(self, link_socket: socket.socket, decoder: "msgspec.msgpack.Decoder[_Message]") -> None:
        self._socket, self._decoder = link_socket, decoder
        self._queue: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._deferred: dict[type, bytes] = {}
        self._deferred_lock = threading.Lock()
        self._writer = threading.Thread(target=self._write_messages, name="wedgeline-link", daemon=True)
        self._writer.start()

    def send_message(self, message: Message) -> None:
        encoded = encode_message(message)
        with self._deferred_lock:
            if isinstance(message, ReplaceableMessage) and self._queue.qsize() >= MAX_BACKLOG_COUNT:
                self._deferred[type(message)] = encoded
                return
        self._queue_deferred_messages()
        self._queue.put(encoded)

    def _queue_deferred_messages(self) -> None:
        with self._deferred_lock:
            for encoded in self._deferred.values():
                self._queue.put(encoded)
            self._deferred.clear()

    def iter_messages(self) -> Iterator[_Message]:
        """Ends with one of `CONNECTION_ERRORS`."""
        parser = MessageParser(self._decoder, MAX_LINK_MESSAGE_SIZE)
        buffer = mmap.mmap(-1, RECEIVE_SIZE, mmap.MAP_PRIVATE)
        while True:
            parser.feed_bytes(buffer[: self._socket.recv_into(buffer)])
            yield from parser

    def close(self, timeout: float) -> None:
        """Wait up to `timeout` for the queued messages to be sent."""
        self._queue.put(b"")
        self._writer.join(timeout)
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _write_messages(self) -> None:
        with contextlib.suppress(OSError):  # `iter_messages` reports it.
            while all(chunks := [self._queue.get() for _ in range(max(self._queue.qsize(), 1))]):
                self._socket.sendall(b"".join(chunks), socket.MSG_NOSIGNAL)
                self._queue_deferred_messages()
            self._socket.sendall(b"".join(chunks), socket.MSG_NOSIGNAL)
