"""A pipelined stream of batches to one receiver, which reconnects by itself."""

import logging
import queue
import threading
from collections.abc import Callable
from functools import partial
from typing import Protocol

from wedgeline.backoff import compute_backoff
from wedgeline.config import Credential
from wedgeline.errors import ProtocolError, UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.rpc.connection_pool import open_data_connection
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, block_sigpipe, describe_error
from wedgeline.transport.poller import RECEIVE_SIZE, Poller

logger = logging.getLogger(__name__)

MINIMUM_RECONNECT_DELAY = 0.05
MAXIMUM_RECONNECT_DELAY = 0.5


class OutgoingBatch(Protocol):
    def send_on(self, connection: Connection) -> None:
        """Called on the thread that sends, so that checksums are computed in parallel."""

    def on_dequeued(self, is_sent: bool) -> None:
        """Called exactly once, when the batch has left the queue."""


class WriteStream:
    """The callbacks run on one thread of the stream. After `on_disconnect`, no earlier batch is answered.

    It connects only while the receiver belongs to `registry_id`. The constructor raises `RuntimeError` if the process
    cannot start a thread.
    """

    def __init__(
        self,
        receiver: ReceiverInfo,
        credential: Credential,
        registry_id: str,
        is_copy: bool,
        on_replies: Callable[[list[data.Credit | data.CopyOutcome]], None],
        on_disconnect: Callable[[str], None],
        shares_credit: bool = False,
    ) -> None:
        self.receiver = receiver  # The receiver may be replaced. The next connection then uses the new address.
        self._credential = credential
        self._registry_id = registry_id
        self._is_copy = is_copy
        self._shares_credit = shares_credit
        self._on_replies = on_replies
        self._on_disconnect = on_disconnect
        self._queue: queue.SimpleQueue[OutgoingBatch | None] = queue.SimpleQueue()
        self._connection: Connection | None = None
        self._closed = threading.Event()
        threading.Thread(target=self._maintain_connection, name=f"wedgeline-from-{receiver.name}", daemon=True).start()

    def send(self, batch: OutgoingBatch) -> None:
        """Never blocks. The caller bounds the queue, by credit."""
        self._queue.put(batch)

    def reset(self) -> None:
        if connection := self._connection:
            connection.shutdown()

    def close(self) -> None:
        self._closed.set()
        self.reset()

    def _maintain_connection(self) -> None:
        block_sigpipe()
        failure_count = 0
        while True:
            try:
                connection = open_data_connection(self.receiver, self._credential, self._registry_id)
                failure_count = 0
                self._use_connection(connection)
            except (*CONNECTION_ERRORS, RuntimeError) as error:  # The last is raised at the limit of threads.
                self._on_disconnect(describe_error(error))
            while not self._queue.empty():
                if batch := self._queue.get():
                    batch.on_dequeued(False)
            failure_count += 1
            if self._closed.wait(compute_backoff(failure_count, MINIMUM_RECONNECT_DELAY, MAXIMUM_RECONNECT_DELAY)):
                return

    def _use_connection(self, connection: Connection) -> None:
        self._connection = connection
        name = f"wedgeline-to-{self.receiver.name}"
        writer = threading.Thread(target=self._send_batches, args=(connection,), name=name, daemon=True)
        try:
            connection.set_timeouts(0, 0)
            writer.start()
            self._receive_replies(connection, MessageParser(data.data_reply_decoder))
        finally:
            connection.shutdown()
            self._queue.put(None)
            if writer.is_alive():
                writer.join()
            self._connection = None
            connection.close()

    def _receive_replies(self, connection: Connection, parser: MessageParser[data.DataReply]) -> None:
        while not self._closed.is_set():
            self._deliver_replies(parser, connection.socket.recv(RECEIVE_SIZE))

    def _deliver_replies(self, parser: MessageParser[data.DataReply], chunk: bytes) -> None:
        parser.feed_bytes(chunk)
        replies = []
        for reply in parser:
            if isinstance(reply, data.Queued):
                raise UnavailableError("it has reached its limit of write streams; use fewer senders")
            if not isinstance(reply, data.Credit | data.CopyOutcome):
                raise reply.to_error() if isinstance(reply, Failure) else ProtocolError("unexpected reply")
            replies.append(reply)
        self._on_replies(replies)

    def _send_batches(self, connection: Connection) -> None:
        try:
            connection.send_message(
                data.OpenWriteStream(self._is_copy, self.receiver.failure_domain, self._shares_credit)
            )
            while batch := self._queue.get():
                is_sent = False
                try:
                    batch.send_on(connection)
                    is_sent = True
                finally:
                    batch.on_dequeued(is_sent)
                del batch  # Releases the payloads while the stream is idle.
        except OSError as error:
            logger.debug("send failed", extra={"receiver": self.receiver.name, "error": describe_error(error)})
        finally:
            connection.shutdown()


class PolledWriteStream(WriteStream):
    """The thread of `poller` reads it and runs `on_replies`, and only that thread may call `close`."""

    def __init__(
        self,
        receiver: ReceiverInfo,
        credential: Credential,
        registry_id: str,
        poller: Poller,
        on_replies: Callable[[list[data.Credit | data.CopyOutcome]], None],
        on_disconnect: Callable[[str], None],
    ) -> None:
        self._poller = poller
        self.polled_connection: Connection | None = None
        self._errors: queue.SimpleQueue[Exception] = queue.SimpleQueue()  # One ends each connection.
        super().__init__(receiver, credential, registry_id, False, on_replies, on_disconnect)

    def close(self) -> None:
        super().close()
        self._stop_polling(UnavailableError("the stream is closed"))

    def _receive_replies(self, connection: Connection, parser: MessageParser[data.DataReply]) -> None:
        self._poller.call_soon(partial(self._start_polling, connection, parser))
        raise self._errors.get()

    def _start_polling(self, connection: Connection, parser: MessageParser[data.DataReply]) -> None:
        if not self._closed.is_set():
            self._poller.add_reader(connection.socket, partial(self._handle_read, parser))
            self.polled_connection = connection

    def _handle_read(self, parser: MessageParser[data.DataReply], chunk: bytes | OSError) -> None:
        try:
            if isinstance(chunk, OSError):
                raise chunk
            self._deliver_replies(parser, chunk)
        except CONNECTION_ERRORS as error:
            self._stop_polling(error)

    def _stop_polling(self, error: Exception) -> None:
        if self.polled_connection:
            self._poller.remove_reader(self.polled_connection.socket)
            self.polled_connection = None
        self._errors.put(error)
