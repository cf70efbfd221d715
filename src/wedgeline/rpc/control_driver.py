"""Connects a `ControlChannel` to sockets and timers on an event loop."""

import asyncio
import math
import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from wedgeline.config import Credential
from wedgeline.errors import AuthenticationError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.protocol.messages import Failure, Position
from wedgeline.rpc.control_channel import Action, ControlChannel, DeliverReply, OutgoingCall, SendCall
from wedgeline.rpc.coordinator_search import OpenConnection
from wedgeline.rpc.endpoints import EndpointSelector
from wedgeline.rpc.framing import READ_SIZE, abort_stream, open_stream, write_bytes
from wedgeline.transport.connection import Endpoint

CLOSED_MESSAGE = "the client is closed"
MIN_TIMER_DELAY = 0.002  # uvloop's timers have a resolution of 1 ms, and would otherwise fire early in a busy loop.


@dataclass(slots=True)
class _Connection:
    task: "asyncio.Task[None]"
    writer: asyncio.StreamWriter | None = None  # The writer is None until the handshake has ended.
    queued_data: list[bytes] = field(default_factory=list)


class ControlDriver:
    """The registry client of asyncio programs. Its methods must be called on the loop on which `run_forever` runs."""

    def __init__(
        self,
        coordinators: Sequence[Endpoint],
        credential: Credential,
        registry_id: str | None = None,
        seen_position: Position | None = None,
        config_path: Path | None = None,
    ) -> None:
        self._selector = EndpointSelector(coordinators, config_path)
        self._credential = credential
        client_id = secrets.token_hex(16)
        self.channel = ControlChannel(self._selector.node_names, client_id, registry_id, seen_position or Position())
        self._connections: dict[int, _Connection] = {}
        self._task_group: asyncio.TaskGroup | None = None  # The task group is set while `run_forever` runs.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    async def run_forever(self) -> None:
        """Keep a route to the active coordinator. When cancelled, close it and fail the unanswered calls."""
        async with asyncio.TaskGroup() as self._task_group:
            try:
                self._execute_actions()
                await asyncio.Future()
            finally:
                self._task_group = None
                self.channel.fail_calls(UnavailableError(CLOSED_MESSAGE))
                for action in self.channel.take_actions(time.monotonic()):
                    if isinstance(action, DeliverReply):
                        action.call.on_reply(action.reply)

    async def call(self, request: control.Request) -> control.Reply:
        """Return the reply, or raise the error that it carries. The caller sets the timeout."""
        replies: asyncio.Queue[control.Reply] = asyncio.Queue()
        call = OutgoingCall(request, time.monotonic(), replies.put_nowait)
        self.start_call(call)
        try:
            reply = await replies.get()
        finally:
            self.channel.abandon_call(call)
        if isinstance(reply, Failure):
            raise reply.to_error()
        return reply

    def start_call(self, call: OutgoingCall) -> None:
        self.channel.start_call(call)
        self._execute_actions()

    def abandon_call(self, call: OutgoingCall) -> None:
        self.channel.abandon_call(call)
        self._execute_actions()

    def _execute_actions(self) -> None:
        if self._task_group is None:
            return
        now = time.monotonic()
        for action in self.channel.take_actions(now):
            self._execute_action(action, self._task_group)
        if self.channel.wakeup_time < self._timer_time:
            if self._timer:
                self._timer.cancel()
            self._timer_time = self.channel.wakeup_time
            delay = max(self._timer_time - now, MIN_TIMER_DELAY)
            self._timer = asyncio.get_running_loop().call_later(delay, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_time = math.inf
        self._selector.add_configured_nodes(self.channel.route.active_name if self.channel.route else None)
        self._execute_actions()

    def _execute_action(self, action: Action, task_group: asyncio.TaskGroup) -> None:
        if isinstance(action, DeliverReply):
            action.call.on_reply(action.reply)
        elif isinstance(action, SendCall):
            connection = self._connections[action.connection_id]
            if connection.writer:
                write_bytes(connection.writer, encode_message(action.call))
            else:
                connection.queued_data.append(encode_message(action.call))
        elif isinstance(action, OpenConnection):
            task = task_group.create_task(self._run_connection(action.connection_id, action.node_name))
            self._connections[action.connection_id] = _Connection(task)
        else:
            self._connections.pop(action.connection_id).task.cancel()

    async def _run_connection(self, connection_id: int, node_name: str) -> None:
        connection, parser = self._connections[connection_id], MessageParser(control.answer_decoder)
        try:
            endpoint = self._selector.select_endpoint(node_name)
            try:
                reader, connection.writer = await open_stream(endpoint, self._credential)
            except AuthenticationError as error:
                if endpoint == self._selector.endpoints.get(node_name):
                    raise
                raise UnavailableError(f"the new host {endpoint.host} in the cluster file: {error}") from None
            self._selector.record_handshake(endpoint)
            write_bytes(connection.writer, b"".join(connection.queued_data))
            while True:
                parser.feed_bytes(await reader.read(READ_SIZE))
                self.channel.receive_answers(connection_id, parser, time.monotonic())
                self._execute_actions()
        except Exception as error:  # Whatever ends one connection, the channel reports it and opens another.
            self.channel.fail_connection(connection_id, error)
            self._execute_actions()
        finally:
            if connection.writer:
                await abort_stream(reader, connection.writer)
