"""Slow calls of one connection do not keep the coordinator's event loop from its heartbeat."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from wedgeline.config import Role
from wedgeline.protocol import control
from wedgeline.protocol.codec import encode_message, encode_value
from wedgeline.protocol.messages import Position
from wedgeline.registry import connections
from wedgeline.registry.connections import CALLS_PER_TURN, TURN_SECONDS, ClientConnection, TurnQueue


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
