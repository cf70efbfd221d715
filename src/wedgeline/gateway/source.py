"""The connection to one ZeroMQ socket of a detector, read by a thread of its own.

The kernel copies a large message straight into the buffer from which it is sent, with the GIL released once. Small
messages share one system call. libzmq allows neither; see journal/decisions/gateway-receive-path.md.

A PUSH socket discards the messages that it has queued for a connection when that connection ends. So once the peer has
sent a ZeroMQ greeting, no timeout closes the connection. Keepalive probes go on through any outage: a detector that
has restarted answers one with a reset, and the gateway then reconnects. See journal/decisions/gateway-connections.md.

A *probe* shows that the detector has nothing queued for a connection. A PONG follows all that is in the TCP buffers,
and the detector's socket holds further messages only while those are full. So a PONG is proof if no message has arrived
since its PING. A refused connection is proof too, because there is then no socket that could hold a message.

A peer that knows no PING can give no proof. Its probe waits for the retransmission that TCP may still owe from an
earlier outage, and then until an outage of the link would have shown. It ends at the next pause between messages,
because a backlog arrives without one. Messages do not restart the wait, or a busy detector's probe would never end.
"""

import contextlib
import logging
import mmap
import re
import socket
import struct
import threading
import time
from collections.abc import Callable

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.gateway import zmtp
from wedgeline.gateway.messages import ConnectionEnded, Event, MessageParser, MessageRejected
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool

logger = logging.getLogger(__name__)

READ_SIZE = 1 << 20
MAX_QUEUED_SIZE = 2 << 20  # A larger message is rarely whole in the socket's receive buffer.
MAX_MESSAGE_SIZE = 1 << 30  # An image between `MAX_FRAME_SIZE` and this is read only to record its gap.
CONNECT_TIMEOUT = 2.0
GREETING_TIMEOUT = 30.0
KEEPALIVE_INTERVAL = 1
MAX_USER_TIMEOUT_MS = 2**31 - 1  # This is 24 days. The timeout overrides `TCP_KEEPCNT`, whose maximum is 127 probes.
LINK_DOWN_SECONDS = 3 * KEEPALIVE_INTERVAL
OUTAGE_DETECTION_SECONDS = LINK_DOWN_SECONDS + KEEPALIVE_INTERVAL
MAX_RETRANSMISSION_DELAY = 120.0  # TCP doubles its delay during an outage, and Linux limits it to this.
CATCH_UP_FACTOR = 10  # A cluster at 90% load needs 9 times the duration of an outage to save its backlog.
SPACE_POLL_INTERVAL = 0.002
DRAIN_TIMEOUT = 1.0  # `drain_sources` reads messages that keep arriving for at most this many seconds.
DRAIN_IDLE_INTERVAL = 0.05
RECONNECT_DELAY = 0.1
PROTOCOL_ERROR_DELAY = 1.0
MAX_SOCKET_PATH_SIZE = 107
# The fields are `tcpi_last_data_recv` and `tcpi_last_ack_recv`, in milliseconds.
_TCP_INFO_IDLE_TIMES = struct.Struct("52xII")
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
    """Reconnects until `close`. `on_loss` gets the size of a message that could not be read, and the cause.

    `on_disconnect` follows the last message of a connection, unless `close` has ended it with no message in transit.
    """

    def __init__(
        self,
        endpoint: str,
        pool: FramePool,
        on_messages: Callable[[list[Payload]], None],
        on_loss: Callable[[int, str], None],
        on_disconnect: Callable[[], object],
        pattern: zmtp.Pattern = zmtp.PULL,
    ) -> None:
        super().__init__(name="wedgeline-endpoint", daemon=True)
        self.endpoint = endpoint
        self.is_connected = False
        self.is_link_down = False  # The source is connected, and the detector's host answers no keepalive probe.
        self._catch_up_deadline = 0.0
        self.is_idle = True  # The source waits for the first byte of a message.
        self.read_count = 0
        self.confirmed_probe_number = self._probe_number = 0
        self._ping: tuple[socket.socket, int] | None = None  # This connection owes a PONG for this probe.
        self._is_quiet = False  # No message has arrived since the latest PING.
        self._supports_ping = False
        self._retransmission_deadline = 0.0
        self._timed_probe: tuple[socket.socket, int] | None = None  # This connection has no PING for this probe.
        # That probe ends if the source stays idle from this time on, with this `read_count`.
        self._pause_time, self._pause_read_count = 0.0, 0
        self._address = parse_endpoint(endpoint)
        self._pool, self._on_messages, self._on_loss = pool, on_messages, on_loss
        self._on_disconnect, self._pattern = on_disconnect, pattern
        self._was_silent_at_close = False
        self._socket: socket.socket | None = None
        self._is_closed = threading.Event()

    @property
    def is_reachable(self) -> bool:
        return self.is_connected and not self.is_link_down

    @property
    def is_silent(self) -> bool:
        """Return whether the detector may have messages that cannot reach this source."""
        return self._was_silent_at_close if self._is_closed.is_set() else not self.is_reachable

    @property
    def is_catching_up(self) -> bool:
        """Return whether messages may come from the detector's backlog of an outage."""
        return time.monotonic() < self._catch_up_deadline and not self._is_closed.is_set()

    def close(self, has_backlog: bool = False) -> None:
        """The thread still passes on the whole messages that the kernel has received."""
        self._was_silent_at_close = has_backlog or self.is_silent
        self._is_closed.set()
        if self._socket is not None:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def check_link(self) -> None:
        """Update `is_link_down`, and log a change. Called from another thread, while this one blocks in a read."""
        idle_seconds = 0.0
        if self.is_connected and self._socket and not isinstance(self._address, str):
            with contextlib.suppress(OSError):  # The connection has just ended.
                info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_IDLE_TIMES.size)
                idle_seconds = min(_TCP_INFO_IDLE_TIMES.unpack(info)) / 1000
        was_link_down, self.is_link_down = self.is_link_down, idle_seconds > LINK_DOWN_SECONDS
        if self.is_link_down:
            self._catch_up_deadline = max(self._catch_up_deadline, time.monotonic() + CATCH_UP_FACTOR * idle_seconds)
            self._retransmission_deadline = time.monotonic() + min(idle_seconds, MAX_RETRANSMISSION_DELAY)
        if self.is_link_down and not was_link_down:
            message = "the detector does not answer; the connection stays open for the images that it has queued"
            self._log_event(logging.WARNING, "link_down", message)
        elif was_link_down and not self.is_link_down and self.is_connected:
            self._log_event(logging.INFO, "link_up", "the detector answers again")

    def probe_queue(self, number: int) -> None:
        """Repeat the call until `confirmed_probe_number` is `number`."""
        self._probe_number, connection, ping = number, self._socket, self._ping
        if number <= self.confirmed_probe_number or not self.is_connected or connection is None:
            return
        if not self._supports_ping:
            now, read_count = time.monotonic(), self.read_count
            if self._timed_probe != (connection, number) or now < self._retransmission_deadline:
                self._timed_probe, self._pause_time = (connection, number), now + OUTAGE_DETECTION_SECONDS
            elif not self.is_idle or read_count != self._pause_read_count:
                self._pause_time, self._pause_read_count = max(self._pause_time, now), read_count
            elif now - self._pause_time > DRAIN_IDLE_INTERVAL:
                self.confirmed_probe_number = number
        elif self.is_idle and (ping is None or ping[0] is not connection):
            self._is_quiet, self._ping = True, (connection, number)
            _send_without_waiting(connection, zmtp.PING)

    def send_bytes(self, data: bytes) -> None:
        """Send a few whole frames on the present connection, if there is one. The call does not block."""
        if self.is_connected and (connection := self._socket):
            _send_without_waiting(connection, data)

    def run(self) -> None:
        delay, logged_cause, peer_type = 0.0, None, self._pattern.peer_types[0]
        while not self._is_closed.wait(delay):
            delay, cause = RECONNECT_DELAY, "the detector closed the connection"
            probe_number = self._probe_number
            try:
                with self._connect() as self._socket:
                    logged_cause = None
                    if not self._is_closed.is_set():
                        self._supports_ping = _perform_handshake(self._socket, self._pattern)
                        self.is_connected = True
                        self._log_event(logging.INFO, "connected", "connected to the detector")
                        self._receive_messages(self._socket)
            except ProtocolError as error:
                message = f"the endpoint did not answer as a ZeroMQ {peer_type} socket; check its port"
                delay, cause = PROTOCOL_ERROR_DELAY, str(error)
                if not self._is_closed.is_set():
                    self._log_event(logging.ERROR, "protocol_error", message, error=cause)
            except OSError as error:
                cause = str(error)
                if isinstance(error, ConnectionRefusedError | FileNotFoundError):
                    self.confirmed_probe_number = probe_number
                if not self.is_connected and cause != logged_cause:
                    logged_cause = cause
                    message = "cannot connect to the detector, and keeps trying; check the endpoint"
                    self._log_event(logging.WARNING, "connect_failed", message, error=cause)
            if self.is_connected and (self._was_silent_at_close or not self._is_closed.is_set()):
                self._on_disconnect()
                self._log_event(logging.WARNING, "disconnected", "the detector disconnected", error=cause)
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
        # A PULL socket sends nothing, so only keepalive detects a detector that has restarted.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, MAX_USER_TIMEOUT_MS)
        return connection

    def _receive_messages(self, connection: socket.socket) -> None:
        # A slice of an mmap is `bytes`, unlike a slice of a bytearray.
        data = mmap.mmap(-1, READ_SIZE, mmap.MAP_PRIVATE)
        view = memoryview(data)
        offset = end = 0
        read_limit, read_size = 0, self._pattern.read_size
        while True:
            messages, commands, offset, large_size = zmtp.parse_frames(data, offset, end, MIN_POOLED_SIZE)
            if reply := b"".join(map(zmtp.create_reply, commands)):
                with contextlib.suppress(OSError):  # Messages that have arrived can still be read.
                    connection.sendall(reply)
            if messages or large_size:
                self._is_quiet = False
            if commands and self._ping and any(command.startswith(zmtp.PONG_PREFIX) for command in commands):
                if self._is_quiet:
                    self.confirmed_probe_number = self._ping[1]
                self._ping = None
            if messages:
                self._on_messages(messages)
            if offset + large_size > end:
                read_limit = self._pattern.lookahead_size  # The next body is probably large too, and is not copied.
                end = self._receive_large_message(connection, large_size, view[offset:end], view[:read_limit])
                offset = 0
            elif large_size:
                self._receive_large_message(connection, large_size, view[offset : offset + large_size], view[:0])
                offset += large_size
            else:
                data.move(0, offset, end := end - offset)
                offset = 0
                self.is_idle = not end
                if not (size := connection.recv_into(view[end : read_limit if end < read_limit else end + read_size])):
                    break
                self.is_idle = False
                end += size
                read_limit = 0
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


def create_source(endpoint: str, pool: FramePool, offer_events: Callable[[list[Event], bool], bool]) -> Source:
    """`offer_events` may decline events that do not fit, by returning False, only if its second argument is True.

    A source waits for space only after an outage of its link. The detector then sends its backlog at the speed of the
    link, and has shown that it can hold it, so to drop what does not fit would lose images for nothing.
    """

    def handle_messages(payloads: list[Payload]) -> None:
        if not offer_events(parser.parse_messages(payloads), source.is_catching_up):
            for payload in payloads:
                events = parser.parse_messages([payload])
                while not offer_events(events, source.is_catching_up):
                    time.sleep(SPACE_POLL_INTERVAL)

    def handle_loss(size: int, error: str) -> None:
        offer_events([MessageRejected(size, error, is_lost=True)], False)

    parser = MessageParser()
    source = Source(endpoint, pool, handle_messages, handle_loss, lambda: offer_events([ConnectionEnded()], False))
    return source


def drain_sources(sources: list[Source]) -> None:
    """Close `sources` once all are idle, and wait until their last messages have been passed on."""
    deadline = time.monotonic() + DRAIN_TIMEOUT
    busy_sources = sources
    while busy_sources and time.monotonic() < deadline:
        read_counts = {source: source.read_count for source in sources}
        time.sleep(DRAIN_IDLE_INTERVAL)
        busy_sources = [source for source in sources if not source.is_idle or source.read_count != read_counts[source]]
    for source in sources:
        source.close(has_backlog=source in busy_sources)
    for source in sources:
        if source.is_connected:  # Any other source may be blocked in a name lookup, and will pass on no message.
            source.join()


def _send_without_waiting(connection: socket.socket, data: bytes) -> None:
    with contextlib.suppress(OSError):  # The connection has just ended.
        connection.send(data, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)


def _fill_buffer(connection: socket.socket, buffer: memoryview) -> None:
    while buffer:
        if not (size := connection.recv_into(buffer, 0, socket.MSG_WAITALL)):
            raise ConnectionResetError("the peer closed the connection")
        buffer = buffer[size:]


def _receive_bytes(connection: socket.socket, size: int) -> bytes:
    _fill_buffer(connection, buffer := memoryview(bytearray(size)))
    return bytes(buffer)


def _perform_handshake(connection: socket.socket, pattern: zmtp.Pattern) -> bool:
    """Return whether the peer answers a PING."""
    connection.settimeout(GREETING_TIMEOUT)
    try:
        connection.sendall(zmtp.GREETING)
        zmtp.validate_version(greeting := _receive_bytes(connection, zmtp.VERSION_END))
        connection.settimeout(None)
        zmtp.validate_mechanism(
            greeting := greeting + _receive_bytes(connection, len(zmtp.GREETING) - zmtp.VERSION_END)
        )
        connection.sendall(pattern.opening)
        data = b""  # Read byte by byte, so that the first message stays in the socket.
        while not (frames := zmtp.parse_frames(data, 0, len(data), 1)).offset:
            data += _receive_bytes(connection, 1)
        zmtp.validate_ready(frames, pattern)
    except OSError as error:
        raise ProtocolError(f"the handshake failed: {error}") from None
    return zmtp.supports_ping(greeting)
