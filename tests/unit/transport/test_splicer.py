import fcntl
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from wedgeline.transport.connection import Connection
from wedgeline.transport.splicer import splice_payload


@pytest.fixture
def sockets():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as outbound,
        server.accept()[0] as inbound,
    ):
        yield outbound, inbound


def test_unaligned_payload_arrives_whole(sockets):
    payload = memoryview(bytearray(random.Random(0).randbytes(5_000_000)))[77:]
    with ThreadPoolExecutor(1) as executor:
        receiving = executor.submit(Connection(sockets[1]).receive_bytes, len(payload))
        sent_size = splice_payload(sockets[0], payload)
        sockets[0].sendall(payload[sent_size:])
        assert receiving.result(60) == payload


def test_nothing_is_sent_without_a_large_pipe(sockets, monkeypatch):
    monkeypatch.setattr("wedgeline.transport.splicer._idle_pipes", [])
    with mock.patch.object(fcntl, "fcntl", side_effect=PermissionError):
        assert splice_payload(sockets[0], memoryview(bytearray(10))) == 0


def test_closed_socket_raises_and_its_bytes_reach_no_other(sockets):
    sockets[0].shutdown(socket.SHUT_RDWR)
    with pytest.raises(BrokenPipeError):
        splice_payload(sockets[0], memoryview(bytearray(10)))
    outbound, inbound = socket.socketpair()
    payload = memoryview(bytearray(b"next"))
    with outbound, inbound:
        assert splice_payload(outbound, payload) == 4
        assert inbound.recv(100) == payload
