"""A client's side of the control protocol, without I/O: events in, actions out.

Rules:
- Calls use one route: a connection to the active coordinator, directly or through a standby that relays.
- Every unanswered call is repeated on each new route. An abandoned query is withdrawn, so that it adds no load.
- A route is never closed before another has answered, because closing it would revoke the client's leases.
- A route that answers no `Ping` gives way to any route to the same coordinator, unless the queue of that coordinator
  explains the silence. One that answers, but confirms no call, gives way only to a higher epoch. A relay also gives way
  to a direct route. A new connection along the path of the present route must first carry a large `Ping` both ways,
  because that path may drop only large packets.
- Pings and searches add load to a coordinator that is merely busy. The timers of a client that claims wedges are
  therefore longer in proportion to the number of clients, which bounds that load. Senders and receivers keep theirs.
- The timers of every client are also longer while the coordinator says that calls wait in its queue, or for etcd. That
  ends with the first answer that says otherwise, with the route, or after `BUSY_DELAY_LIFETIME` without an answer.
- The overload never delays the search for a successor. That search asks only the standbys, on connections that stay
  open until the overload ends, so it adds no load to the busy coordinator.

The driver calls `take_actions` after each event and at `wakeup_time`. It queues what is sent on a connection that is
still being opened.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import msgspec

from wedgeline.errors import ProtocolError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE, validate_range
from wedgeline.protocol.messages import Failure, Position, format_call_key
from wedgeline.rpc.coordinator_search import CloseConnection, CoordinatorSearch, OpenConnection
from wedgeline.transport.connection import describe_error

# A `Ping` is sent after this many seconds without a byte from the route: with a call that is due, with only parked
# calls, and with no call. The last keeps an idle client's leases, which the coordinator's TCP keepalive would end.
DUE_PING_DELAY = 0.25
PARKED_PING_DELAY = 1.0
IDLE_PING_DELAY = 3.0
PONG_TIMEOUT = 0.5
MAX_PONG_TIMEOUT = 8.0
LARGE_REQUEST_SIZE = 16 << 10
MAX_REQUEST_SIZE = MAX_CONTROL_MESSAGE_SIZE - 1024  # The other fields of a `Call` take less than the difference.
CONFIRMATION_TIMEOUT = 0.5  # A call that is this late starts a search for a higher epoch.
FIRST_DIRECT_PROBE_DELAY = 0.3  # A relay that a mere takeover has caused must end before status reports it.
DIRECT_PROBE_INTERVAL = 3.0  # While the route is a relay.
UNSCALED_CLIENT_COUNT = 2000  # With more clients, the timers of workers are longer.
UNSCALED_BUSY_DELAY = 0.125  # With a higher `Answer.busy_delay`, the timers are longer in proportion.
MAX_BUSY_SCALE = 8.0
BUSY_DELAY_LIFETIME = 8.0  # This time exceeds the timers at `MAX_BUSY_SCALE`.
MAX_BUSY_SILENCE = 30.0  # After this time without an answer, the coordinator must state its `busy_delay` again.
BUSY_ROUND_INTERVAL = 0.4  # While the coordinator is busy, a search asks the standbys at least this often.
UNTRACKED_CALL_ID = 0
# These can be parked without a deadline, and their effect is permanent.
CANCELLED_REQUEST_TYPES = (control.FinishRun, control.ExcludeFrames, control.DeleteRun)


class OutgoingCall:
    """The constructor raises `InvalidRequestError` if `request` cannot be encoded, or is too large."""

    def __init__(self, request: control.Request, now: float, on_reply: Callable[[control.Reply], None]) -> None:
        self.request = request
        self.on_reply = on_reply
        self.encoded_request = encode_value(request)
        validate_range(f"the size of {type(request).__name__} in bytes", len(self.encoded_request), 0, MAX_REQUEST_SIZE)
        self.due_time: float = now + getattr(request, "wait_seconds", 0)  # A parked request stops waiting at this time.
        self.call_id = UNTRACKED_CALL_ID
        # A `Ping` queues behind a large request on a slow link. Without a longer timeout for each repeat, the route
        # would change for ever before the request arrives.
        self.pong_timeout = PONG_TIMEOUT


@dataclass(frozen=True, slots=True)
class SendCall:
    connection_id: int
    call: control.Call


@dataclass(frozen=True, slots=True)
class DeliverReply:
    call: OutgoingCall
    reply: control.Reply


Action = OpenConnection | CloseConnection | SendCall | DeliverReply


@dataclass(slots=True)
class Route:
    connection_id: int
    node_name: str
    active_name: str  # The active name differs from `node_name` on a relay.
    epoch: int
    receive_time: float
    confirmation_time: float  # The last answer that etcd had confirmed arrived at this time.
    direct_probe_time: float
    # This is the time of the `Ping` that was sent since `receive_time`, or infinity if there is none.
    ping_time: float = math.inf
    # The last answer of this route's coordinator, on any connection, carried `busy_delay`, and arrived at `busy_time`.
    busy_delay: float = 0.0
    busy_time: float = 0.0

    @property
    def is_relay(self) -> bool:
        return self.node_name != self.active_name


class ControlChannel:
    """Other threads may read the public attributes, and call `describe_problems` and `is_route_responsive`."""

    def __init__(
        self, node_names: Sequence[str], client_id: str, registry_id: str | None, seen_position: Position
    ) -> None:
        self.registry_id = registry_id
        self.membership_version = 0  # The latest answer carried this membership version.
        self.down_receivers = b""  # The latest answer carried this `Answer.down_receivers`.
        self.route: Route | None = None
        self.wakeup_time = 0.0
        self._client_id = client_id
        self._is_worker = False
        self._client_count_scale = 1.0
        self._seen = seen_position, b""  # The tuple holds the highest position that was seen, and its proof.
        self._calls: dict[int, OutgoingCall] = {}
        self._call_ids = itertools.count(UNTRACKED_CALL_ID + 1)
        self._route_numbers = itertools.count(1)
        self._replaced_connection_ids: list[int] = []
        self._actions: list[Action] = []
        self._search = CoordinatorSearch(node_names, self._actions.append, self._send_untracked_call)

    @property
    def seen_position(self) -> Position:
        return self._seen[0]

    def describe_problems(self) -> str:
        problems = "; ".join(f"{name}: {problem}" for name, problem in sorted(self._search.problems.copy().items()))
        return problems or "no coordinator has answered"

    def is_route_responsive(self, start_time: float, now: float) -> bool:
        """Whether the active coordinator has sent bytes since `start_time`, and no `Pong` is overdue."""
        route = self.route
        return route is not None and route.receive_time > start_time and now < route.ping_time + PONG_TIMEOUT

    # Events

    def start_call(self, call: OutgoingCall) -> None:
        self._is_worker |= isinstance(call.request, (control.ClaimWedge, control.UpdateLeases))
        self._search.doubles_probe_timeouts = self._is_worker
        call.call_id = next(self._call_ids)
        self._calls[call.call_id] = call
        if self.route:
            self._send_call(self.route.connection_id, call.call_id, call.encoded_request)

    def abandon_call(self, call: OutgoingCall) -> None:
        """Do not repeat `call`, and discard its answer. The parked calls of an earlier route end with that route."""
        is_unanswered = self._calls.pop(call.call_id, None) is not None
        if not (is_unanswered and self.route):
            return
        if isinstance(call.request, CANCELLED_REQUEST_TYPES):
            self._send_untracked_call(self.route.connection_id, control.CancelClaim(format_call_key(call.call_id)))
        elif isinstance(call.request, control.QueryRequest):
            self._send_call(self.route.connection_id, UNTRACKED_CALL_ID, encode_value(control.Ping()), call.call_id)

    def fail_calls(self, error: WedgelineError) -> None:
        self._actions += [DeliverReply(call, Failure.create(error)) for call in self._calls.values()]
        self._calls.clear()

    def receive_answers(self, connection_id: int, answers: Iterable[control.Answer], now: float) -> None:
        """Bytes have arrived. `answers` is empty if they complete no message."""
        if self.route and self.route.connection_id == connection_id:
            self.route.receive_time = now
            self.route.ping_time = math.inf
            while self._replaced_connection_ids:
                self._actions.append(CloseConnection(self._replaced_connection_ids.pop()))
        for answer in answers:
            if self._is_worker:
                self._update_time_scale(answer)
            if self.route and self.route.connection_id == connection_id:
                self._receive_route_answer(self.route, answer, now)
            elif connection_id in self._search.probes:
                self._receive_probe_answer(connection_id, answer, now)

    def fail_connection(self, connection_id: int, error: Exception) -> None:
        if self.route and self.route.connection_id == connection_id:
            self._search.problems[self.route.node_name] = describe_error(error)
            self._actions.append(CloseConnection(connection_id))
            self.route = None
            self._search.suspect_names = set()
            self._search.stop_rounds()  # The next search starts at once, and without backoff.
        elif connection_id in self._search.probes:
            self._search.fail_probe(connection_id, error)
            if authentication_error := self._search.authentication_error:
                self.fail_calls(authentication_error)
        else:
            self._search.fail_idle_connection(connection_id)

    def take_actions(self, now: float) -> list[Action]:
        """Run the timers, and return what the driver has to do, in order."""
        self._search.time_scale = max(self._client_count_scale, self._compute_busy_scale(now))
        is_busy = self.route is not None and self.route.busy_delay > UNSCALED_BUSY_DELAY
        self._search.keeps_idle_connections = is_busy
        self._search.round_interval_limit = BUSY_ROUND_INTERVAL * self._client_count_scale if is_busy else math.inf
        if self.route:
            self.wakeup_time = min(self._watch_route(self.route, now), self._search.wakeup_time)
        else:
            self._search.start_rounds(now)
            self._search.run_timers(now, excluded_name=None, needs_relay=True)
            self.wakeup_time = self._search.wakeup_time
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    # The route

    def _update_time_scale(self, answer: control.Answer) -> None:
        """A `Pong` cannot lower it: it may come from a successor to which most clients have yet to connect."""
        minimum = self._client_count_scale if answer.registry_id is None else 1.0
        self._client_count_scale = max(answer.client_count / UNSCALED_CLIENT_COUNT, minimum)
        self._search.time_scale = max(self._search.time_scale, self._client_count_scale)

    def _compute_busy_scale(self, now: float) -> float:
        if self.route is None or now >= self.route.busy_time + BUSY_DELAY_LIFETIME:
            return 1.0
        return min(self.route.busy_delay / UNSCALED_BUSY_DELAY, MAX_BUSY_SCALE)

    def _watch_route(self, route: Route, now: float) -> float:
        """Ping `route`, and search while it is silent or confirms nothing. Return the time of its next timer."""
        calls, scale = self._calls.values(), self._search.time_scale
        due_time = min([call.due_time for call in calls], default=math.inf)
        next_ping_time = min(
            max(due_time, route.receive_time) + DUE_PING_DELAY * scale,
            route.receive_time + (min(PARKED_PING_DELAY * scale, IDLE_PING_DELAY) if calls else IDLE_PING_DELAY),
        )
        if route.ping_time == math.inf and now >= next_ping_time:
            route.ping_time = now
            self._send_untracked_call(route.connection_id, control.Ping())
        silence_time = self._get_silence_time(route)
        stall_time = max(due_time, route.confirmation_time) + CONFIRMATION_TIMEOUT * self._client_count_scale
        if calls and route.busy_delay > UNSCALED_BUSY_DELAY:  # Parked calls must not wait for the longer timers either.
            unscaled_silence_time = route.receive_time + (PARKED_PING_DELAY + PONG_TIMEOUT) * self._client_count_scale
            stall_time = min(stall_time, unscaled_silence_time)
        is_silent = now >= silence_time
        if is_silent or now >= stall_time:
            self._search.start_rounds(now)
        else:
            self._search.stop_rounds()
        if is_silent:
            self._search.problems[route.node_name] = describe_error(TimeoutError())
        self._search.run_timers(now, None if is_silent else route.active_name, needs_relay=is_silent)
        if now >= route.direct_probe_time:
            route.direct_probe_time = now + DIRECT_PROBE_INTERVAL * scale
            self._search.start_probe(route.active_name, now)
        return min(time for time in (next_ping_time, silence_time, stall_time, route.direct_probe_time) if time > now)

    def _receive_route_answer(self, route: Route, answer: control.Answer, now: float) -> None:
        reply = answer.reply
        self._record_busy_delay(route, answer, now)
        if isinstance(reply, control.NotActive) or (isinstance(reply, control.Pong) and not reply.is_active):
            self.fail_connection(route.connection_id, UnavailableError("no longer active"))
            return
        if answer.registry_id is not None:
            route.confirmation_time = now
            if self.registry_id in (None, answer.registry_id):
                self.registry_id = answer.registry_id
                self.membership_version, self.down_receivers = answer.membership_version, answer.down_receivers
                self._seen = max(self._seen, (answer.position, answer.position_proof))
        if call := self._calls.pop(answer.call_id, None):
            self._actions.append(DeliverReply(call, reply))

    def _receive_probe_answer(self, connection_id: int, answer: control.Answer, now: float) -> None:
        probe, pong = self._search.probes[connection_id], answer.reply
        if isinstance(pong, control.Pong) and pong.is_active and self.route and self.route.epoch == pong.epoch:
            self._record_busy_delay(self.route, answer, now)
        if not isinstance(pong, control.Pong):
            self.fail_connection(connection_id, ProtocolError(f"the reply is {pong!r:.200}, expected Pong"))
        elif pong.is_active and self._is_better_route(pong.epoch, probe.is_relay, now):
            self._search.accept_probe(connection_id)
            route = Route(connection_id, probe.node_name, pong.active_name, pong.epoch, now, now, math.inf)
            self._record_busy_delay(route, answer, now)
            self._replace_route(route, now)
        else:
            self._search.reject_probe(connection_id, pong)

    def _is_better_route(self, epoch: int, is_relay: bool, now: float) -> bool:
        route = self.route
        if route is None or epoch != route.epoch:
            return route is None or epoch > route.epoch
        return now >= self._get_silence_time(route) or (route.is_relay and not is_relay)

    def _record_busy_delay(self, route: Route, answer: control.Answer, now: float) -> None:
        route.busy_delay = max(answer.busy_delay, answer.worker_busy_delay if self._is_worker else 0.0)
        route.busy_time = now

    def _get_silence_time(self, route: Route) -> float:
        """A `Ping` on `route` waits in the coordinator's queue, but the first one of a new connection does not.

        A change of route would move each call to the end of that queue, so none would be answered while it is long.
        """
        timeout = max([call.pong_timeout for call in self._calls.values()], default=PONG_TIMEOUT)
        queue_deadline = min(route.ping_time + 2 * route.busy_delay, route.busy_time + MAX_BUSY_SILENCE)
        return max(route.ping_time + timeout * self._search.time_scale, queue_deadline)

    def _replace_route(self, route: Route, now: float) -> None:
        if self.route:
            # It is closed when `Hello` is answered. A coordinator that saw the close first would mark a receiver down.
            self._replaced_connection_ids.append(self.route.connection_id)
            for call in self._calls.values():
                if len(call.encoded_request) > LARGE_REQUEST_SIZE or self._client_count_scale > 1:
                    call.pong_timeout = min(2 * call.pong_timeout, MAX_PONG_TIMEOUT)
        self.route = route
        self._search.suspect_names = {route.node_name, route.active_name}
        self._search.problems[route.node_name] = "active, but has not confirmed the request"
        if route.is_relay:
            self._search.problems[route.node_name] = (
                f"relays to {route.active_name}, which has not confirmed the request"
            )
            route.direct_probe_time = now + FIRST_DIRECT_PROBE_DELAY * self._search.time_scale
        hello = control.Hello(self._client_id, next(self._route_numbers), route.is_relay, route.epoch)
        self._send_untracked_call(route.connection_id, hello)
        for call in self._calls.values():
            if hasattr(call.request, "wait_seconds"):
                wait_seconds = max(call.due_time - now, 0)
                call.encoded_request = encode_value(msgspec.structs.replace(call.request, wait_seconds=wait_seconds))
            self._send_call(route.connection_id, call.call_id, call.encoded_request)

    def _send_untracked_call(self, connection_id: int, request: control.Request) -> None:
        self._send_call(connection_id, UNTRACKED_CALL_ID, encode_value(request))

    def _send_call(self, connection_id: int, call_id: int, encoded_request: bytes, abandoned_call_id: int = 0) -> None:
        position, proof = self._seen
        call = control.Call(call_id, self.registry_id, position, msgspec.Raw(encoded_request), proof, abandoned_call_id)
        self._actions.append(SendCall(connection_id, call))
