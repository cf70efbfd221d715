"""A model of `client.registry_connection`: finds the active coordinator, and repeats open calls on each connection."""

import msgspec

from tests.simulation.scheduler import Future
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure, Position

STALL_TIMEOUT = 0.7
SEARCH_INTERVAL = 0.4
DUPLICATE_PROBABILITY = 0.01


class RegistryClient:
    def __init__(self, process, registry_id=None, seen_position=None):
        self._process, self._scheduler = process, process.scheduler
        self.registry_id, self.seen_position = registry_id, seen_position or Position()
        self.membership, self._membership_version = None, 0
        self._client_id = f"{process.name}#{next(self._scheduler.identifiers)}"
        self._names = list(process.world.coordinator_names)
        self._pending = {}  # (request, due time, future), by call id.
        self._connection, self._epoch = None, 0
        self._wakeup = Future()
        process.start_task(self._maintain_connection())

    def call(self, request, timeout=10.0):
        """A task that returns the reply, or raises the error that it carries."""
        call_id, wait_seconds = next(self._scheduler.identifiers), getattr(request, "wait_seconds", 0)
        future = self._process.create_future(timeout + wait_seconds)
        self._pending[call_id] = request, self._scheduler.now + wait_seconds, future
        if self._connection:
            self._send_call(self._connection, call_id, request)
            if self._scheduler.draw_fault(DUPLICATE_PROBABILITY):
                self._process.record_event("fault: call duplicated")
                self._send_call(self._connection, call_id, request)
        reply = yield future
        del self._pending[call_id]
        if reply is None:
            raise UnavailableError(f"the registry did not answer within {timeout:g} s")
        if isinstance(reply, Failure):
            raise reply.to_error()
        return reply

    def call_until_answered(self, request):
        while True:
            try:
                return (yield from self.call(request))
            except UnavailableError:
                yield SEARCH_INTERVAL

    def get_membership(self):
        if self.membership is None:
            self.membership = (yield from self.call_until_answered(control.GetMembership())).membership
        elif self.membership.version < self._membership_version:
            try:
                self.membership = (yield from self.call(control.GetMembership(), 1.0)).membership
            except UnavailableError:
                self._membership_version = self.membership.version
        return self.membership

    def _send_call(self, connection, call_id, request):
        self._process.trace_message(f"call {call_id}", request)
        encoded = msgspec.Raw(msgspec.msgpack.encode(request))
        connection.send_message(control.Call(call_id, self.registry_id, self.seen_position, encoded))

    def _maintain_connection(self):
        """A stalled connection stays open until a coordinator with a higher epoch is found."""
        while True:
            if self._connection is None:
                yield from self._find_coordinator(self._names, 0)
            elif any(self._scheduler.now - due_time > STALL_TIMEOUT for _, due_time, _ in self._pending.values()):
                yield from self._find_coordinator(self._names[1:], self._epoch + 1)
            self._wakeup = self._process.create_future(2 * STALL_TIMEOUT if self._connection else SEARCH_INTERVAL)
            yield self._wakeup

    def _find_coordinator(self, names, minimum_epoch):
        for name in names:
            future = self._process.create_future(STALL_TIMEOUT)
            connection = self._process.world.network.open_connection(
                self._process,
                name,
                lambda _, answer, f=future: f.resolve(answer.reply),
                lambda _, f=future: f.resolve(),
            )
            self._send_call(connection, 0, control.Hello(self._client_id))
            pong = yield future
            if pong and pong.is_active and pong.epoch >= minimum_epoch:
                self._names = [name, *(other for other in self._names if other != name)]
                self._replace_connection(connection, pong.epoch)
                return
            connection.close()

    def _replace_connection(self, connection, epoch):
        if self._connection:
            self._connection.close()
        self._connection, self._epoch = connection, epoch
        connection.on_message, connection.on_close = self._receive_answer, self._drop_connection
        for call_id, (request, due_time, _) in self._pending.items():
            if hasattr(request, "wait_seconds"):
                request = msgspec.structs.replace(request, wait_seconds=max(0, due_time - self._scheduler.now))
            self._send_call(connection, call_id, request)

    def _drop_connection(self, connection):
        connection.close()
        self._connection = None
        self._process.call_later(0.01, self._wakeup.resolve)

    def _receive_answer(self, connection, answer):
        self._process.trace_message(f"answer {answer.call_id}", answer.reply)
        if isinstance(answer.reply, control.NotActive):
            self._drop_connection(connection)
            return
        if answer.registry_id is not None:
            self.registry_id, self._membership_version = answer.registry_id, answer.membership_version
            self.seen_position = max(self.seen_position, answer.position)
        if pending := self._pending.get(answer.call_id):
            pending[2].resolve(answer.reply)
