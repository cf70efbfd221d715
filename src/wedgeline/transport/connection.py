"""A blocking, authenticated TCP connection.

Timeouts are the kernel's (`SO_RCVTIMEO`, `SO_SNDTIMEO`). `socket.settimeout` would make the socket non-blocking,
which costs a system call and a GIL round trip for each few hundred kilobytes instead of one for each payload.
"""

import contextlib
import ctypes
import encodings.idna  # noqa: F401  A thread would import it at its first connection, which a fork may interrupt.
import errno
import os
import select
import signal
import socket
import struct
import threading
from collections.abc import Iterator, Sequence
from typing import Protocol, TypeVar

import msgspec

from wedgeline.config import IS_FREE_THREADED, Credential
from wedgeline.errors import WedgelineError
from wedgeline.protocol.codec import PREFIX_SIZE, decode_framed, decode_length, encode_message
from wedgeline.protocol.handshake import CHALLENGE, ClientHandshake
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.transport.memory import allocate_bytes
from wedgeline.transport.resolver import resolve_host

CONNECT_TIMEOUT = 2.0
DEAD_LINK_TIMEOUT = 10  # Seconds without a TCP acknowledgment, or with a zero window, until the kernel gives up.
_IOV_MAX = 1024
_MAX_POLL_TIMEOUT = 2e6  # `poll` takes its timeout as 32 bits of milliseconds.
_HUGE_PAGE_THRESHOLD = 4 << 20

_MAX_INLINE_SIZE = 1 << 16
# Each release hands the GIL to a waiting thread, which costs up to 0.1 ms in a virtual machine. Short calls that cannot
# block are therefore made through `ctypes.PyDLL`, which keeps it. See journal/decisions/past-the-gil.md.
libc_with_gil = ctypes.PyDLL(None, use_errno=True)
for _function in (libc_with_gil.recv, libc_with_gil.send):
    _function.argtypes = (ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_int)
    _function.restype = ctypes.c_ssize_t
libc_with_gil.eventfd_write.argtypes = (ctypes.c_int, ctypes.c_uint64)
_NO_SIGNAL_FLAG = int(socket.MSG_NOSIGNAL)
_SEND_FLAGS = int(socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
_RECEIVE_FLAGS, _PEEK_FLAGS, _MORE_FLAG = map(int, (socket.MSG_DONTWAIT, socket.MSG_PEEK, socket.MSG_MORE))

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
    # Within one machine nothing is lost or queued, and BBR's pacing costs an eighth of the rate.
    with contextlib.suppress(OSError):  # The peer has gone, or the host's administrator forbids the choice.
        if tcp_socket.getsockname()[0] == tcp_socket.getpeername()[0]:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_LINK_TIMEOUT // 2)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_LINK_TIMEOUT * 1000)


def block_sigpipe() -> None:
    """Make a write to a closed connection raise `BrokenPipeError` in this thread and in those that it starts.

    `sendfile` and event loops cannot pass `MSG_NOSIGNAL`, and a program may have restored the signal's default action.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])


def is_local_host(host: str) -> bool:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe_socket:
            probe_socket.bind(address)
    except OSError:
        return False
    return True


def describe_error(error: BaseException) -> str:
    if isinstance(error, BlockingIOError | TimeoutError):
        return "timed out"
    return (error.strerror if isinstance(error, OSError) else None) or str(error)


def _connect_socket(endpoint: Endpoint, timeout: float) -> socket.socket:
    *addresses, last_address = resolve_host(endpoint.host)
    for address in addresses:
        with contextlib.suppress(OSError):
            return socket.create_connection((address, endpoint.port), timeout)
    return socket.create_connection((last_address, endpoint.port), timeout)


def _pack_timeout(timeout: float) -> bytes:
    return struct.pack("ll", *divmod(int(timeout * 1e6), 10**6))


class Connection:
    """One thread may send while another receives. Any thread may call `shutdown`."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self.socket = tcp_socket
        self._receive_timeout = 0.0

    @classmethod
    def open(cls, endpoint: Endpoint, credential: Credential, timeout: float = CONNECT_TIMEOUT) -> "Connection":
        """Connect and authenticate. `timeout` stays in force until `set_timeouts` is called."""
        connection = cls(_connect_socket(endpoint, timeout))
        try:
            connection.socket.setblocking(True)
            configure_socket(connection.socket)
            connection.set_timeouts(timeout, timeout)
            handshake = ClientHandshake(credential, endpoint.name)
            connection.socket.sendall(handshake.greeting, socket.MSG_NOSIGNAL)
            answer = handshake.answer_challenge(connection.receive_bytes(CHALLENGE.size))
            connection.socket.sendall(answer, socket.MSG_NOSIGNAL)
        except BaseException:
            connection.close()
            raise
        return connection

    def set_timeouts(self, receive_timeout: float, send_timeout: float) -> None:
        """An operation that transfers nothing for this many seconds raises `BlockingIOError`. Zero means no limit."""
        self._receive_timeout = receive_timeout
        for option, timeout in ((socket.SO_RCVTIMEO, receive_timeout), (socket.SO_SNDTIMEO, send_timeout)):
            self.socket.setsockopt(socket.SOL_SOCKET, option, _pack_timeout(timeout))

    def limit_send_time(self, timeout: float) -> contextlib.AbstractContextManager[None]:
        """Make each `send_part` wait for at most `timeout` seconds."""
        return self._override_timeout(socket.SO_SNDTIMEO, timeout)

    def limit_receive_time(self, timeout: float) -> contextlib.AbstractContextManager[None]:
        """Make each system call that receives wait for at most `timeout` seconds."""
        return self._override_timeout(socket.SO_RCVTIMEO, timeout)

    @contextlib.contextmanager
    def _override_timeout(self, option: int, timeout: float) -> Iterator[None]:
        previous = self.socket.getsockopt(socket.SOL_SOCKET, option, len(packed := _pack_timeout(timeout)))
        self.socket.setsockopt(socket.SOL_SOCKET, option, packed)
        try:
            yield
        finally:
            self.socket.setsockopt(socket.SOL_SOCKET, option, previous)

    def try_send(self, data: bytes, flags: int = 0) -> int:
        """Return how many bytes the socket took without waiting: 0 after an error."""
        return max(int(libc_with_gil.send(self.socket.fileno(), data, len(data), _SEND_FLAGS | flags)), 0)

    def send_header(self, header: bytes) -> None:
        """Queue `header`, which TCP transmits with the payload that must follow."""
        if remainder := header[self.try_send(header, _MORE_FLAG) :]:
            self.socket.sendall(remainder, socket.MSG_NOSIGNAL)

    def _try_receive(self, size: int, flags: int = 0) -> bytes:
        # This object is never a shared constant, so the call may write into it.
        buffer = bytes(min(size, _MAX_INLINE_SIZE) + 1)
        received_size = libc_with_gil.recv(self.socket.fileno(), buffer, len(buffer) - 1, _RECEIVE_FLAGS | flags)
        return buffer[: max(received_size, 0)]

    def wait_until_readable(self, timeout: float | None = None) -> bool:
        if not IS_FREE_THREADED and self._try_receive(1, _PEEK_FLAGS):
            return True
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        return bool(poller.poll(timeout and timeout * 1000))

    def send_message(self, message: object, payloads: Sequence[Payload] = ()) -> None:
        self.send_buffers([encode_message(message), *payloads])

    def send_buffers(self, buffers: list[Payload]) -> None:
        while buffers:
            buffers = self.send_part(buffers)

    def send_part(self, buffers: list[Payload], flags: int = 0) -> list[Payload]:
        """Make one system call, and return what it has not sent."""
        chunk = buffers[:_IOV_MAX]
        sent_size = self.socket.sendmsg(chunk, (), _NO_SIGNAL_FLAG | flags)
        if sent_size == sum(map(len, chunk)):
            return buffers[_IOV_MAX:]
        index = 0
        while sent_size >= len(buffers[index]):
            sent_size -= len(buffers[index])
            index += 1
        return [memoryview(buffers[index])[sent_size:], *buffers[index + 1 :]]

    def receive_message(
        self, decoder: "msgspec.msgpack.Decoder[_Message]", size_limit: int = MAX_CONTROL_MESSAGE_SIZE
    ) -> _Message:
        prefix = self._receive_header_bytes(PREFIX_SIZE)
        return decode_framed(decoder, prefix, self._receive_header_bytes(decode_length(prefix, size_limit)))

    def _receive_header_bytes(self, size: int) -> bytes:
        content = b"" if IS_FREE_THREADED else self._try_receive(size)
        return content if len(content) == size else content + self.receive_bytes(size - len(content))

    def receive_bytes(self, size: int) -> bytes:
        if size >= _HUGE_PAGE_THRESHOLD:
            content, view = allocate_bytes(size)
            with view:
                self.fill_buffer(view)
            return content
        chunks = []
        while size:
            self._wait_despite_signals()
            chunks.append(self.socket.recv(size, socket.MSG_WAITALL))
            if not chunks[-1]:
                raise ConnectionResetError("connection closed by the peer")
            size -= len(chunks[-1])
        return b"".join(chunks)  # Does not copy a single chunk.

    def fill_buffer(self, buffer: memoryview) -> None:
        while buffer:
            self._wait_despite_signals()
            if not (received_size := self.socket.recv_into(buffer, 0, socket.MSG_WAITALL)):
                raise ConnectionResetError("connection closed by the peer")
            buffer = buffer[received_size:]

    def _wait_despite_signals(self) -> None:
        """Enforce the receive timeout on the main thread, where each signal restarts the timeout of the kernel."""
        timeout = self._receive_timeout
        is_exposed = 0 < timeout <= _MAX_POLL_TIMEOUT and threading.current_thread() is threading.main_thread()
        if is_exposed and not self.wait_until_readable(timeout):
            raise BlockingIOError(errno.EAGAIN, os.strerror(errno.EAGAIN))

    def shutdown(self) -> None:
        """Make every blocked and future operation fail."""
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Release the descriptor. No other thread may still be using the connection."""
        self.socket.close()
