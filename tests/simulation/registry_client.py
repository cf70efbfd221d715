"""Drives the product's `ControlChannel`, as `rpc.control_driver` and `rpc.registry_client` do."""

import math

from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure, Position
from wedgeline.rpc.control_channel import UNTRACKED_CALL_ID, ControlChannel, DeliverReply, OutgoingCall, SendCall
from wedgeline.rpc.coordinator_search import OpenConnection

RETRY_DELAY = 0.4
DUPLICATE_PROBABILITY = 0.01


class RegistryClient:
    def __init__(self, process, registry_id=None, seen_position=None):
        self._process, self._scheduler = process, process.scheduler
        client_id = f"{process.name}#{next(self._scheduler.identifiers)}"
        names = process.world.coordinator_names
        self._channel = ControlChannel(names, client_id, registry_id, seen_position or Position())
        self.membership = None
        self._endpoints = {}  # By connection id.
        self._timer_time = math.inf
        process.call_later(0, self._execute_actions)

    @property
    def registry_id(self):
        return self._channel.registry_id

    @property
    def seen_position(self):
        return self._channel.seen_position

    def call(self, request, timeout=10.0):
        """A task that returns the reply, or raises the error that it carries."""
        future = self._process.create_future(timeout + getattr(request, "wait_seconds", 0))
        call = self.start_call(request, future.resolve)
        reply = yield future
        self._channel.abandon_call(call)
        if reply is None:
            raise UnavailableError(f"the registry did not answer within {timeout:g} s")
        if isinstance(reply, Failure):
            raise reply.to_error()
        return reply

    def start_call(self, request, on_reply):
        call = OutgoingCall(request, self._scheduler.now, on_reply)
        self._channel.start_call(call)
        self._process.trace_message(f"call {call.call_id}", request)
        self._execute_actions()
        return call

    def call_until_answered(self, request):
        while True:
            try:
                return (yield from self.call(request))
            except UnavailableError:
                yield RETRY_DELAY

    def get_membership(self):
        if self.membership is None:
            self.membership = (yield from self.call_until_answered(control.GetMembership())).membership
        elif self.membership.version != self._channel.membership_version:
            try:
                self.membership = (yield from self.call(control.GetMembership(), 1.0)).membership
            except UnavailableError:
                self._channel.membership_version = self.membership.version
        return self.membership

    def _execute_actions(self):
        actions = self._channel.take_actions(self._scheduler.now)
        if (wakeup_time := self._channel.wakeup_time) < self._timer_time:
            self._timer_time = wakeup_time
            self._scheduler.schedule_call(wakeup_time, self._process, self._handle_timer, wakeup_time)
        # A reply resumes a task, which may start further calls, so replies come last.
        for action in sorted(actions, key=lambda action: type(action) is DeliverReply):
            self._execute_action(action)

    def _handle_timer(self, time):
        if time == self._timer_time:
            self._timer_time = math.inf
            self._execute_actions()

    def _execute_action(self, action):
        if type(action) is DeliverReply:
            self._process.trace_message(f"answer {action.call.call_id}", action.reply)
            action.call.on_reply(action.reply)
        elif type(action) is SendCall:
            endpoint = self._endpoints[action.connection_id]
            endpoint.send_message(action.call)
            if action.call.call_id != UNTRACKED_CALL_ID and self._scheduler.draw_fault(DUPLICATE_PROBABILITY):
                self._process.record_event("fault: call duplicated")
                endpoint.send_message(action.call)
        elif type(action) is OpenConnection:
            self._open_connection(action.connection_id, action.node_name)
        else:
            self._endpoints.pop(action.connection_id).close()

    def _open_connection(self, connection_id, node_name):
        def receive_answer(_, answer):
            self._channel.receive_answers(connection_id, [answer], self._scheduler.now)
            self._execute_actions()

        def fail_connection(_):
            self._channel.fail_connection(connection_id, ConnectionResetError())
            self._execute_actions()

        network = self._process.world.network
        self._endpoints[connection_id] = network.open_connection(
            self._process, node_name, receive_answer, fail_connection
        )
