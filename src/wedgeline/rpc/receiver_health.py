"""Orders receivers so that the *suspected* ones come last: those that are down in the registry, or have failed here.

The registry's report spares a new client the timeouts. A client's own failures cover the time before that report, a
registry that is unavailable, and a receiver that only this host cannot reach.

A receiver that has failed stays suspected until it completes a handshake. That probe runs in the background, because a
silent receiver would otherwise cost some read its whole timeout after each `PROBE_INTERVAL`. The order only affects
speed: a caller still tries every receiver.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterable

from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.rpc.connection_pool import MAX_CONNECT_TIMEOUT, ConnectionPool
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.transport.connection import CONNECTION_ERRORS

PROBE_INTERVAL = 5.0  # Seconds from a failure to the next probe. Only a caller of `sort_receivers` starts one.
MAX_PROBE_THREAD_COUNT = 8


def format_problems(problems: dict[str, str]) -> str:
    """`problems` has the latest problem of each receiver, by name."""
    return "; ".join(f"{name}: {text}" for name, text in sorted(problems.items())) or "every receiver answered"


class ReceiverHealth:
    """Thread-safe."""

    def __init__(self, connections: ConnectionPool, get_down_names: Callable[[], frozenset[str]]) -> None:
        self._connections, self._get_down_names = connections, get_down_names
        self._executor = DaemonExecutor(MAX_PROBE_THREAD_COUNT, "wedgeline-probe")
        self._lock = threading.Lock()
        # The time of the next probe of each failed receiver, by name. It is infinite while a probe is pending.
        self.probe_times: dict[str, float] = {}

    def record_failure(self, receiver: ReceiverInfo) -> None:
        with self._lock:
            self.probe_times.setdefault(receiver.name, time.monotonic() + PROBE_INTERVAL)

    def is_suspected(self, receiver: ReceiverInfo) -> bool:
        return receiver.name in self.probe_times or receiver.name in self._get_down_names()

    def sort_receivers(self, receivers: Iterable[ReceiverInfo]) -> list[ReceiverInfo]:
        """Return `receivers` with the failed ones and then the down ones last, and start the probes that are due."""
        receivers, down_names = list(receivers), self._get_down_names()
        if not (self.probe_times or down_names):
            return receivers
        with self._lock:
            now = time.monotonic()
            for receiver in receivers:
                if self.probe_times.get(receiver.name, math.inf) <= now and receiver.name not in down_names:
                    with contextlib.suppress(RuntimeError):  # The client is closed.
                        self._executor.submit(self._probe_receiver, receiver)
                        self.probe_times[receiver.name] = math.inf
            return sorted(receivers, key=lambda each: 2 if each.name in down_names else each.name in self.probe_times)

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    def _probe_receiver(self, receiver: ReceiverInfo) -> None:
        try:
            connection = self._connections.open_connection(receiver, None, MAX_CONNECT_TIMEOUT)
        except CONNECTION_ERRORS:
            with self._lock:
                self.probe_times[receiver.name] = time.monotonic() + PROBE_INTERVAL
        else:
            with self._lock:
                self.probe_times.pop(receiver.name, None)
            self._connections.return_connection(connection, is_reusable=False)
