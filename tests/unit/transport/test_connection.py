import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from wedgeline.transport.connection import WAKEUP_SIZE, Connection, configure_socket


def test_socket_keeps_the_congestion_control_of_the_host():
    with socket.socket() as tcp_socket:
        expected = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        configure_socket(tcp_socket)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16) == expected


@pytest.mark.parametrize("tail_size", [1, WAKEUP_SIZE - 1, WAKEUP_SIZE + 1, 2 * WAKEUP_SIZE])
def test_late_end_of_a_large_payload_and_the_next_byte_wake_the_receiver(tail_size):
    payload = random.Random(0).randbytes(5 * WAKEUP_SIZE)
    with (
        ThreadPoolExecutor(1) as executor,
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as outbound,
        server.accept()[0] as inbound,
    ):
        connection = Connection(inbound)
        connection.set_timeouts(20, 20)
        received = executor.submit(connection.receive_bytes, len(payload))
        outbound.sendall(payload[:-tail_size])
        time.sleep(0.1)  # The receiver takes these bytes, and sleeps.
        outbound.sendall(payload[-tail_size:])
        assert received.result(10) == payload
        outbound.sendall(b"x")
        assert connection.wait_until_readable(10)
