"""A blocking, authenticated TCP connection.

Timeouts are the kernel's (`SO_RCVTIMEO`, `SO_SNDTIMEO`). `socket.settimeout` would make the socket non-blocking,
which costs a system call and a GIL round trip for each few hundred kilobytes instead of one for each payload.
"""

import contextlib
import math
import socket
import struct
import time
from collections.abc import Sequence
from typing import Protocol, TypeVar

import msgspec

from wedgeline.config import Credential
from wedgeline.errors import WedgelineError
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.protocol.handshake import CHALLENGE, ClientHandshake
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.transport.memory import allocate_bytes

CONNECT_TIMEOUT = 2.0
DEAD_LINK_TIMEOUT = 10  # Seconds without a TCP acknowledgment, or with a zero window, until the kernel gives up.
MINIMUM_BYTES_PER_SECOND = 500_000
_IOV_MAX = 1024
_HUGE_PAGE_THRESHOLD = 4 << 20

CONNECTION_ERRORS = (OSError, WedgelineError)

_Message = TypeVar("_Message")


class Endpoint(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def host(self) -> str: ...
    @property
    def port(self) -> int: ...


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # BBR, where it is the default, halves a stream's rate on a local network. Reno is the one that any user may select.
    with contextlib.suppress(PermissionError):  # A host can remove it from `tcp_allowed_congestion_control`.
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_LINK_TIMEOUT // 2)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_LINK_TIMEOUT * 1000)


def describe_error(error: BaseException) -> str:
    if isinstance(error, BlockingIOError | TimeoutError):
        return "timed out"
    return (error.strerror if isinstance(error, OSError) else None) or str(error)


class Connection:
    """One thread may send while another receives. Any thread may call `shutdown`."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self.socket = tcp_socket

    @classmethod
    def open(cls, endpoint: Endpoint, credential: Credential, timeout: float = CONNECT_TIMEOUT) -> "Connection":
        """Connect and authenticate. `timeout` stays in force until `set_timeouts` is called."""
        connection = cls(socket.create_connection((endpoint.host, endpoint.port), timeout))
        try:
            connection.socket.setblocking(True)
            configure_socket(connection.socket)
            connection.set_timeouts(timeout, timeout)
            handshake = ClientHandshake(credential, endpoint.name)
            connection.socket.sendall(handshake.greeting)
            connection.socket.sendall(handshake.answer_challenge(connection.receive_bytes(CHALLENGE.size)))
        except BaseException:
            connection.close()
            raise
        return connection

    def set_timeouts(self, receive_timeout: float, send_timeout: float) -> None:
        """An operation that transfers nothing for this many seconds raises `BlockingIOError`. Zero means no limit."""
        for option, timeout in ((socket.SO_RCVTIMEO, receive_timeout), (socket.SO_SNDTIMEO, send_timeout)):
            self.socket.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", *divmod(int(timeout * 1e6), 10**6)))

    def send_message(self, message: object, payloads: Sequence[Payload] = ()) -> None:
        buffers = [encode_message(message), *payloads]
        index = 0
        while index < len(buffers):
            chunk = buffers[index : index + _IOV_MAX]
            sent_size = self.socket.sendmsg(chunk, (), socket.MSG_NOSIGNAL)
            if sent_size == sum(map(len, chunk)):
                index += _IOV_MAX
                continue
            while index < len(buffers) and sent_size >= len(buffers[index]):
                sent_size -= len(buffers[index])
                index += 1
            if sent_size:
                buffers[index] = memoryview(buffers[index])[sent_size:]

    def receive_message(
        self, decoder: "msgspec.msgpack.Decoder[_Message]", size_limit: int = MAX_CONTROL_MESSAGE_SIZE
    ) -> _Message:
        parser = MessageParser(decoder, size_limit)
        while size := parser.missing_size:
            parser.feed_bytes(self.socket.recv(size, socket.MSG_WAITALL))
        return next(parser)

    def receive_bytes(self, size: int) -> bytes:
        if size >= _HUGE_PAGE_THRESHOLD:
            content, view = allocate_bytes(size)
            with view:
                self._fill_buffer(view, math.inf)
            return content
        chunks = []
        while size:
            chunks.append(self.socket.recv(size, socket.MSG_WAITALL))
            if not chunks[-1]:
                raise ConnectionResetError("connection closed by the peer")
            size -= len(chunks[-1])
        return b"".join(chunks)  # Does not copy a single chunk.

    def receive_into(self, buffer: memoryview) -> None:
        """Fill `buffer`, which is pooled: a peer that trickles bytes times out like one that is silent."""
        self._fill_buffer(buffer, time.monotonic() + CONNECT_TIMEOUT + len(buffer) / MINIMUM_BYTES_PER_SECOND)

    def _fill_buffer(self, buffer: memoryview, deadline: float) -> None:
        while buffer:
            if time.monotonic() > deadline:
                raise TimeoutError
            received_size = self.socket.recv_into(buffer, 0, socket.MSG_WAITALL)
            if not received_size:
                raise ConnectionResetError("connection closed by the peer")
            buffer = buffer[received_size:]

    def shutdown(self) -> None:
        """Make every blocked and future operation fail."""
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Release the descriptor. No other thread may still be using the connection."""
        self.socket.close()
