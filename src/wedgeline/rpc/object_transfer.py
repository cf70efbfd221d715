"""Sends one `WriteObjects` request to one receiver, in steps that never block."""

import fcntl
import math
import select
import socket
import struct
import termios
import time
from concurrent.futures import Executor, Future
from contextlib import suppress

from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser
from wedgeline.protocol.messages import unwrap_reply
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import Payload
from wedgeline.rpc.connection_pool import ConnectionPool
from wedgeline.transport.connection import Connection

_REPLY_SIZE = 4096
_DONT_WAIT = int(socket.MSG_DONTWAIT)
_TCP_INFO = struct.Struct("68xI")  # tcpi_rtt.
_INTEGER = struct.Struct("i")
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class Transfer:
    """`buffers` are the encoded request and its payloads. Only a new connection is opened on `executor`."""

    def __init__(
        self, pool: ConnectionPool, executor: Executor, registry_id: str, buffers: list[Payload], receiver: ReceiverInfo
    ) -> None:
        self.receiver = receiver
        self.size = sum(map(len, buffers))
        self.start_time = self.progress_time = time.monotonic()
        self.sent_size = 0  # The receiver's TCP had acknowledged this many bytes at the last `poll_progress`.
        self.round_trip = 0.0
        self.longest_silence = 0.0  # This is the longest time that has ended with progress.
        self._pool, self._executor, self._registry_id = pool, executor, registry_id
        self._buffers = self._unwritten = buffers
        self._parser: MessageParser[data.DataReply] = MessageParser(data.data_reply_decoder)
        self._connecting: Future[Connection] | None = None
        self.connection = pool.take_idle_connection(receiver, registry_id)
        self._is_reused = self.connection is not None

    @property
    def poll_events(self) -> int:
        return select.POLLIN | select.POLLOUT if self._unwritten else select.POLLIN

    def advance(self, is_readable: bool) -> bool:
        """Do what needs no wait, and return whether the receiver has synced the objects. Raise if it has failed."""
        if self.connection is None and not self._connect():
            return False
        try:
            return self._exchange_bytes(is_readable)
        except ConnectionError:
            if not self._is_reused:
                raise
        # The receiver may have restarted since this connection was last used.
        self.close()
        self._is_reused, self._unwritten, self._parser = False, self._buffers, MessageParser(data.data_reply_decoder)
        return self.advance(False)

    def _connect(self) -> bool:
        if self._connecting is None:
            try:
                self._connecting = self._pool.start_connection(self.receiver, self._registry_id, self._executor)
            except RuntimeError:
                if self._pool.is_closed:
                    raise UnavailableError("the client is closed") from None
                raise
        if not self._connecting.done():
            return False
        self.connection, self._connecting = self._connecting.result(), None
        self.record_progress(time.monotonic())
        return True

    def _exchange_bytes(self, is_readable: bool) -> bool:
        """Replies are read first, because a receiver that refuses the request does not take its payload."""
        assert self.connection
        with suppress(BlockingIOError):
            if is_readable:
                self._parser.feed_bytes(self.connection.socket.recv(_REPLY_SIZE, _DONT_WAIT))
                self.record_progress(time.monotonic())
                for reply in self._parser:
                    if not isinstance(reply, data.Queued):
                        failure = unwrap_reply(reply, data.CopyOutcome).failure
                        connection, self.connection = self.connection, None
                        self._pool.return_connection(connection, is_reusable=not self._unwritten)
                        if failure:
                            raise failure.to_error()
                        return True
            if self._unwritten:
                with suppress(BrokenPipeError, ConnectionResetError):  # The next read returns the reason, or raises.
                    self._unwritten = self.connection.send_part(self._unwritten, _DONT_WAIT)
        return False

    def poll_progress(self, earliest_time: float) -> None:
        """Update `sent_size` and `round_trip`. The previous call was at `earliest_time`."""
        if self.connection:
            info = self.connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            self.round_trip = _TCP_INFO.unpack(info)[0] / 1e6
            (queued_size,) = _INTEGER.unpack(fcntl.ioctl(self.connection.socket, termios.TIOCOUTQ, _INTEGER.pack(0)))
            if (sent_size := self.size - sum(map(len, self._unwritten)) - queued_size) > self.sent_size:
                self.sent_size = sent_size
                self.record_progress(max(self.progress_time, earliest_time))

    def record_progress(self, progress_time: float) -> None:
        self.longest_silence = max(self.longest_silence, progress_time - self.progress_time)
        self.progress_time = progress_time

    def estimate_remaining_seconds(self, now: float) -> float:
        """Return how long the rest of the payload takes at the mean rate so far."""
        return (now - self.start_time) * (self.size - self.sent_size) / self.sent_size if self.sent_size else math.inf

    def close(self) -> None:
        """Cancel what is unfinished. That discards what the socket has buffered, which would still cross the link."""
        if connection := self.connection:
            self.connection = None
            with suppress(OSError):
                connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._pool.return_connection(connection, is_reusable=False)
        elif self._connecting:
            self._connecting.add_done_callback(self._pool.return_unused_connection)
            self._connecting.cancel()


def wait_for_transfers(transfers: list[Transfer], timeout: float) -> set[Transfer]:
    """Wait until the socket of one of `transfers` is ready, and return those that have something to read."""
    poller, transfers_by_descriptor = select.poll(), {}
    for transfer in transfers:
        if transfer.connection:
            transfers_by_descriptor[descriptor := transfer.connection.socket.fileno()] = transfer
            poller.register(descriptor, transfer.poll_events)
    events = poller.poll(1000 * timeout)
    return {transfers_by_descriptor[descriptor] for descriptor, event in events if event != select.POLLOUT}
