"""Finds routes to the active coordinator. No I/O.

A round opens a connection to every registry node and sends `Ping`. A standby's connection is then turned into a relay,
unless the active coordinator answers directly within `RELAY_DELAY`. Each probe has its own timeout, so a node that
hangs delays no other. The connection to a node that has answered stays open for the next round of the same search,
because a handshake costs that node far more than a `Ping`.
"""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from wedgeline.errors import AuthenticationError
from wedgeline.protocol import control
from wedgeline.transport.connection import describe_error

PROBE_TIMEOUT = 2.0
MAX_PROBE_TIMEOUT = 16.0
RELAY_DELAY = 0.1
PROBE_PADDING = bytes(10 << 10)  # The padding is larger than a jumbo frame.
MIN_ROUND_INTERVAL = 0.1
MAX_ROUND_INTERVAL = 1.0
ROUND_BACKOFF = 1 / 8  # The interval between two rounds, as a fraction of the duration of the search.


@dataclass(frozen=True, slots=True)
class OpenConnection:
    connection_id: int
    node_name: str


@dataclass(frozen=True, slots=True)
class CloseConnection:
    connection_id: int


@dataclass(slots=True)
class Probe:
    node_name: str
    deadline: float
    is_relay: bool = False
    awaits_relay: bool = False  # A standby has answered. At `deadline`, the probe asks it to relay.


class CoordinatorSearch:
    def __init__(
        self,
        node_names: Sequence[str],
        emit_action: Callable[[OpenConnection | CloseConnection], None],
        send_request: Callable[[int, control.Request], None],
    ) -> None:
        self._node_names = node_names
        self._emit_action = emit_action
        self._send_request = send_request
        self.probes: dict[int, Probe] = {}  # The probes are keyed by connection id.
        self._idle_connection_ids: dict[str, int] = {}  # This maps a node name to the connection of its last probe.
        # The scale multiplies the interval between rounds, the timeout of a probe, and the delay of a relay.
        self.time_scale = 1.0
        self.round_interval_limit = math.inf  # This limits the interval after it is multiplied by `time_scale`.
        self.keeps_idle_connections = False  # With this flag, those connections stay open between searches too.
        # A handshake that its client has given up still costs the server, so retries could keep a busy one saturated.
        self.doubles_probe_timeouts = False
        # The timeouts are keyed by node name and `is_relay`, and are kept until a route is found.
        self._probe_timeouts: dict[tuple[str, bool], float] = {}
        # A path that drops large packets answers a small `Ping`. These nodes must prove that theirs does not.
        self.suspect_names: set[str] = set()
        self.problems: dict[str, str] = {}  # The problems are keyed by node name.
        self._authentication_errors: dict[str, AuthenticationError] = {}
        self._connection_ids = itertools.count()
        self._start_time = self._round_time = math.inf

    @property
    def wakeup_time(self) -> float:
        return min([self._round_time, *(probe.deadline for probe in self.probes.values())])

    @property
    def authentication_error(self) -> AuthenticationError | None:
        """Set if a majority of the nodes has another secret. A minority may merely be misconfigured."""
        errors = list(self._authentication_errors.values())
        return errors[0] if len(errors) > len(self._node_names) // 2 else None

    def start_rounds(self, now: float) -> None:
        if self._start_time == math.inf:
            self._start_time = self._round_time = now

    def stop_rounds(self) -> None:
        """Open probes continue, because one of them may find a better route."""
        self._start_time = self._round_time = math.inf
        while self._idle_connection_ids and not self.keeps_idle_connections:
            self._emit_action(CloseConnection(self._idle_connection_ids.popitem()[1]))

    def run_timers(self, now: float, excluded_name: str | None, needs_relay: bool) -> None:
        for connection_id, probe in list(self.probes.items()):
            if now < probe.deadline:
                continue
            if not probe.awaits_relay:
                if self.doubles_probe_timeouts:
                    key = probe.node_name, probe.is_relay
                    self._probe_timeouts[key] = 2 * self._get_probe_timeout(*key)
                self.fail_probe(connection_id, TimeoutError())
            elif needs_relay and not self._has_probe(probe.node_name, is_relay=True):
                self.probes[connection_id] = Probe(
                    probe.node_name, now + self._get_probe_timeout(probe.node_name, True), is_relay=True
                )
                self._send_request(connection_id, control.OpenRelay())
            else:
                self._finish_probe(connection_id)
        if now >= self._round_time:
            interval = min(max((now - self._start_time) * ROUND_BACKOFF, MIN_ROUND_INTERVAL), MAX_ROUND_INTERVAL)
            self._round_time = now + min(interval * self.time_scale, self.round_interval_limit)
            for name in self._node_names:
                if name != excluded_name:
                    self.start_probe(name, now)

    def _get_probe_timeout(self, node_name: str, is_relay: bool) -> float:
        return min(self._probe_timeouts.get((node_name, is_relay), PROBE_TIMEOUT * self.time_scale), MAX_PROBE_TIMEOUT)

    def start_probe(self, node_name: str, now: float) -> None:
        if node_name in self._node_names and not self._has_probe(node_name, is_relay=False):
            if (connection_id := self._idle_connection_ids.pop(node_name, None)) is None:
                connection_id = next(self._connection_ids)
                self._emit_action(OpenConnection(connection_id, node_name))
            self.probes[connection_id] = Probe(node_name, now + self._get_probe_timeout(node_name, False))
            self._send_request(connection_id, control.Ping(PROBE_PADDING if node_name in self.suspect_names else b""))

    def accept_probe(self, connection_id: int) -> None:
        """Leave the connection open for the caller."""
        self._authentication_errors.clear()
        self._probe_timeouts.clear()
        del self.probes[connection_id]

    def reject_probe(self, connection_id: int, pong: control.Pong) -> None:
        probe = self.probes[connection_id]
        if not probe.is_relay and not pong.is_active:
            self._authentication_errors.pop(probe.node_name, None)
            self.problems[probe.node_name] = pong.detail
            if pong.active_name and self._start_time < math.inf:
                probe.awaits_relay = True
                probe.deadline = self._start_time + RELAY_DELAY * self.time_scale
                return
        self._finish_probe(connection_id)

    def _finish_probe(self, connection_id: int) -> None:
        """End a probe that its node has answered, but that has found no better route."""
        probe = self.probes[connection_id]
        if probe.is_relay or (self._start_time == math.inf and not self.keeps_idle_connections):
            self._close_probe(connection_id)
        else:
            del self.probes[connection_id]
            self._idle_connection_ids[probe.node_name] = connection_id

    def fail_idle_connection(self, connection_id: int) -> None:
        """Forget `connection_id` if it is kept for the next round."""
        for node_name, idle_id in list(self._idle_connection_ids.items()):
            if idle_id == connection_id:
                del self._idle_connection_ids[node_name]
                self._emit_action(CloseConnection(connection_id))

    def fail_probe(self, connection_id: int, error: Exception) -> None:
        probe = self.probes[connection_id]
        if not probe.is_relay:
            self.problems[probe.node_name] = describe_error(error)
            if isinstance(error, AuthenticationError):
                self._authentication_errors[probe.node_name] = error
        self._close_probe(connection_id)

    def _close_probe(self, connection_id: int) -> None:
        del self.probes[connection_id]
        self._emit_action(CloseConnection(connection_id))

    def _has_probe(self, node_name: str, is_relay: bool) -> bool:
        return any(probe.node_name == node_name and probe.is_relay == is_relay for probe in self.probes.values())
