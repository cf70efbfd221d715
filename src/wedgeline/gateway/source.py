"""One ZeroMQ PULL connection to a detector."""

import logging
import time
from collections.abc import Iterator

from wedgeline.errors import ConfigurationError, InvalidRequestError
from wedgeline.protocol.records import Payload

try:
    import zmq
    from zmq.utils.monitor import recv_monitor_message
except ImportError:
    raise ConfigurationError("pyzmq is not installed: run pip install 'wedgeline[gateway]'") from None

logger = logging.getLogger(__name__)

MAX_COPIED_SIZE = 32 << 10  # Below this, a copy is cheaper than a view, which can also pin a larger buffer.
RECONNECT_TIMEOUT = 1.0  # ZeroMQ announces its own retry at once after a disconnection.
_NO_WAIT = int(zmq.NOBLOCK)


class Source:
    def __init__(self, context: "zmq.Context[zmq.Socket[bytes]]", endpoint: str, queue_length: int) -> None:
        self.endpoint = endpoint
        self.is_connected = False
        self.socket = context.socket(zmq.PULL)
        self.socket.rcvhwm = queue_length
        # A PULL socket never sends, so only keepalive detects a detector that was switched off.
        self.socket.tcp_keepalive, self.socket.tcp_keepalive_cnt = 1, 5
        self.socket.tcp_keepalive_idle = self.socket.tcp_keepalive_intvl = 2
        self.socket.ipv6 = "[" in endpoint
        self.monitor = self.socket.get_monitor_socket(
            zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED | zmq.EVENT_CONNECT_RETRIED
        )
        self._reconnect_time: float | None = None
        self._previous_size = 0
        try:
            self.socket.connect(endpoint)
        except zmq.ZMQError:
            raise InvalidRequestError(f"endpoint {endpoint!r} is invalid: use tcp://HOST:PORT") from None

    def iter_messages(self, max_count: int, max_bytes: int) -> Iterator[Payload]:
        """Yield the messages that have arrived, until either limit is reached."""
        receive = self.socket.recv
        payload: Payload
        for _ in range(max_count):
            try:
                if self._previous_size < MAX_COPIED_SIZE:
                    payload = receive(_NO_WAIT)
                else:
                    payload = receive(_NO_WAIT, False).buffer
            except zmq.Again:
                return
            self._previous_size = len(payload)
            yield payload
            if (max_bytes := max_bytes - self._previous_size) <= 0:
                return

    def handle_connection_event(self) -> None:
        event = recv_monitor_message(self.monitor)["event"]
        self._reconnect_time = time.monotonic() + RECONNECT_TIMEOUT if event == zmq.EVENT_DISCONNECTED else None
        is_connected = event == zmq.EVENT_HANDSHAKE_SUCCEEDED
        if is_connected:
            logger.info("connected to the detector", extra={"event": "connected", "endpoint": self.endpoint})
        elif self.is_connected:
            logger.warning("the detector disconnected", extra={"event": "disconnected", "endpoint": self.endpoint})
        self.is_connected = is_connected

    def reconnect_if_abandoned(self) -> None:
        """ZeroMQ never reconnects after a protocol error. Call only with an empty queue, which this would discard."""
        if self._reconnect_time is not None and time.monotonic() > self._reconnect_time:
            self._reconnect_time = None
            logger.error(
                "the endpoint did not answer as a ZeroMQ PUSH socket; check its port",
                extra={"event": "protocol_error", "endpoint": self.endpoint},
            )
            self.socket.disconnect(self.endpoint)
            self.socket.connect(self.endpoint)


class SourceGroup:
    def __init__(self, endpoints: list[str], queue_length: int) -> None:
        self._context = zmq.Context(io_threads=len(endpoints))
        self._poller = zmq.Poller()
        try:
            self.sources = [Source(self._context, endpoint, queue_length) for endpoint in endpoints]
        except InvalidRequestError:
            self.close()
            raise
        for source in self.sources:
            self._poller.register(source.socket, zmq.POLLIN)
            self._poller.register(source.monitor, zmq.POLLIN)

    def wait_for_messages(self, timeout: float) -> list[Source]:
        ready_sockets = dict(self._poller.poll(round(timeout * 1000)))
        for source in self.sources:
            if source.monitor in ready_sockets:
                source.handle_connection_event()
            elif source.socket not in ready_sockets:
                source.reconnect_if_abandoned()
        return [source for source in self.sources if source.socket in ready_sockets]

    def close(self) -> None:
        self._context.destroy(linger=0)
