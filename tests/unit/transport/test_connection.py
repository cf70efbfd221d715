import socket

from wedgeline.transport.connection import configure_socket


def test_socket_keeps_the_congestion_control_of_the_host():
    with socket.socket() as tcp_socket:
        expected = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        configure_socket(tcp_socket)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16) == expected
