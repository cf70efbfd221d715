"""Reusable request connections to receivers."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import TypeVar

from wedgeline.config import Credential
from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.messages import unwrap_reply
from wedgeline.rpc.read_statistics import ReadStatistics
from wedgeline.transport.connection import CONNECT_TIMEOUT, Connection, Endpoint

MAX_IDLE_CONNECTION_COUNT = 4  # The pool keeps at most this many idle connections for each receiver.
MAX_CONNECT_TIMEOUT = 3.0  # `close` cannot interrupt a handshake, so this bounds the delay at exit.

_Key = tuple[str, str | None]  # A receiver's name, and the registry id that the connection has selected.
_Value = TypeVar("_Value")


class QueueTimeoutError(UnavailableError):
    """The receiver is alive, but busy."""


def receive_reply(
    connection: Connection,
    reply_type: type[_Value],
    queue_timeout: float = float("inf"),
    on_queued: Callable[[], None] = lambda: None,
) -> _Value:
    """Return the next reply, or raise the error that it carries. The receiver may queue it for `queue_timeout`."""
    deadline = time.monotonic() + queue_timeout
    while isinstance(reply := connection.receive_message(data.data_reply_decoder), data.Queued):
        on_queued()
        if time.monotonic() > deadline:
            raise QueueTimeoutError(f"the request was queued for more than {queue_timeout:g} s")
    return unwrap_reply(reply, reply_type)


def open_data_connection(
    receiver: Endpoint, credential: Credential, registry_id: str | None, timeout: float = CONNECT_TIMEOUT
) -> Connection:
    """Connect for requests about the records of `registry_id`, or with None, for requests that need no registry."""
    connection = Connection.open(receiver, credential, timeout)
    try:
        if registry_id is not None:
            connection.send_message(data.SelectRegistry(registry_id))
            receive_reply(connection, data.RegistrySelected)
    except BaseException:
        connection.close()
        raise
    return connection


class ConnectionPool:
    def __init__(self, credential: Credential) -> None:
        self.statistics = ReadStatistics()
        self._credential = credential
        self._lock = threading.Lock()
        self._idle: defaultdict[_Key, list[Connection]] = defaultdict(list)
        self._busy: dict[Connection, _Key] = {}
        self._prepared: dict[_Key, Future[Connection]] = {}  # These are being opened, and no caller has taken them.
        self.is_closed = False

    def run_exchange(
        self,
        receiver: Endpoint,
        timeout: float,
        exchange: Callable[[Connection], _Value],
        registry_id: str | None = None,
    ) -> _Value:
        """Call `exchange`, which must be safe to repeat. It fails after `timeout` seconds of silence.

        `registry_id` is as in `open_data_connection`.
        """
        if connection := self.take_idle_connection(receiver, registry_id):
            try:
                return self._use_connection(connection, timeout, exchange)
            except ConnectionError:
                pass  # The receiver may have restarted since this connection was last used.
        start_time = time.monotonic()
        connection = self.open_connection(receiver, registry_id, min(timeout, MAX_CONNECT_TIMEOUT))
        self.statistics.add_amounts(connection_count=1, connection_seconds=time.monotonic() - start_time)
        return self._use_connection(connection, timeout, exchange)

    def _use_connection(
        self, connection: Connection, timeout: float, exchange: Callable[[Connection], _Value]
    ) -> _Value:
        is_reusable = False
        try:
            connection.set_timeouts(timeout, timeout)
            value = exchange(connection)
            is_reusable = True
            return value
        finally:
            self.return_connection(connection, is_reusable)

    def take_idle_connection(self, receiver: Endpoint, registry_id: str | None) -> Connection | None:
        """The caller passes the connection to `return_connection` afterwards."""
        key = receiver.name, registry_id
        with self._lock:
            if not self._idle[key]:
                return None
            self._busy[connection := self._idle[key].pop()] = key
            return connection

    def open_connection(self, receiver: Endpoint, registry_id: str | None, timeout: float) -> Connection:
        """The caller passes the connection to `return_connection` afterwards."""
        connection = open_data_connection(receiver, self._credential, registry_id, timeout)
        with self._lock:
            if self.is_closed:
                connection.close()
                raise UnavailableError("the client is closed")
            self._busy[connection] = receiver.name, registry_id
        return connection

    def start_connection(self, receiver: Endpoint, registry_id: str, executor: Executor) -> Future[Connection]:
        """Call `open_connection` on `executor`, unless `prepare_connection` has done that."""
        with self._lock:
            connecting = self._prepared.pop((receiver.name, registry_id), None)
        return connecting or executor.submit(self.open_connection, receiver, registry_id, MAX_CONNECT_TIMEOUT)

    def prepare_connection(self, receiver: Endpoint, registry_id: str, executor: Executor) -> None:
        """Open an idle connection in the background, unless there is one."""
        key = receiver.name, registry_id

        def keep_unless_taken(connecting: Future[Connection]) -> None:
            with self._lock:
                if self._prepared.get(key) is not connecting:
                    return
                del self._prepared[key]
            self.return_unused_connection(connecting)

        with self._lock:
            if self.is_closed or self._idle[key] or key in self._prepared:
                return
            connecting = executor.submit(self.open_connection, receiver, registry_id, MAX_CONNECT_TIMEOUT)
            self._prepared[key] = connecting
        connecting.add_done_callback(keep_unless_taken)

    def return_unused_connection(self, connecting: Future[Connection]) -> None:
        """`connecting` must be done."""
        if not connecting.cancelled() and not connecting.exception():
            self.return_connection(connecting.result(), is_reusable=True)

    def return_connection(self, connection: Connection, is_reusable: bool) -> None:
        """`is_reusable` says that the last reply has been read to its end."""
        with self._lock:
            idle = self._idle[self._busy.pop(connection)]
            if is_reusable and not self.is_closed and len(idle) < MAX_IDLE_CONNECTION_COUNT:
                idle.append(connection)
                return
        connection.close()  # This releases the GIL, so under the lock it would make every other thread queue.

    def close(self) -> None:
        with self._lock:
            self.is_closed = True
            for connection in self._busy:
                connection.shutdown()
            for idle in self._idle.values():
                while idle:
                    idle.pop().close()
