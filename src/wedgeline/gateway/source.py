"""The connection to one ZeroMQ PUSH socket of a detector, read by a thread of its own.

The kernel copies a large message straight into the buffer from which it is sent, with the GIL released once. Small
messages share one system call. libzmq allows neither; see journal/gateway-receive-path.md.
"""

import contextlib
import logging
import mmap
import re
import socket
import threading
from collections.abc import Callable

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.gateway import zmtp
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool

logger = logging.getLogger(__name__)

READ_SIZE = 1 << 20
MAX_QUEUED_SIZE = 2 << 20  # A larger message is rarely whole in the socket's receive buffer.
MAX_MESSAGE_SIZE = 1 << 30  # An image between `MAX_FRAME_SIZE` and this is read only to record its gap.
CONNECT_TIMEOUT = 2.0
HANDSHAKE_TIMEOUT = 30.0
RECONNECT_DELAY = 0.1
PROTOCOL_ERROR_DELAY = 1.0
MAX_SOCKET_PATH_SIZE = 107
_TCP_ENDPOINT = re.compile(r"tcp://(?:\[([\w:.%-]+)\]|((?:[\w-]{1,63}\.)*[\w-]{1,63}\.?)):(\d{1,5})", re.ASCII)


def parse_endpoint(endpoint: str) -> tuple[str, int] | str:
    """Return the host and the port, or the address of a Unix socket."""
    if (match := _TCP_ENDPOINT.fullmatch(endpoint)) and 0 < int(match[3]) < 1 << 16:
        return match[1] or match[2], int(match[3])
    scheme, _, path = endpoint.partition("://")
    if scheme == "ipc" and 0 < len(path.encode(errors="replace")) <= MAX_SOCKET_PATH_SIZE:
        return re.sub("^@", "\0", path)
    raise InvalidRequestError(f"endpoint {endpoint!r} is invalid: use tcp://HOST:PORT")


class Source(threading.Thread):
    """Reconnects until `close`. `on_loss` gets the size of a message that could not be read, and the cause."""

    def __init__(
        self,
        endpoint: str,
        pool: FramePool,
        on_messages: Callable[[list[Payload]], None],
        on_loss: Callable[[int, str], None],
    ) -> None:
        super().__init__(name="wedgeline-endpoint", daemon=True)
        self.endpoint = endpoint
        self.is_connected = False
        self.is_idle = True  # It waits for the first byte of a message.
        self.read_count = 0
        self._address = parse_endpoint(endpoint)
        self._pool, self._on_messages, self._on_loss = pool, on_messages, on_loss
        self._socket: socket.socket | None = None
        self._is_closed = threading.Event()

    def close(self) -> None:
        """The thread still passes on the whole messages that the kernel has received."""
        self._is_closed.set()
        if self._socket is not None:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def run(self) -> None:
        delay = 0.0
        while not self._is_closed.wait(delay):
            delay = RECONNECT_DELAY
            try:
                with contextlib.suppress(OSError), self._connect() as self._socket:
                    if not self._is_closed.is_set():
                        _perform_handshake(self._socket)
                        self.is_connected = True
                        self._log_event(logging.INFO, "connected", "connected to the detector")
                        self._receive_messages(self._socket)
            except ProtocolError as error:
                message = "the endpoint did not answer as a ZeroMQ PUSH socket; check its port"
                self._log_event(logging.ERROR, "protocol_error", message, error=str(error))
                delay = PROTOCOL_ERROR_DELAY
            if self.is_connected and not self._is_closed.is_set():
                self._log_event(logging.WARNING, "disconnected", "the detector disconnected")
            self.is_connected = False
            self.is_idle = True

    def _log_event(self, level: int, event: str, message: str, **fields: str) -> None:
        logger.log(level, message, extra={"event": event, "endpoint": self.endpoint, **fields})

    def _connect(self) -> socket.socket:
        if isinstance(self._address, str):
            with contextlib.ExitStack() as stack:
                connection = stack.enter_context(socket.socket(socket.AF_UNIX))
                connection.connect(self._address)
                stack.pop_all()
            return connection
        connection = socket.create_connection(self._address, CONNECT_TIMEOUT)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A PULL socket sends nothing, so only keepalive detects a detector that was switched off.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in ((socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 5)):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        return connection

    def _receive_messages(self, connection: socket.socket) -> None:
        data = mmap.mmap(-1, READ_SIZE, mmap.MAP_PRIVATE)  # Unlike that of a bytearray, its slice is `bytes`.
        view = memoryview(data)
        offset = end = 0
        read_limit = READ_SIZE
        while True:
            messages, commands, offset, large_size = zmtp.parse_frames(data, offset, end, MIN_POOLED_SIZE)
            if reply := b"".join(map(zmtp.create_reply, commands)):
                with contextlib.suppress(OSError):  # Messages that have arrived can still be read.
                    connection.sendall(reply)
            if messages:
                self._on_messages(messages)
            if offset + large_size > end:
                read_limit = zmtp.MAX_HEADER_SIZE  # The next body is probably large too, and should not be copied.
                end = self._receive_large_message(connection, large_size, view[offset:end], view[:read_limit])
                offset = 0
            elif large_size:
                self._receive_large_message(connection, large_size, view[offset : offset + large_size], view[:0])
                offset += large_size
            else:
                data.move(0, offset, end := end - offset)
                offset = 0
                self.is_idle = not end
                if not (size := connection.recv_into(view[end : read_limit if end < read_limit else READ_SIZE])):
                    break
                self.is_idle = False
                end += size
                read_limit = READ_SIZE
            self.read_count += 1
        if end:
            self._on_loss(end, "the connection ended within the message")

    def _receive_large_message(
        self, connection: socket.socket, size: int, prefix: memoryview, next_header: memoryview
    ) -> int:
        """Receive the rest of the message that starts with `prefix`. Return the bytes received into `next_header`."""
        try:
            payload = self._allocate_message(size)
        except (MemoryError, OSError) as error:
            self._on_loss(size, f"cannot allocate the message: {error}")
            discarded = memoryview(bytearray(READ_SIZE))
            for remaining_size in range(size - len(prefix), 0, -READ_SIZE):
                _fill_buffer(connection, discarded[:remaining_size])
            return 0
        payload[: (received_size := len(prefix))] = prefix
        try:
            if 0 < size - received_size <= MAX_QUEUED_SIZE:  # A reader that is behind then waits for the GIL only once.
                received_size += connection.recvmsg_into([payload[received_size:], next_header])[0]
            _fill_buffer(connection, payload[received_size:])
        except OSError:
            self._on_loss(size, "the connection ended within the message")
            raise
        self._on_messages([payload])
        return max(received_size - size, 0)

    def _allocate_message(self, size: int) -> memoryview:
        if size > MAX_MESSAGE_SIZE:
            raise MemoryError(f"it has {size} bytes, expected at most {MAX_FRAME_SIZE}")
        return self._pool.allocate_buffer(size) if size <= MAX_FRAME_SIZE else memoryview(mmap.mmap(-1, size))


def _fill_buffer(connection: socket.socket, buffer: memoryview) -> None:
    while buffer:
        if not (size := connection.recv_into(buffer, 0, socket.MSG_WAITALL)):
            raise ConnectionResetError("the peer closed the connection")
        buffer = buffer[size:]


def _receive_bytes(connection: socket.socket, size: int) -> bytes:
    _fill_buffer(connection, buffer := memoryview(bytearray(size)))
    return bytes(buffer)


def _perform_handshake(connection: socket.socket) -> None:
    connection.settimeout(HANDSHAKE_TIMEOUT)
    try:
        connection.sendall(zmtp.GREETING)
        zmtp.validate_version(greeting := _receive_bytes(connection, zmtp.VERSION_END))
        zmtp.validate_mechanism(greeting + _receive_bytes(connection, len(zmtp.GREETING) - zmtp.VERSION_END))
        connection.sendall(zmtp.READY)
        data = b""  # Read byte by byte, so that the first message stays in the socket.
        while not (frames := zmtp.parse_frames(data, 0, len(data), 1)).offset:
            data += _receive_bytes(connection, 1)
        zmtp.validate_ready(frames)
    except OSError as error:
        raise ProtocolError(f"the handshake failed: {error}") from None
    connection.settimeout(None)
