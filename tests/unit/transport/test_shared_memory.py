"""Sending from shared memory with `sendfile`."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.transport.connection import Connection
from wedgeline.transport.shared_memory import SharedMemory, locate_payload, send_without_copy

MESSAGE = data.Queued()
PAYLOAD = random.Random(0).randbytes(5_000_000)


@pytest.fixture
def connections():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as outbound,
        server.accept()[0] as inbound,
    ):
        yield Connection(outbound), Connection(inbound)


@pytest.fixture
def view():
    view = SharedMemory(8 << 20).create_view(77, len(PAYLOAD))
    view[:] = PAYLOAD
    assert locate_payload(view)[1] == 77
    return view


def test_unaligned_payloads_arrive_whole(connections, view):
    expected_bytes = encode_message(MESSAGE) + PAYLOAD + PAYLOAD[3:]
    with ThreadPoolExecutor(1) as executor:
        receiving = executor.submit(connections[1].receive_bytes, len(expected_bytes))
        send_without_copy(connections[0], MESSAGE, [view, view[3:]])
        assert receiving.result(60) == expected_bytes


def test_closed_socket_raises(connections, view):
    connections[0].socket.shutdown(socket.SHUT_RDWR)
    with pytest.raises(BrokenPipeError):
        send_without_copy(connections[0], MESSAGE, [view])
