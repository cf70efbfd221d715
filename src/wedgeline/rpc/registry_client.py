"""A connection to whichever coordinator is active.

Calls from any thread are multiplexed on it. One background thread reads the answers, finds the active coordinator
again when the connection fails or stalls, and repeats every unanswered call there.
"""

import contextlib
import itertools
import math
import secrets
import select
import threading
import time
from collections.abc import Hashable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from wedgeline.config import Credential
from wedgeline.errors import AuthenticationError, ProtocolError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.placement import Membership
from wedgeline.transport.connection import CONNECT_TIMEOUT, CONNECTION_ERRORS, Connection, Endpoint, describe_error

DEFAULT_TIMEOUT = 30.0
MAX_WAIT_SECONDS = 60.0  # A longer wait is a sequence of parked requests.
POLL_INTERVAL = 0.25
STALL_TIMEOUT = 0.5  # An answer that is this late makes the client look for a newer coordinator.
PING_INTERVAL = 1.0

_Reply = TypeVar("_Reply")


@dataclass(slots=True)
class _PendingCall:
    request: control.Request
    due_time: float  # When a parked request stops waiting.
    answer: Future[control.Reply] = field(default_factory=Future)


class RegistryClient:
    def __init__(
        self,
        coordinators: Sequence[Endpoint],
        credential: Credential,
        registry_id: str | None = None,
        seen_position: Position = Position(),  # noqa: B008 - immutable
    ) -> None:
        self.registry_id = registry_id
        self._seen = seen_position, b""  # With its proof. One value, because other threads read it.
        self._coordinators = list(coordinators)
        self.credential = credential
        self.unanswered_request_keys: dict[Hashable, str] = {}  # Left by a caller for the next that asks the same.
        self._client_id = secrets.token_hex(16)
        self._lock = threading.Lock()  # Guards `_pending` and `_connection`, and orders sends.
        self._pending: dict[int, _PendingCall] = {}
        self._call_ids = itertools.count(1)
        self._connection: Connection | None = None
        self._problems: dict[str, str] = {}
        self._membership: Membership | None = None
        self._latest_membership_version = 0
        self._closed = threading.Event()
        threading.Thread(target=self._maintain_connection, name="wedgeline-registry", daemon=True).start()

    @property
    def seen_position(self) -> Position:
        return self._seen[0]

    @property
    def is_closed(self) -> bool:
        return self._closed.is_set()

    def call(
        self, request: control.Request, reply_type: type[_Reply], timeout: float | None = DEFAULT_TIMEOUT
    ) -> _Reply:
        """Return the reply, or raise the error that it carries. `timeout` is in addition to any `wait_seconds`."""
        reply = self.call_any(request, timeout)
        if not isinstance(reply, reply_type):
            raise ProtocolError(f"the reply is {type(reply).__name__}, expected {reply_type.__name__}")
        return reply

    def call_any(self, request: control.Request, timeout: float | None = DEFAULT_TIMEOUT) -> control.Reply:
        call_id, pending = self._start_call(request)
        try:
            reply = pending.answer.result(None if timeout is None else timeout + getattr(request, "wait_seconds", 0))
        except TimeoutError:
            raise UnavailableError(
                f"the registry did not answer within {timeout:g} s ({self.describe_problems()}); "
                "check that the registry nodes are running"
            ) from None
        finally:
            self._pending.pop(call_id, None)
        if isinstance(reply, Failure):
            raise reply.to_error()
        return reply

    def start_call(self, request: control.Request) -> Future[control.Reply]:
        """Repeat `request` in the background until it is answered. An error is a `Failure` in the future's result."""
        return self._start_call(request)[1].answer

    def send_without_waiting(self, request: control.Request) -> None:
        """Deliver `request` in the background, and discard the reply."""
        with contextlib.suppress(UnavailableError):  # Raised only by a closed client.
            self._start_call(request)

    def get_membership(self, timeout: float | None = DEFAULT_TIMEOUT) -> Membership:
        """Return the receivers. Once known, they stay available while the registry is down."""
        if self._membership is None or self._membership.version < self._latest_membership_version:
            try:
                reply = self.call(control.GetMembership(), control.MembershipReply, 1 if self._membership else timeout)
                self._membership = reply.membership
            except UnavailableError:
                if self._membership is None:
                    raise
            self._latest_membership_version = self._membership.version
        return self._membership

    def describe_problems(self) -> str:
        problems = "; ".join(f"{name}: {problem}" for name, problem in sorted(self._problems.copy().items()))
        return problems or "no coordinator has answered"

    def close(self) -> None:
        self._closed.set()
        if connection := self._connection:
            connection.shutdown()
        self._fail_pending_calls(UnavailableError("the client is closed"))

    def _start_call(self, request: control.Request) -> tuple[int, _PendingCall]:
        encoded_request = encode_value(request)
        pending = _PendingCall(request, time.monotonic() + getattr(request, "wait_seconds", 0))
        with self._lock:
            if self._closed.is_set():
                raise UnavailableError("the client is closed")
            call_id = next(self._call_ids)
            self._pending[call_id] = pending
            self._send_call(call_id, encoded_request)
        return call_id, pending

    def _create_call(self, call_id: int, encoded_request: bytes) -> control.Call:
        position, proof = self._seen
        return control.Call(call_id, self.registry_id, position, msgspec.Raw(encoded_request), proof)

    def _send_call(self, call_id: int, encoded_request: bytes) -> None:
        if self._connection is not None:
            try:
                self._connection.send_message(self._create_call(call_id, encoded_request))
            except OSError:
                self._connection.shutdown()  # The background thread reconnects and repeats the call.

    def _fail_pending_calls(self, error: WedgelineError) -> None:
        with self._lock:
            for call_id in list(self._pending):
                if pending := self._pending.pop(call_id, None):
                    pending.answer.set_result(Failure.create(error))

    def _maintain_connection(self) -> None:
        successor = None
        while True:
            found = successor or self._find_active_coordinator(self._coordinators, minimum_epoch=0)
            if found is None:
                if self._closed.wait(0.1):
                    return
                continue
            coordinator, connection, epoch = found
            self._coordinators = [coordinator, *(other for other in self._coordinators if other is not coordinator)]
            self._replace_connection(connection)
            successor = None
            try:
                successor = self._receive_answers(connection, epoch)
            except CONNECTION_ERRORS as error:
                self._problems[coordinator.name] = describe_error(error)
            connection.shutdown()
            self._replace_connection(None)
            connection.close()
            if successor is None and self._closed.wait(0.01):
                return

    def _replace_connection(self, connection: Connection | None) -> None:
        with self._lock:
            self._connection = connection
            for call_id, pending in list(self._pending.items()):
                request = pending.request
                if hasattr(request, "wait_seconds"):
                    request = msgspec.structs.replace(request, wait_seconds=max(0, pending.due_time - time.monotonic()))
                self._send_call(call_id, encode_value(request))

    def _find_active_coordinator(
        self, candidates: Sequence[Endpoint], minimum_epoch: int
    ) -> tuple[Endpoint, Connection, int] | None:
        authentication_errors = []
        for coordinator in sorted(candidates, key=lambda other: self._problems.get(other.name) == "timed out"):
            # A hung coordinator must not delay failover, but a busy one must get a longer second attempt.
            timeout = CONNECT_TIMEOUT if self._problems.get(coordinator.name) == "timed out" else STALL_TIMEOUT
            connection = None
            try:
                connection = Connection.open(coordinator, self.credential, timeout)
                connection.send_message(self._create_call(0, encode_value(control.Hello(self._client_id))))
                pong = connection.receive_message(control.answer_decoder).reply
                if not isinstance(pong, control.Pong):
                    raise pong.to_error() if isinstance(pong, Failure) else ProtocolError("Hello got no Pong")
                if pong.is_active and pong.epoch >= minimum_epoch:
                    self._problems[coordinator.name] = "active, but has not confirmed the request"
                    connection.set_timeouts(CONNECT_TIMEOUT, CONNECT_TIMEOUT)
                    return coordinator, connection, pong.epoch
                self._problems[coordinator.name] = pong.detail or "standby"
            except CONNECTION_ERRORS as error:
                self._problems[coordinator.name] = describe_error(error)
                if isinstance(error, AuthenticationError):
                    authentication_errors.append(error)
            if connection is not None:
                connection.close()
        if len(authentication_errors) > len(self._coordinators) // 2:
            self._fail_pending_calls(authentication_errors[0])
        return None

    def _receive_answers(self, connection: Connection, epoch: int) -> tuple[Endpoint, Connection, int] | None:
        """Return a connection to a newer coordinator, or None to search again.

        The connection stays open during a stall, because closing it would revoke the leases of this client.
        """
        poller = select.poll()
        poller.register(connection.socket, select.POLLIN)
        answer_time = confirmation_time = next_check_time = time.monotonic()
        ping_time = math.inf
        while not self._closed.is_set():
            if poller.poll(POLL_INTERVAL * 1000):
                answer = connection.receive_message(control.answer_decoder)
                reply = answer.reply
                if isinstance(reply, control.NotActive) or (isinstance(reply, control.Pong) and not reply.is_active):
                    return None
                self._deliver_answer(answer)
                answer_time, ping_time = time.monotonic(), math.inf
                if answer.registry_id is not None:
                    confirmation_time = answer_time
                    continue  # This coordinator is active. A search would block on a hung one, and delay the answers.
            now = time.monotonic()
            if now < next_check_time or not self._pending:
                continue
            if ping_time == math.inf and now - answer_time > PING_INTERVAL - POLL_INTERVAL:
                ping_time = now
                with self._lock:
                    self._send_call(0, encode_value(control.Ping()))
            due_time = min([ping_time, *(pending.due_time for pending in list(self._pending.values()))])
            delay = now - max(due_time, confirmation_time)
            if delay > STALL_TIMEOUT and (
                successor := self._find_active_coordinator(self._coordinators[1:], epoch + 1)
            ):
                return successor
            next_check_time = time.monotonic() + min(max(delay / 8, POLL_INTERVAL / 2), 1)
        return None

    def _deliver_answer(self, answer: control.Answer) -> None:
        if answer.registry_id is not None and self.registry_id in (None, answer.registry_id):
            self.registry_id = answer.registry_id
            self._seen = max(self._seen, (answer.position, answer.position_proof))
            self._latest_membership_version = answer.membership_version
        if pending := self._pending.pop(answer.call_id, None):
            pending.answer.set_result(answer.reply)
