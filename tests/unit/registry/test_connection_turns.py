"""Slow calls of one connection do not keep the coordinator's event loop from its heartbeat."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from wedgeline.config import Role
from wedgeline.protocol import control
from wedgeline.protocol.codec import encode_message, encode_value
from wedgeline.protocol.messages import Position
from wedgeline.registry import batches, connections
from wedgeline.registry.connections import CALLS_PER_TURN, TURN_SECONDS, ClientConnection, TurnQueue
from wedgeline.rpc.control_channel import ControlChannel, OutgoingCall, Route


@pytest.mark.parametrize(("call_seconds", "expected_turn_size"), [(0.0, CALLS_PER_TURN), (2 * TURN_SECONDS, 1)])
def test_turn_ends_at_the_call_limit_or_the_time_limit(monkeypatch, call_seconds, expected_turn_size):
    call_ids = []
    monkeypatch.setattr(connections, "time", SimpleNamespace(monotonic=lambda: len(call_ids) * call_seconds))
    request = msgspec.Raw(encode_value(control.Ping()))

    async def serve_calls():
        connection = ClientConnection(Role.ADMIN, lambda calls: call_ids.extend(c.call_id for c in calls), TurnQueue())
        connection.connection_made(Mock(is_closing=lambda: False))
        connection.data_received(
            b"".join(
                encode_message(control.Call(call_id=index, request=request, registry_id=None, seen_position=Position()))
                for index in range(100)
            )
        )
        assert len(call_ids) == expected_turn_size
        await asyncio.sleep(0)
        assert len(call_ids) == min(2 * expected_turn_size, 100)
        for _ in range(100):
            await asyncio.sleep(0)

    asyncio.run(serve_calls())
    assert call_ids == list(range(100))


def encode_call(call_id, abandoned_call_id=0):
    request = msgspec.Raw(encode_value(control.Ping()))
    return encode_message(control.Call(call_id, None, Position(), request, b"", abandoned_call_id))


def test_no_call_is_read_while_the_batches_are_full_and_an_abandoned_one_is_skipped():
    call_ids, core = [], SimpleNamespace(accepts_calls=False)

    async def serve_calls():
        turns = TurnQueue(lambda: core.accepts_calls)
        connection = ClientConnection(Role.ADMIN, lambda calls: call_ids.extend(c.call_id for c in calls), turns)
        connection.connection_made(Mock(is_closing=lambda: False))
        for data in (encode_call(1), encode_call(2), encode_call(3), encode_call(4, abandoned_call_id=2)):
            connection.data_received(data)
            await asyncio.sleep(0)
        assert call_ids == [1]
        core.accepts_calls = True
        turns.resume_turns()
        for _ in range(10):
            await asyncio.sleep(0)

    asyncio.run(serve_calls())
    assert call_ids == [1, 3, 4]


def test_answers_of_all_clients_together_fill_the_batches(harness, monkeypatch):
    monkeypatch.setattr(batches, "MAX_QUEUED_BYTES", 10_000)
    clients, node = [harness.create_client() for _ in range(50)], harness.active_node
    for client in clients:
        client.connect()
    node.is_store_reachable = False
    outcomes = [client.send(control.GetMembership()) for client in clients]
    assert not node.core.accepts_calls
    node.is_store_reachable = True
    harness.exchange_messages()
    assert node.core.accepts_calls and all(outcome.reply for outcome in outcomes)


def test_slowest_readers_are_closed_until_the_unsent_bytes_fit():
    readers = [Mock(unsent_size=share * connections.MAX_TOTAL_UNSENT_SIZE // 10) for share in (1, 5, 4, 6, 0)]
    connections.abort_slow_readers(readers)
    assert [reader.abort.called for reader in readers] == [False, False, False, True, False]


def test_channel_withdraws_an_abandoned_query():
    channel = ControlChannel(["node"], "client", None, Position())
    channel.route = Route(0, "node", "node", 1, 0.0, 0.0, math.inf)
    channel.start_call(call := OutgoingCall(control.GetClusterStatus(), 0.0, print))
    channel.abandon_call(call)
    assert [action.call.abandoned_call_id for action in channel.take_actions(0.0)] == [0, call.call_id]


def test_connection_with_a_few_waiting_calls_is_still_read(monkeypatch):
    """The next call must join them in the queue, where its wait counts as no silence of its client."""
    call_ids, transport = [], Mock(is_closing=lambda: False)
    monkeypatch.setattr(connections, "time", SimpleNamespace(monotonic=lambda: len(call_ids) * 2 * TURN_SECONDS))

    async def serve_calls():
        connection = ClientConnection(Role.ADMIN, lambda calls: call_ids.extend(c.call_id for c in calls), TurnQueue())
        connection.connection_made(transport)
        connection.data_received(encode_call(1) + encode_call(2))
        assert call_ids == [1]
        transport.pause_reading.assert_not_called()

    asyncio.run(serve_calls())


@pytest.mark.parametrize("are_workers_cheap", [True, False])
def test_both_queues_get_equal_time(monkeypatch, are_workers_cheap):
    costs = []
    monkeypatch.setattr(connections, "time", SimpleNamespace(monotonic=lambda: sum(costs) * TURN_SECONDS / 10))

    async def serve_calls():
        turns = TurnQueue()
        for cost, is_worker in [(30, not are_workers_cheap), (1, are_workers_cheap)] * 100:
            turns.add_callback(partial(costs.append, cost), is_worker)
        while len(costs) < 200:
            await asyncio.sleep(0)

    asyncio.run(serve_calls())
    assert costs[:94].count(30) in (3, 4)
